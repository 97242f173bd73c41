package throng.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.LocalCluster;
import throng.cluster.NodeAdmin;
import throng.cluster.NodeProcess;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.StopCheck;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.LedgerRecovery;
import throng.model.Node;
import throng.model.Role;

/** {@code throng node}. */
@Command(
    name = "node",
    description = "Start, stop, drain, add and remove nodes.",
    subcommands = {
      NodeCommands.Start.class,
      NodeCommands.Stop.class,
      NodeCommands.OkToStop.class,
      NodeCommands.Drain.class,
      NodeCommands.Resume.class,
      NodeCommands.Add.class,
      NodeCommands.Remove.class,
      NodeCommands.Recover.class
    })
final class NodeCommands {
  /** A command about one node. */
  abstract static class OfNode extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The node.")
    String name;
  }

  @Command(
      name = "start",
      description = "Start a node on this machine that was stopped, killed, drained or wiped.")
  static final class Start extends OfNode {
    @Override
    public void run() throws IOException {
      try (LocalCluster cluster = LocalCluster.open(dir())) {
        cluster.startNode(name, OutputOption::note);
        if (cluster.node(name).node().draining()) {
          new NodeAdmin(cluster.admin()).resume(name);
          cluster.startNode(name, OutputOption::note);
        }
        cluster.awaitCalm(OutputOption::note);
        System.out.println(cluster.admin().ask(cluster.node(name).node()).describe());
      }
    }
  }

  @Command(name = "stop", description = "Stop a node on this machine.")
  static final class Stop extends OfNode {
    @Override
    public void run() throws IOException {
      try (LocalCluster cluster = LocalCluster.open(dir())) {
        NodeProcess node = cluster.node(name);
        boolean running = node.running();
        cluster.stop(List.of(node));
        System.out.println(name + (running ? " is stopped" : " was not running on this machine"));
      }
    }
  }

  @Command(
      name = "ok-to-stop",
      description =
          "Wait until a node can be restarted without losing a report, a visitor or an answer.")
  static final class OkToStop extends OfNode {
    @Option(
        names = "--wait",
        paramLabel = "TIME",
        description = "Exit with 1 if it is not safe by then. Default: 10m.")
    private Duration wait = Duration.ofMinutes(10);

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        StopCheck.await(admin, name, wait, OutputOption::note);
      }
      System.out.println(name + " is safe to stop");
    }
  }

  @Command(name = "drain", description = "Move a node's work away; return when it is safe to stop.")
  static final class Drain extends OfNode {
    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        new NodeAdmin(admin).drain(name, OutputOption::note);
      }
      System.out.println(name + " is drained, and safe to stop");
    }
  }

  @Command(name = "resume", description = "Give work to a drained node again.")
  static final class Resume extends OfNode {
    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        new NodeAdmin(admin).resume(name);
      }
      System.out.println(name + " takes work again");
    }
  }

  @Command(name = "add", description = "Add a node, and start it if it belongs on this machine.")
  static final class Add extends ClusterCommand {
    @Parameters(paramLabel = "proxy|storage|gateway", description = "Its role.")
    private Role role;

    @Option(names = "--name", description = "Default: the role and the next number.")
    private @Nullable String name;

    @Option(names = "--host", description = "Where others reach it. Default: ${DEFAULT-VALUE}.")
    private String host = Addresses.LOOPBACK;

    @Option(names = "--port", description = "The first of its three ports.")
    private @Nullable Integer port;

    @Option(
        names = "--rack",
        description = "Its rack, or other unit of failure. Default: its host.")
    private String rack = "";

    @Option(names = "--listen", description = "The address to bind, if that is not its host.")
    private String listen = "";

    @Option(names = "--no-start", description = "Only write its folder, for 'serve'.")
    private boolean noStart;

    @Override
    public void run() throws IOException {
      try (LocalCluster cluster = LocalCluster.open(dir())) {
        new NodeAdmin(cluster.admin())
            .add(
                cluster.folder(),
                new NodeAdmin.Newcomer(role, name, host, port, rack, listen),
                node -> launch(cluster, node));
      }
    }

    private void launch(LocalCluster cluster, Node node) throws IOException {
      if (noStart || !Addresses.loopback(node.host())) {
        System.out.printf(
            "%s is added. Copy %s to %s, and run 'throng serve' on it%n",
            node.name(), cluster.folder().node(node.name()), node.host());
      } else {
        cluster.startNode(node.name(), OutputOption::note);
        cluster.awaitCalm(OutputOption::note);
        System.out.println(cluster.admin().ask(node).describe());
      }
    }
  }

  @Command(name = "remove", description = "Drain a node if it runs, and take it out for good.")
  static final class Remove extends OfNode {
    @Option(
        names = "--force",
        description = "Remove it while others are down, or lack what it may hold.")
    private boolean force;

    @Override
    public void run() throws IOException {
      if (ClusterFolder.exists(dir())) {
        try (LocalCluster cluster = LocalCluster.open(dir())) {
          cluster.removeNode(name, force, OutputOption::note);
        }
      } else {
        try (AdminClient admin = AdminClient.open(dir())) {
          new NodeAdmin(admin).remove(name, force, OutputOption::note);
        }
      }
      System.out.println(name + " is removed, and its certificate revoked");
      try (AdminClient admin = AdminClient.open(dir())) {
        new NodeAdmin(admin).awaitCopies(OutputOption::note);
        admin
            .status()
            .troubles()
            .forEach(trouble -> OutputOption.note("not healthy yet: " + trouble));
      }
    }
  }

  @Command(
      name = "recover",
      description = "Restart the ledger from the proxies that are left, after a disaster.",
      footer = "%nRun it where the proxy's folder is, and give that or the cluster's as --dir.")
  static final class Recover extends OfNode {
    @Option(
        names = "--settings",
        description =
            "Instead, confirm that its settings.json has the cluster's last change, if status asks.")
    private boolean settings;

    @Option(
        names = "--without",
        paramLabel = "PROXY",
        split = "\\s*,\\s*",
        splitSynopsisLabel = ",",
        description = "Proxies that are lost for good, and so are not waited for.")
    private String[] without = {};

    @Override
    public void run() throws IOException {
      if (settings) {
        LedgerRecovery.confirmSettings(dir(), name);
        System.out.println(name + " will give the ledger the catalog in its settings");
        return;
      }
      LedgerRecovery.request(dir(), name, without);
      System.out.println(
          name
              + " will restart the ledger once a majority of the voters run; 'throng status' says whom it waits for");
    }
  }
}
