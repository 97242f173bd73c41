package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.CertificateAdmin;
import throng.cluster.admin.CertificateAdmin.Issued;
import throng.cluster.folder.ClusterFolder;
import throng.model.Json;
import throng.model.Role;

/** {@code throng cert}. */
@Command(
    name = "cert",
    description = "Add and revoke feeds, operators and monitors, and renew certificates.",
    subcommands = {
      CertCommands.Add.class,
      CertCommands.Revoke.class,
      CertCommands.Renew.class,
      CertCommands.Rotate.class,
      CertCommands.Show.class
    })
final class CertCommands {
  @Command(name = "add", description = "Write the folder of a new feed, operator or monitor.")
  static final class Add extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "feed|operator|monitor", description = "Its role.")
    private Role role;

    @Parameters(index = "1", paramLabel = "NAME", description = "Its name, and its folder's.")
    private String name;

    @Override
    public void run() throws IOException {
      CertificateAdmin certificates = new CertificateAdmin(ClusterFolder.open(dir()));
      try (AdminClient admin = AdminClient.open(dir())) {
        Path folder = certificates.addClient(admin, name, role);
        System.out.println(folder);
      }
    }
  }

  @Command(name = "revoke", description = "Cut a feed, operator or monitor off for good.")
  static final class Revoke extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "Its name.")
    private String name;

    @Option(
        names = "--old",
        description =
            "Revoke only the certificates that 'cert renew' has replaced, a node's too. Put the"
                + " new one in place first.")
    private boolean old;

    @Override
    public void run() throws IOException {
      if (old) {
        CertificateAdmin certificates = new CertificateAdmin(ClusterFolder.open(dir()));
        try (AdminClient admin = AdminClient.open(dir())) {
          OutputOption.noteUnreached(certificates.revokeOld(admin, name));
        }
        System.out.printf(
            "Revoked any certificate of %s that expires before %s. Copies of the one in its folder"
                + " still work: to cut those off, run 'cert renew %1$s' and then this again%n",
            name, certificates.inUse(name).expiry());
        return;
      }
      CertificateAdmin.Revoked revoked = CertificateAdmin.revoke(dir(), name);
      OutputOption.noteUnreached(revoked.unreached());
      System.out.println("Revoked " + name);
      revoked.keys().forEach(key -> System.out.println("Revoked its partner key, " + key));
      revoked.sources().forEach(source -> System.out.println("Ended its source, " + source));
      if (!ClusterFolder.exists(dir()) && revoked.keys().isEmpty() && revoked.sources().isEmpty()) {
        OutputOption.note(
            "Check the spelling: only the cluster's folder knows which feeds there are.");
      }
    }
  }

  @Command(name = "renew", description = "Write new certificates. Nothing needs a restart.")
  static final class Renew extends ClusterCommand {
    @Parameters(
        paramLabel = "NAME",
        description = "Nodes, feeds, operators or monitors. Default: all.")
    private List<String> names = new ArrayList<>();

    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      print(output, new CertificateAdmin(ClusterFolder.open(dir())).renew(names));
    }
  }

  @Command(
      name = "rotate",
      description = "Replace a stopped cluster's authority, shared keys and every certificate.")
  static final class Rotate extends ClusterCommand {
    @Option(
        names = "--after",
        paramLabel = "T",
        description =
            "The time of the latest report that was ever fed, in RFC 3339. The old signing key is void for later epochs. Default, under the wall clock: now.")
    private @Nullable Instant after;

    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      print(output, new CertificateAdmin(ClusterFolder.open(dir())).rotate(after));
      OutputOption.note(
          "Copy each folder's .pem files and settings.json to where it is used, and give partners"
              + " the new ca.pem. No other folder works any more. An operator's folder that is kept elsewhere keeps its own settings.json.");
    }
  }

  @Command(name = "list", description = "List the certificates, and when each expires.")
  static final class Show extends ClusterCommand {
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      print(output, new CertificateAdmin(ClusterFolder.open(dir())).list());
    }
  }

  private static void print(OutputOption output, List<Issued> certificates) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    Table table = new Table("NAME", "ROLE", "EXPIRES");
    for (Issued issued : certificates) {
      json.addObject()
          .put("name", issued.name())
          .put("role", issued.role().toString())
          .put("expires", issued.expiry().toString())
          .put("revoked", issued.revoked())
          .put("folder", issued.folder().toString());
      table.add(issued.name(), issued.role(), issued.revoked() ? "revoked" : issued.expiry());
    }
    output.print(json, table.toString());
  }
}
