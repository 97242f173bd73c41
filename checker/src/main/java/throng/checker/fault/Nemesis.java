package throng.checker.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.RunClock;
import throng.checker.evidence.TimeInterval;
import throng.checker.promise.Findings;
import throng.checker.promise.Promise;
import throng.cluster.ErrorMessages;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.admin.ClusterStatus;
import throng.cluster.admin.SourceAdmin;
import throng.model.Epochs;
import throng.model.Role;

/**
 * Carries out a {@link Schedule}. After each round it heals everything and demands progress: a
 * healthy cluster, new reports answered and countable, and every block on three servers again.
 */
public final class Nemesis {
  private static final long POLL_MILLIS = 250;
  private static final long SETTLING_MILLIS = 30_000;

  private final TestBed testBed;
  private final LocalCluster cluster;
  private final RunClock clock;
  private final Epochs epochs;
  private final Schedule schedule;
  private final Findings findings;
  private final Consumer<String> notes;
  private final LoadControl load;
  private final FaultTimes times = new FaultTimes();
  private final HourlyCounts oldCounts;

  /** Since when every node has been ready, in the last round's recovery. */
  private long readySince;

  public Nemesis(
      TestBed testBed,
      LoadControl load,
      Schedule schedule,
      Findings findings,
      Consumer<String> notes)
      throws IOException {
    this.testBed = testBed;
    this.load = load;
    this.schedule = schedule;
    this.findings = findings;
    this.notes = notes;
    cluster = testBed.cluster();
    clock = testBed.clock();
    oldCounts = new HourlyCounts(testBed, testBed.oldHours());
    epochs = cluster.parameters().epochs();
  }

  /**
   * Runs rounds for some time, or until the cluster fails to recover.
   *
   * @param firstEpoch the first whose copies are counted
   */
  public FaultTimes run(long firstEpoch, long durationMillis) throws IOException {
    if (schedule.isOnceEach()) {
      awaitCarry(firstEpoch);
    }
    if (schedule.uses(FaultKind.OLD_DISK)) {
      backUp();
    }
    boolean recovered =
        !schedule.hasNext(durationMillis > 0) || schedule.startsCold() || becomesHealthy();
    long untilMillis = clock.now() + durationMillis;
    while (recovered && schedule.hasNext(clock.now() < untilMillis)) {
      Round round = schedule.next();
      if (round.blows().isEmpty()) {
        clock.sleep(POLL_MILLIS);
        continue;
      }
      if (round.needsCompleteSources()) {
        awaitCarry(firstEpoch);
      }
      long started = clock.now();
      readySince = Long.MAX_VALUE;
      try {
        awaitRecovery(inflict(round, untilMillis), firstEpoch);
      } catch (IOException e) {
        Promise promise =
            e instanceof BrokenPromiseException broken ? broken.promise() : Promise.AVAILABLE;
        findings.add(promise, "%s", ErrorMessages.describe(e));
        recovered = false;
      }
      times.all().add(new TimeInterval(started, clock.now()));
      if (round.lossless()) {
        times.lossless().add(new TimeInterval(started, clock.now()));
      }
      if (!round.withinBudget()) {
        TimeInterval excused = new TimeInterval(started, clock.now() + epochs.lengthMillis());
        times.beyondBudget().add(excused);
        if (!round.upstream()) {
          times.inForce().add(new TimeInterval(started, Math.min(readySince, clock.now())));
        }
        if (round.risksCarry()) {
          times.carryAtRisk().add(excused);
        }
        clock.sleep(epochs.lengthMillis());
      }
    }
    return times;
  }

  /**
   * A cold cluster may still lack some copies, and a fault would then be the second. One that never
   * gets healthy has no faults, but its record is checked, since that often shows the cause.
   */
  private boolean becomesHealthy() {
    try {
      Await.healthy(cluster);
      return true;
    } catch (IOException e) {
      findings.add(Promise.AVAILABLE, "before any fault: %s", ErrorMessages.describe(e));
      return false;
    }
  }

  /**
   * The share of phones that an epoch counts can be checked only once the run is a carry old. A
   * fault that comes only once must not come before then.
   */
  private void awaitCarry(long firstEpoch) throws IOException {
    long sealed = epochs.endMillis(firstEpoch + 2) + cluster.parameters().carryMillis();
    clock.sleep(Math.max(0, sealed - clock.now()));
    // A coverage is owed only where all sources were complete. With some limits one never is.
    while (!sourcesAreComplete() && clock.now() < sealed + SETTLING_MILLIS) {
      clock.sleep(POLL_MILLIS);
    }
  }

  private boolean sourcesAreComplete() throws IOException {
    return new SourceAdmin(cluster.admin())
        .list(cluster.status().nodes(Role.PROXY)).stream()
            .filter(source -> Boolean.TRUE.equals(source.complete()))
            .map(source -> source.name())
            .toList()
            .containsAll(List.of(FeedSpec.MAIN, TestBed.WESTERN_FEED));
  }

  /** Keeps each disk as it is now. That pauses every node in turn, which is beyond the budget. */
  private void backUp() throws IOException {
    long started = clock.now();
    for (NodeProcess node : cluster.nodes()) {
      if (node.node().role() != Role.GATEWAY) {
        Shell.signal("STOP", List.of(node));
        DiskDamage.copy(node.data(), FaultFactory.backup(testBed, node));
        Shell.signal("CONT", List.of(node));
      }
    }
    times.addBeyondBudget(new TimeInterval(started, clock.now()));
    clock.sleep(epochs.lengthMillis());
  }

  private List<Fault> inflict(Round round, long untilMillis) throws IOException {
    SplittableRandom random = new SplittableRandom(round.seed());
    List<String> plan = new ArrayList<>();
    FaultFactory maker = new FaultFactory(testBed, load, random, plan::add, notes);
    List<Fault> faults = new ArrayList<>();
    for (Round.Blow blow : round.blows()) {
      List<Fault> parts = maker.of(blow);
      faults.addAll(parts);
      findings.count((parts.isEmpty() ? "skipped_" : "fault_") + blow.kind(), 1);
    }
    each(faults, Fault::prepare);
    int servers = cluster.nodes(Role.STORAGE).size();
    testBed.timer().strikeAt(round.step(), servers, random, () -> strike(faults));
    long struck = clock.now();
    long hold = Math.min(round.holdMillis(), Math.max(epochs.lengthMillis(), untilMillis - struck));
    notes.accept(
        "epoch %d, %s, for %.1f s%s: %s"
            .formatted(
                epochs.at(struck),
                round.step(),
                hold / 1000.0,
                round.withinBudget() ? "" : ", beyond the budget",
                String.join("; ", plan)));
    each(faults, Fault::follow);
    clock.sleep(hold);
    if (round.losesLedger()) {
      times.ledgerLost().add(new TimeInterval(struck, clock.now()));
    }
    each(faults, Fault::heal);
    return faults;
  }

  private void awaitRecovery(List<Fault> faults, long firstEpoch) throws IOException {
    long healed = clock.now();
    Await.clear(
        () -> {
          nurse(faults);
          return obstacle(faults, firstEpoch, epochs.at(healed), load.newestAnswered())
              .map(what -> "the cluster has not recovered: " + what);
        });
    findings.highest("slowest_recovery_ms", clock.now() - healed);
    notes.accept("recovered in %.1f s".formatted((clock.now() - healed) / 1000.0));
  }

  private void nurse(List<Fault> faults) throws IOException {
    for (NodeProcess node : cluster.nodes()) {
      if (!node.running()) {
        readySince = Long.MAX_VALUE;
        each(faults, Fault::nurse);
      }
      if (!node.running()) {
        throw new IOException(node.name() + " ended by itself; see " + node.log());
      }
    }
  }

  private Optional<String> obstacle(List<Fault> faults, long firstEpoch, long healed, long answered)
      throws IOException {
    ClusterStatus status = cluster.status();
    boolean ready = status.nodes().stream().allMatch(ClusterStatus.Member::ready);
    readySince = ready ? Math.min(readySince, clock.now()) : Long.MAX_VALUE;
    long newest = status.newest();
    if (epochs.endMillis(Math.max(firstEpoch, newest)) > clock.now()) {
      throw new BrokenPromiseException(
          Promise.P4, "the gateways count " + epochs.start(newest) + ", which has not ended");
    }
    Optional<String> found =
        Await.unhealthy(status)
            .or(() -> unless(newest >= healed, "the newest epoch is still " + newest))
            .or(() -> unless(answered >= healed, "no report was counted after epoch " + answered))
            .or(() -> faults.stream().flatMap(fault -> fault.obstacle().stream()).findFirst());
    if (found.isEmpty()) {
      found = oldCounts.failure();
    }
    return found
        .or(() -> CopyCounter.of(cluster.admin(), firstEpoch, newest + 1).flaw())
        .or(() -> CopyCounter.of(cluster.admin(), testBed.oldHours()).flaw());
  }

  private static Optional<String> unless(boolean fine, String obstacle) {
    return fine ? Optional.empty() : Optional.of(obstacle);
  }

  private interface Phase {
    void of(Fault fault) throws IOException;
  }

  private static void each(List<Fault> faults, Phase phase) throws IOException {
    for (Fault fault : faults) {
      phase.of(fault);
    }
  }

  private static void strike(List<Fault> faults) {
    try {
      each(faults, Fault::strike);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
