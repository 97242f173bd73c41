package throng.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import throng.checker.evidence.Exclusions;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.Log;
import throng.checker.evidence.Message;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.RunClock;
import throng.checker.evidence.Stalls;
import throng.checker.fault.FaultKind;
import throng.checker.fault.Histories;
import throng.checker.fault.Nemesis;
import throng.checker.fault.Schedule;
import throng.checker.fault.TestBed;
import throng.checker.promise.Findings;
import throng.checker.promise.LeakCheck;
import throng.checker.promise.Promise;
import throng.checker.promise.TrafficCheck;
import throng.city.City;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.admin.SourceAdmin;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.cluster.partner.GatewayClient;
import throng.model.Catalog;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Source;

/** One seed: a new cluster on this machine, under load and faults, checked for every promise. */
public final class ChaosRun {
  /** Roughly, from a run's start to its first fault. */
  private static final Duration START_UP = Duration.ofSeconds(15);

  /** Likewise, what each old hour adds to that. */
  private static final Duration PER_OLD_HOUR = Duration.ofMillis(600);

  /** Two in each, so that most are left when a site is lost. */
  public static final int FEWEST_SERVERS_IN_SITES = 2 * TestBed.SITES;

  private static final Duration LATEST_HOUR = Duration.ofSeconds(40);
  private static final long NOTABLE_STALL_MILLIS = 2_000;
  private static final long SHORTEST_CARRY_MILLIS = 12_000;
  private static final int CARRIED_EPOCHS = 3;

  /** In a run with overload, the proxies have room for two copies of so many times its phones. */
  private static final int ROOM = 3;

  /** And a surge brings that to twice their room. */
  private static final int SURGE = 2 * ROOM - 1;

  private static final Pattern EARLY_SCANS =
      Pattern.compile("^throng_early_scans_total (\\d+)", Pattern.MULTILINE);

  private static final Pattern RESTS =
      Pattern.compile("^throng_rests_total\\{end=\"(\\w+)\"} (\\d+)", Pattern.MULTILINE);

  private final LoadPlan plan;
  private final Path folder;
  private final Consumer<String> progress;
  private final Schedule schedule;
  private final RunClock clock;
  private final Findings findings = new Findings();

  /**
   * A run that keeps its cluster and its record in an empty folder.
   *
   * @param progress is told of each fault
   */
  public ChaosRun(LoadPlan plan, Schedule schedule, Path folder, Consumer<String> progress) {
    this.plan = plan;
    this.schedule = schedule;
    this.folder = folder;
    this.progress = progress;
    Duration half = plan.duration().dividedBy(2);
    Duration startUp = START_UP.plus(PER_OLD_HOUR.multipliedBy(schedule.oldHours()));
    clock = RunClock.strikingIn(startUp.plus(half.compareTo(LATEST_HOUR) < 0 ? half : LATEST_HOUR));
  }

  /** Long enough for rough phones, and short enough that a dead feed soon shows. */
  public static long usualCarryMillis(long epochMillis) {
    return Math.max(SHORTEST_CARRY_MILLIS, CARRIED_EPOCHS * epochMillis);
  }

  /** Throws only if the cluster can't be started. */
  public SeedOutcome run(ClusterSpec spec) throws IOException {
    return run(spec, List.of());
  }

  /** The same, on a cluster whose operator has first set some sources' limits. */
  public SeedOutcome run(ClusterSpec spec, List<Source> sources) throws IOException {
    // An hour lies between, so that no relative window reaches them.
    long end = Math.floorDiv(clock.now(), Placement.SPAN_MILLIS) - 1;
    OldHours old = new OldHours(spec.parameters(), end - schedule.oldHours(), end, plan.seed());
    int sites = schedule.uses(FaultKind.SITE) ? TestBed.SITES : 0;
    if (sites > 0 && (spec.storage() < FEWEST_SERVERS_IN_SITES)) {
      throw new IllegalArgumentException(
          "the fault site needs " + FEWEST_SERVERS_IN_SITES + " storage servers");
    }
    try (Log<Message> traffic = new Log<>(folder.resolve("storage.jsonl"), Message.class);
        Log<String> faults = new Log<>(folder.resolve("faults.jsonl"), String.class);
        TestBed testBed =
            new TestBed(
                folder,
                spec.withPlaces(PlaceDefinition.byId(City.HALVERN.places())).withSites(sites),
                clock,
                old,
                schedule,
                traffic::add)) {
      Consumer<String> notes =
          note -> {
            progress.accept(note);
            faults.add(clock.onMachine(clock.now()) + " (" + clock.now() + ") " + note);
          };
      boolean overloads = schedule.uses(FaultKind.OVERLOAD);
      if (overloads) {
        testBed.limitReports(2L * ROOM * plan.phones() / spec.proxies());
      }
      new Histories(testBed).write(schedule);
      Exclusions exclusions = exclude(testBed.cluster());
      testBed.cluster().start(waiting -> {});
      for (Source source : sources) {
        new SourceAdmin(testBed.cluster().admin()).set(source.name(), unused -> source);
      }
      TrafficCheck received =
          new TrafficCheck(
              spec.parameters(), testBed.cluster().nodes(Role.STORAGE).size(), findings);
      received.startWith(testBed.cluster().admin().catalog());
      try (CheckedWorkload workload =
          new CheckedWorkload(
              plan,
              overloads ? SURGE * plan.phones() : 0,
              access(testBed),
              old,
              exclusions,
              folder,
              clock,
              findings)) {
        Nemesis nemesis = new Nemesis(testBed, workload, schedule, findings, notes);
        check(workload, testBed, traffic, received, strain(workload, nemesis, notes));
      } catch (IOException | UncheckedIOException e) {
        findings.add(Promise.AVAILABLE, "the run could not go on: %s", e);
        traffic.replay(received);
      }
    }
    return SeedOutcome.of(plan, folder, findings, SeedOutcome.neededBy(schedule));
  }

  /** A running cluster takes none for the present slot, so they go into the nodes' settings. */
  private Exclusions exclude(LocalCluster cluster) throws IOException {
    if (!plan.exclusions()) {
      return Exclusions.none(cluster.parameters());
    }
    Exclusions exclusions =
        Exclusions.from(clock.now(), cluster.parameters(), folder.resolve("opt-outs.txt"));
    Catalog catalog =
        exclusions.applyTo(cluster.admin().knownCatalog(), (SURGE + 2) * plan.phones());
    ClusterFolder.remember(cluster.folder().path(), catalog);
    return exclusions;
  }

  private static CheckedWorkload.Access access(TestBed testBed) throws IOException {
    LocalCluster cluster = testBed.cluster();
    String key = cluster.partnerKey();
    return new CheckedWorkload.Access(
        cluster.admin(), testBed::feedFolder, url -> new GatewayClient(url, key));
  }

  /** Runs the load and the faults, and returns when those struck. */
  @SuppressWarnings("try") // the watch needs only to be open
  private FaultTimes strain(CheckedWorkload workload, Nemesis nemesis, Consumer<String> notes)
      throws IOException {
    long firstEpoch = workload.start();
    try (Stalls watch =
        new Stalls(folder.resolve("stalls"), (what, millis) -> noteStall(what, millis, notes))) {
      FaultTimes times = nemesis.run(firstEpoch, plan.duration().toMillis());
      workload.stop();
      return times;
    }
  }

  private void noteStall(String resource, long millis, Consumer<String> notes) {
    findings.highest("longest_stall_of_" + resource + "_ms", millis);
    if (millis >= NOTABLE_STALL_MILLIS) {
      notes.accept("the machine had no " + resource + " to spare for " + millis + " ms");
    }
  }

  private void check(
      CheckedWorkload workload,
      TestBed testBed,
      Log<Message> traffic,
      TrafficCheck received,
      FaultTimes times)
      throws IOException {
    LeakCheck leaks = workload.newLeakCheck();
    for (NodeProcess node : testBed.cluster().nodes()) {
      if (node.running()) {
        byte[] metrics = metrics(node);
        leaks.search(node.name() + "'s metrics", metrics);
        EARLY_SCANS
            .matcher(new String(metrics, UTF_8))
            .results()
            .forEach(line -> findings.count("early_scans", Long.parseLong(line.group(1))));
        RESTS
            .matcher(new String(metrics, UTF_8))
            .results()
            .forEach(
                line -> findings.count("rests_" + line.group(1), Long.parseLong(line.group(2))));
      } else {
        findings.add(Promise.AVAILABLE, "%s is down at the end; see %s", node.name(), node.log());
      }
    }
    testBed.killAll();
    leaks.searchFiles(testBed.cluster().folder().path());
    Map<Long, Long> acknowledged = workload.check(times, false);

    traffic.replay(
        message -> {
          received.accept(message);
          leaks.search("a message between " + message.caller() + " and storage", message.frame());
        });
    received.finish(workload.stored(), acknowledged, times.ledgerLost());
  }

  private static byte[] metrics(NodeProcess process) throws IOException {
    String address = process.node().host() + ":" + process.node().httpPort();
    try (InputStream in = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return in.readAllBytes();
    }
  }
}
