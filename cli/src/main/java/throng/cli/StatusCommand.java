package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.LocalCluster;
import throng.cluster.NodeAdmin;
import throng.cluster.NodeProcess;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ClusterStatus;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.admin.FlowAdmin;
import throng.cluster.admin.ProxyScrub;
import throng.cluster.admin.SheetScrub;
import throng.cluster.admin.SourceAdmin;
import throng.cluster.admin.StorageScrub;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.ClusterFolder;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.RestoreNotes;
import throng.model.Role;
import throng.model.SourceStatus;
import throng.model.flows.FlowSettings;
import throng.net.node.NodeStatus;
import throng.proxy.catalog.CatalogRoom;

/** {@code throng status}. */
@Command(name = "status", description = "Show how every node is doing, and what is wrong.")
final class StatusCommand extends ClusterCommand {
  @Mixin private OutputOption output;

  @Option(
      names = "--check",
      description = "Exit with 1 unless the cluster is healthy, and still so after a scrub.")
  private boolean check;

  @Option(
      names = "--scrub",
      description =
          "First have every storage server and proxy read all its files back, to find damage.")
  private boolean scrub;

  private Optional<String> damage = Optional.empty();

  @Override
  public void run() throws IOException {
    View view;
    if (ClusterFolder.exists(dir())) {
      try (LocalCluster cluster = LocalCluster.open(dir())) {
        view = view(cluster.admin(), examine(cluster.admin(), cluster::status), cluster.nodes());
      }
    } else {
      try (AdminClient admin = AdminClient.open(dir())) {
        view = view(admin, examine(admin, admin::status), List.of());
      }
    }
    output.print(view.json(), view.text());
    if (damage.isPresent()) {
      throw new IOException(damage.get());
    }
    if (check && !view.status().healthy()) {
      throw new IOException("the cluster is not healthy");
    }
  }

  private ClusterStatus examine(AdminClient admin, ClusterFolder.Step<ClusterStatus> ask)
      throws IOException {
    ClusterStatus status = ask.run();
    if (new NodeAdmin(admin).settle(OutputOption::note)) {
      status = ask.run();
    }
    // No server knows of damage to a file until it reads that file.
    if (scrub || (check && status.healthy())) {
      StorageScrub.run(admin);
      Optional<String> sheets = SheetScrub.run(admin, OutputOption::note);
      damage = ProxyScrub.run(admin).or(() -> sheets);
      ProxyScrub.measureLinks(admin);
      status = ask.run();
    }
    return status;
  }

  private static View view(AdminClient admin, ClusterStatus status, List<NodeProcess> processes) {
    List<SourceStatus> sources;
    try {
      sources = new SourceAdmin(admin).list(status.nodes(Role.PROXY));
    } catch (IOException noProxyCanSay) {
      // The nodes' own lines say why.
      sources = List.of();
    }
    Catalog catalog = admin.liveCatalog();
    return new View(
        status, processes, admin.parameters(), catalog, new SourceListing(sources, catalog));
  }

  /** A status, with the processes of those nodes whose folders are at hand. */
  record View(
      ClusterStatus status,
      List<NodeProcess> processes,
      Parameters parameters,
      Catalog catalog,
      SourceListing sources) {
    ObjectNode json() {
      ObjectNode json =
          Json.MAPPER
              .createObjectNode()
              .put("ready", status.ready())
              .put("healthy", status.healthy())
              .put("newest", time(status.newest()).orElse(null))
              .put("url", status.url().toString())
              .put("cluster_version", catalog.get(CatalogPart.CLUSTER_VERSION));
      json.set("notes", Json.MAPPER.valueToTree(notes()));
      json.set("sources", sources.json());
      ArrayNode nodes = json.putArray("nodes");
      for (Member member : status.nodes()) {
        nodes
            .addObject()
            .put("name", member.name())
            .put("role", member.node().role().toString())
            .put("state", member.state().toString())
            .put("pid", pid(member).orElse(null))
            .put("address", Addresses.of(member.node()))
            .put("data", process(member).map(node -> node.data().toString()).orElse(null))
            .put("leader", member.leader())
            .put("voter", member.node().voter())
            .put("rack", member.node().rack())
            .put("newest", newest(member).orElse(null))
            .put("release", answer(member).map(NodeStatus::release).orElse(null))
            .put("cluster_version", answer(member).map(NodeStatus::clusterVersion).orElse(null))
            .put("newest_version", answer(member).map(NodeStatus::newestVersion).orElse(null))
            .<ObjectNode>set("problems", Json.MAPPER.valueToTree(member.problems()))
            .set("notes", Json.MAPPER.valueToTree(notes(member)));
      }
      return json;
    }

    /** The verdict comes last, where it is seen however many nodes there are. */
    String text() {
      Table table =
          new Table("NODE", "STATE", "PID", "ADDRESS", "RACK", "NEWEST", "RELEASE", "VERSION");
      for (Member member : status.nodes()) {
        table.add(
            member.name(),
            member.state() + (member.leader() ? ", leader" : ""),
            pid(member).map(String::valueOf).orElse("-"),
            Addresses.of(member.node()),
            member.node().rack().isEmpty() ? "-" : member.node().rack(),
            newest(member).orElse("-"),
            answer(member).map(NodeStatus::release).orElse("-"),
            answer(member).map(View::versions).orElse("-"));
      }
      if (status.nodes().stream().allMatch(node -> node.state() == ClusterStatus.State.DOWN)) {
        return table + "\n\nThe cluster is down. 'throng up' starts it.";
      }
      List<String> verdict = new ArrayList<>(List.of(headline()));
      verdict.addAll(status.troubles());
      verdict.addAll(sources.problems());
      for (Member member : status.nodes()) {
        notes(member).forEach(note -> verdict.add(member.name() + " " + note));
      }
      verdict.addAll(notes());
      return table + "\n\n" + String.join("\n  ", verdict);
    }

    /**
     * Weakened privacy, changes that have yet to begin, and an unfinished upgrade. None is a fault.
     */
    private List<String> notes() {
      long next = Math.max(status.newest() + 1, 0);
      List<String> notes =
          new ArrayList<>(
              catalog
                  .rulesAt(parameters, Math.max(status.newest(), 0))
                  .cautions(parameters.minCell()));
      Catalog.standing(catalog.changes()).stream()
          .filter(change -> change.from() >= next)
          .map(
              change ->
                  "from "
                      + parameters.epochs().start(change.from())
                      + ": "
                      + SetCommand.text(change))
          .forEach(notes::add);
      catalog.get(CatalogPart.SCALES).stream()
          .filter(scale -> scale.fromSlot() > parameters.epochs().slot(next))
          .map(
              scale ->
                  "from %s: scale=%s"
                      .formatted(
                          Instant.ofEpochMilli(scale.fromSlot() * Epochs.SLOT_MILLIS),
                          scale.text()))
          .forEach(notes::add);
      long flowsFrom = FlowAdmin.holdsFrom(catalog);
      if (flowsFrom > parameters.epochs().slot(next)) {
        notes.add(
            "from %s: %s"
                .formatted(
                    Instant.ofEpochMilli(flowsFrom * Epochs.SLOT_MILLIS),
                    FlowSettings.newest(catalog).text()));
      }
      long countsFrom = RestoreNotes.countsFrom(catalog);
      if (countsFrom > parameters.epochs().slot(next)) {
        notes.add(
            "reports are refused until %s, when an exclusion that a restore had lost begins again"
                .formatted(Instant.ofEpochMilli(countsFrom * Epochs.SLOT_MILLIS)));
      }
      notes.addAll(CatalogRoom.notes(catalog));
      upgradeNote().ifPresent(notes::add);
      return notes;
    }

    private Optional<String> upgradeNote() {
      List<NodeStatus> answers =
          status.nodes().stream().flatMap(node -> answer(node).stream()).toList();
      if (answers.stream().map(NodeStatus::release).distinct().count() > 1) {
        return Optional.of("the nodes run different releases");
      }
      return answers.stream().anyMatch(node -> node.newestVersion() > node.clusterVersion())
          ? Optional.of("nodes can go back to the earlier release until 'throng upgrade finish'")
          : Optional.empty();
    }

    private static String versions(NodeStatus node) {
      return node.clusterVersion()
          + (node.newestVersion() > node.clusterVersion()
              ? ", ready for " + node.newestVersion()
              : "");
    }

    private static Optional<NodeStatus> answer(Member member) {
      return Optional.ofNullable(member.answer());
    }

    private static List<String> notes(Member member) {
      return member.answer() == null ? List.of() : member.answer().notes();
    }

    private String headline() {
      if (!status.ready()) {
        return "NOT READY: " + String.join("; ", status.obstacles()) + ".";
      }
      return "Ready at %s, with %s%s"
          .formatted(
              status.url(),
              time(status.newest()).map(time -> "counts up to " + time).orElse("no epoch yet"),
              status.healthy() && !sources.anyIncomplete() ? ". All is well." : ", but:");
    }

    private Optional<NodeProcess> process(Member member) {
      return processes.stream().filter(node -> node.name().equals(member.name())).findFirst();
    }

    private Optional<Long> pid(Member member) {
      return process(member).flatMap(NodeProcess::handle).map(ProcessHandle::pid);
    }

    private Optional<String> newest(Member member) {
      return answer(member).flatMap(answer -> time(answer.newest()));
    }

    private Optional<String> time(long epoch) {
      return epoch == Epochs.NONE
          ? Optional.empty()
          : Optional.of(parameters.epochs().start(epoch).toString());
    }
  }
}
