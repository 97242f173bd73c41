package throng.checker;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import throng.checker.evidence.Log;
import throng.checker.evidence.Message;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.RunClock;
import throng.checker.evidence.Spell;
import throng.checker.evidence.Stalls;
import throng.checker.fault.Histories;
import throng.checker.fault.Nemesis;
import throng.checker.fault.Rig;
import throng.checker.fault.Schedule;
import throng.checker.promise.Findings;
import throng.checker.promise.LeakCheck;
import throng.checker.promise.Promise;
import throng.checker.promise.TrafficCheck;
import throng.city.City;
import throng.cluster.ClusterSpec;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.Partner;
import throng.model.Place;
import throng.model.Placement;
import throng.model.Role;

/** One seed: a new cluster on this machine, under load and faults, checked for every promise. */
public final class ChaosRun {
  /** Roughly, from a run's start to its first fault. */
  private static final Duration START_UP = Duration.ofSeconds(15);

  /** Likewise, what each old hour adds to that. */
  private static final Duration PER_OLD_HOUR = Duration.ofMillis(600);

  private static final Duration LATEST_HOUR = Duration.ofSeconds(40);
  private static final long NOTABLE_STALL_MILLIS = 2_000;

  private final Plan plan;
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
  public ChaosRun(Plan plan, Schedule schedule, Path folder, Consumer<String> progress) {
    this.plan = plan;
    this.schedule = schedule;
    this.folder = folder;
    this.progress = progress;
    Duration half = plan.duration().dividedBy(2);
    Duration startUp = START_UP.plus(PER_OLD_HOUR.multipliedBy(schedule.oldHours()));
    clock = RunClock.strikingIn(startUp.plus(half.compareTo(LATEST_HOUR) < 0 ? half : LATEST_HOUR));
  }

  /** Throws only if the cluster can't be started. */
  public Outcome run(ClusterSpec spec) throws IOException {
    // An hour lies between, so that no relative window reaches them.
    long end = Math.floorDiv(clock.now(), Placement.SPAN_MILLIS) - 1;
    OldHours old = new OldHours(spec.parameters(), end - schedule.oldHours(), end, plan.seed());
    Map<String, String> places =
        City.HALVERN.places().stream().collect(toMap(Place::name, Place::shape));
    try (Log<Message> traffic = new Log<>(folder.resolve("storage.jsonl"), Message.class);
        Log<String> faults = new Log<>(folder.resolve("faults.jsonl"), String.class);
        Rig rig = new Rig(folder, spec.withPlaces(places), clock, old, schedule, traffic::add)) {
      Consumer<String> notes =
          note -> {
            progress.accept(note);
            faults.add(clock.onMachine(clock.now()) + " (" + clock.now() + ") " + note);
          };
      new Histories(rig).write(schedule);
      rig.cluster().start(waiting -> {});
      TrafficCheck received =
          new TrafficCheck(spec.parameters(), rig.cluster().nodes(Role.STORAGE).size(), findings);
      try (Trial trial = new Trial(plan, access(rig), old, folder, clock, findings)) {
        Nemesis nemesis = new Nemesis(rig, schedule, findings, notes);
        List<Spell> excused = strain(trial, nemesis, notes);
        check(trial, rig, traffic, received, excused, nemesis);
      } catch (IOException | UncheckedIOException e) {
        findings.add(Promise.AVAILABLE, "the run could not go on: %s", e);
        traffic.replay(received);
      }
    }
    return Outcome.of(plan, folder, findings);
  }

  private static Trial.Access access(Rig rig) throws IOException {
    LocalCluster cluster = rig.cluster();
    String key = cluster.partnerKey();
    return new Trial.Access(
        cluster.operator(),
        cluster.feedFolder(),
        rig.unrulyFeedFolder(),
        url -> new Partner(url, key));
  }

  /** Runs the load and the faults, and returns the spells when those were beyond the budget. */
  @SuppressWarnings("try") // the watch needs only to be open
  private List<Spell> strain(Trial trial, Nemesis nemesis, Consumer<String> notes)
      throws IOException {
    long firstEpoch = trial.start();
    try (Stalls watch =
        new Stalls(folder.resolve("stalls"), (what, millis) -> noteStall(what, millis, notes))) {
      List<Spell> excused =
          nemesis.run(firstEpoch, trial::newestAnswered, clock.now() + plan.duration().toMillis());
      trial.stop();
      return excused;
    }
  }

  private void noteStall(String resource, long millis, Consumer<String> notes) {
    findings.highest("longest_stall_of_" + resource + "_ms", millis);
    if (millis >= NOTABLE_STALL_MILLIS) {
      notes.accept("the machine had no " + resource + " to spare for " + millis + " ms");
    }
  }

  private void check(
      Trial trial,
      Rig rig,
      Log<Message> traffic,
      TrafficCheck received,
      List<Spell> excused,
      Nemesis nemesis)
      throws IOException {
    LeakCheck leaks = trial.newLeakCheck();
    for (NodeProcess node : rig.cluster().nodes()) {
      if (node.running()) {
        leaks.search(node.name() + "'s metrics", metrics(node));
      } else {
        findings.add(Promise.AVAILABLE, "%s is down at the end; see %s", node.name(), node.log());
      }
    }
    rig.killAll();
    leaks.searchFiles(rig.cluster().folder().path());
    Map<Long, Long> acknowledged = trial.check(excused, nemesis.cutOff(), nemesis.inTurn());

    traffic.replay(
        message -> {
          received.accept(message);
          leaks.search("a message between " + message.caller() + " and storage", message.frame());
        });
    received.finish(trial.stored(), acknowledged, nemesis.ledgerLost());
  }

  private static byte[] metrics(NodeProcess process) throws IOException {
    String address = process.node().host() + ":" + process.node().httpPort();
    try (InputStream in = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return in.readAllBytes();
    }
  }
}
