package throng.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cluster.NodeJvm;
import throng.cluster.folder.FolderResolver;
import throng.model.Bounds;

/**
 * {@code throng serve}. A node needs a JVM with its role's options, and a supervisor needs the node
 * to have the pid that it started. So this writes a command, which the launcher then becomes.
 */
@Command(name = "serve", description = "Run one node in the foreground.")
final class ServeCommand extends ClusterCommand {
  /** The system property in which the launcher names the file for the command. */
  private static final String SCRIPT = "throng.script";

  @Parameters(
      paramLabel = "NAME",
      arity = "0..1",
      description = "The node, if --dir is not its own folder but the cluster's.")
  private @Nullable String name;

  @Option(
      names = "--bbox",
      paramLabel = "W,S,E,N",
      description = "The bounds that the cluster was created with. Data of 0.3.0 needs them once.")
  private @Nullable Bounds bbox;

  @Override
  public void run() throws IOException {
    Path folder = (name == null ? dir() : FolderResolver.node(dir(), name)).toRealPath();
    if (bbox != null) {
      StatedBounds.confirm(folder, bbox);
    }
    ProcessBuilder node = NodeJvm.foreground(folder, FolderResolver.node(folder).role());
    String script = System.getProperty(SCRIPT);
    if (script == null) {
      throw new IllegalArgumentException("run 'serve' through the throng launcher");
    }
    List<String> words = new ArrayList<>(List.of("env"));
    node.environment()
        .forEach(
            (variable, value) -> {
              if (!value.equals(System.getenv(variable))) {
                words.add(variable + "=" + value);
              }
            });
    words.addAll(node.command());
    Files.writeString(
        Path.of(script), words.stream().map(ServeCommand::quoted).collect(Collectors.joining(" ")));
  }

  private static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }
}
