package throng.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.ClusterDefinition;
import throng.cluster.folder.ClusterFolder;
import throng.model.Node;

/** {@code throng init}. */
@Command(
    name = "init",
    description = "Write the folders of a cluster on real machines, from one cluster file.",
    footer = "%nexamples/cluster.yaml shows every setting.")
final class InitCommand extends ClusterCommand {
  @Parameters(paramLabel = "FILE", description = "The cluster file, in YAML.")
  private Path file;

  @Override
  public void run() throws IOException {
    ClusterDefinition definition = ClusterFile.read(file);
    ClusterFolder.create(dir(), definition);
    Table table = new Table("FOLDER", "ROLE", "ADDRESS", "RACK");
    for (Node node : definition.nodes()) {
      String role = node.role() + (node.voter() ? ", voter" : "");
      table.add("nodes/" + node.name(), role, Addresses.of(node), node.rack());
    }
    new TreeMap<>(definition.clients()).forEach((name, role) -> table.add(name, role, "", ""));
    System.out.println(table);
    OutputOption.note(
        "\nCopy each node's folder in %s to its host, and run 'throng serve --dir FOLDER' there."
            .formatted(dir()));
  }
}
