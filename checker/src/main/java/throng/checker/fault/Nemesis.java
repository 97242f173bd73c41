package throng.checker.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import throng.checker.evidence.RunClock;
import throng.checker.evidence.Spell;
import throng.checker.promise.Findings;
import throng.checker.promise.Promise;
import throng.cluster.ClusterStatus;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.model.Epochs;
import throng.model.Role;

/**
 * Carries out a {@link Schedule}. After each round it heals everything and demands progress: every
 * node ready, a new epoch countable, and every block on three servers again.
 */
public final class Nemesis {
  private static final long TIME_TO_RECOVER_MILLIS = 120_000;
  private static final long POLL_MILLIS = 250;

  private final Rig rig;
  private final LocalCluster cluster;
  private final RunClock clock;
  private final Epochs epochs;
  private final Schedule schedule;
  private final Findings findings;
  private final Consumer<String> notes;
  private final List<Spell> beyondBudget = new ArrayList<>();
  private final List<Spell> ledgerLost = new ArrayList<>();
  private final List<Spell> cutOff = new ArrayList<>();

  public Nemesis(Rig rig, Schedule schedule, Findings findings, Consumer<String> notes) {
    this.rig = rig;
    this.schedule = schedule;
    this.findings = findings;
    this.notes = notes;
    cluster = rig.cluster();
    clock = rig.clock();
    epochs = cluster.parameters().epochs();
  }

  /**
   * Runs rounds until a time, or until the cluster fails to recover.
   *
   * @param firstEpoch the first whose copies are counted
   * @return the spells in which the faults were beyond the budget
   */
  public List<Spell> run(long firstEpoch, long untilMillis) throws IOException {
    if (schedule.uses(Kind.OLD_DISK)) {
      backUp();
    }
    boolean recovered = true;
    while (recovered && clock.now() < untilMillis) {
      Round round = schedule.next();
      if (round.blows().isEmpty()) {
        clock.sleep(POLL_MILLIS);
        continue;
      }
      long started = clock.now();
      List<Fault> faults = inflict(round, untilMillis);
      recovered = awaitRecovery(faults, firstEpoch);
      if (!round.withinBudget()) {
        beyondBudget.add(new Spell(started, clock.now() + epochs.lengthMillis()));
      }
      if (round.mayCutOffFeeds()) {
        cutOff.add(new Spell(started, clock.now()));
      }

      // A proxy that has just started holds nothing of the open epochs.
      clock.sleep(epochs.lengthMillis());
    }
    return beyondBudget;
  }

  /** The times so far when every proxy was dead, and lost its disk. */
  public List<Spell> ledgerLost() {
    return List.copyOf(ledgerLost);
  }

  /** The rounds so far that may have kept a well-behaved feed from the proxies. */
  public List<Spell> cutOff() {
    return List.copyOf(cutOff);
  }

  /** Keeps each disk as it is now. That pauses every node in turn, which is beyond the budget. */
  private void backUp() throws IOException {
    long started = clock.now();
    for (NodeProcess node : cluster.nodes()) {
      if (node.node().role() != Role.GATEWAY) {
        Shell.signal("STOP", List.of(node));
        DiskDamage.copy(node.data(), Faults.backup(rig, node));
        Shell.signal("CONT", List.of(node));
      }
    }
    beyondBudget.add(new Spell(started, clock.now()));
    clock.sleep(epochs.lengthMillis());
  }

  private List<Fault> inflict(Round round, long untilMillis) throws IOException {
    SplittableRandom random = new SplittableRandom(round.seed());
    List<String> plan = new ArrayList<>();
    Faults maker = new Faults(rig, random, plan::add, notes);
    List<Fault> faults = new ArrayList<>();
    for (Round.Blow blow : round.blows()) {
      List<Fault> parts = maker.of(blow);
      faults.addAll(parts);
      findings.count((parts.isEmpty() ? "skipped_" : "fault_") + blow.kind(), 1);
    }
    each(faults, Fault::prepare);
    int servers = cluster.nodes(Role.STORAGE).size();
    rig.aim().strikeAt(round.step(), servers, random, () -> each(faults, Fault::strike));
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
      ledgerLost.add(new Spell(struck, clock.now()));
    }
    each(faults, Fault::heal);
    return faults;
  }

  private boolean awaitRecovery(List<Fault> faults, long firstEpoch) throws IOException {
    long healed = clock.now();
    String waitingFor = "";
    while (clock.now() - healed < TIME_TO_RECOVER_MILLIS) {
      for (NodeProcess node : cluster.nodes()) {
        if (!node.running()) {
          each(faults, Fault::nurse);
        }
        if (!node.running()) {
          findings.add(Promise.AVAILABLE, "%s ended by itself; see %s", node.name(), node.log());
          return false;
        }
      }
      Optional<String> obstacle = obstacle(epochs.at(healed), firstEpoch);
      if (obstacle.isEmpty()) {
        findings.highest("slowest_recovery_ms", clock.now() - healed);
        notes.accept("recovered in %.1f s".formatted((clock.now() - healed) / 1000.0));
        return true;
      }
      waitingFor = obstacle.get();
      clock.sleep(POLL_MILLIS);
    }
    findings.add(Promise.AVAILABLE, "the cluster did not recover: %s", waitingFor);
    return false;
  }

  private Optional<String> obstacle(long healedEpoch, long firstEpoch) throws IOException {
    ClusterStatus status = cluster.status();
    for (ClusterStatus.Member member : status.nodes()) {
      if (!member.ready()) {
        return Optional.of(member.describe());
      }
    }
    if (!status.ready() || status.newest() < healedEpoch) {
      return Optional.of("the newest epoch is still " + status.newest());
    }
    long lacking = Copies.lacking(cluster.operator(), firstEpoch, status.newest() + 1);
    return lacking > 0 ? Optional.of(lacking + " blocks are short of copies") : Optional.empty();
  }

  private interface Phase {
    void of(Fault fault) throws IOException;
  }

  private static void each(List<Fault> faults, Phase phase) {
    try {
      for (Fault fault : faults) {
        phase.of(fault);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
