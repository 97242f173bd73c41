package throng.proxy;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.cloak.CloakedPartition;
import throng.cloak.Holdback;
import throng.cloak.PartitionCloak;
import throng.model.Block;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.phones.DeadReckoning;
import throng.proxy.sealing.HoldbackSecret;

/** Checks that what storage got is just what the feeds were told. */
public final class StorageAudit {
  private static final Set<Verdict> WINNERS = Set.of(Verdict.COUNTED, Verdict.SPARSE);

  private final ProxyCluster cluster;
  private final Parameters parameters;
  private final Rules rules;
  private final Grid grid;
  private final Epochs epochs;
  private final boolean mayForget;

  /** Each phone's newest report that won an epoch. */
  private final Map<String, Report> newest = new HashMap<>();

  /** The reports whose fate nobody could prove. */
  private final List<Report> unknown = new ArrayList<>();

  private StorageAudit(ProxyCluster cluster, boolean mayForget) {
    this.cluster = cluster;
    parameters = cluster.parameters;
    rules = parameters.initialRules();
    grid = parameters.grid(rules);
    epochs = parameters.epochs();
    this.mayForget = mayForget && rules.carryMillis() > 0;
  }

  public static void check(ProxyCluster cluster) {
    new StorageAudit(cluster, false).run();
  }

  /** For faults beyond the budget, in which proxies may forget the phones that they carry. */
  static void checkBeyondBudget(ProxyCluster cluster) {
    new StorageAudit(cluster, true).run();
  }

  private void run() {
    assertThat(cluster.sent).allMatch(each -> each.verdict != null, "has a verdict");
    Map<Long, List<Sent>> byEpoch = cluster.sent.stream().collect(groupingBy(each -> each.epoch));
    for (Manifest manifest : cluster.archive.manifests()) {
      if (!manifest.gap()) {
        checkEpoch(manifest, requireNonNullElse(byEpoch.remove(manifest.epoch()), List.of()));
      }
    }
    byEpoch.values().forEach(gap -> assertThat(with(gap, Set.of(Verdict.COUNTED))).isEmpty());
  }

  private void checkEpoch(Manifest manifest, List<Sent> sent) {
    long epoch = manifest.epoch();
    List<Report> winners = with(sent, WINNERS);
    assertThat(winners.stream().map(Report::phone)).as("P3: once").doesNotHaveDuplicates();
    for (Report winner : winners) {
      Report before = newest.put(winner.phone(), winner);
      assertThat(mayForget || before == null || before.timeMillis() < winner.timeMillis())
          .as("a redelivery is never new")
          .isTrue();
    }
    unknown.addAll(with(sent, Set.of(Verdict.UNKNOWN)));
    long oldest =
        Math.min(epochs.startMillis(epoch), epochs.referenceMillis(epoch) - rules.carryMillis());
    newest.values().removeIf(report -> report.timeMillis() < oldest);
    unknown.removeIf(report -> report.timeMillis() < oldest);
    int admitted = ProxyCluster.coverage(manifest).admitted();
    newest.keySet().removeIf(phone -> !Shedding.admits(ProxyCluster.phone(phone), admitted));
    assertThat(winners)
        .as("no shed phone wins")
        .allMatch(winner -> newest.containsKey(winner.phone()));

    int least = mayForget ? winners.size() : newest.size();
    assertThat(cluster.archive.weight(manifest))
        .as("P3: weight")
        .isBetween(least < rules.k() ? 0 : least, newest.size() + unknown.size())
        .matches(weight -> weight == 0 || weight >= rules.k(), "P5: none, or k");
    if (!unknown.isEmpty()) {
      return;
    }
    for (Report duplicate : with(sent, Set.of(Verdict.DUPLICATE))) {
      assertThat(newest.get(duplicate.phone()).timeMillis())
          .as("the newest wins")
          .isGreaterThanOrEqualTo(duplicate.timeMillis());
    }
    if (!mayForget || cluster.archive.weight(manifest) == newest.size()) {
      checkRelease(manifest, sent);
    }
  }

  private void checkRelease(Manifest manifest, List<Sent> sent) {
    long epoch = manifest.epoch();
    long[] keys = newest.values().stream().mapToLong(report -> key(report, epoch)).toArray();
    Map<Integer, Long> byTile =
        Arrays.stream(keys).boxed().collect(groupingBy(this::tile, counting()));
    for (Sent each : sent) {
      if (WINNERS.contains(each.verdict)) {
        boolean dense = byTile.get(tile(key(each.report, epoch))) >= rules.k();
        assertThat(each.verdict).as("P7").isEqualTo(dense ? Verdict.COUNTED : Verdict.SPARSE);
      }
    }
    SortedMap<Integer, CellTally> tallies = CellTally.byPartition(grid, keys, keys.length);
    Holdback holdback =
        new HoldbackSecret(cluster.world.signingKey(), cluster.parameters).holdback(rules);
    long rest = newest.size();
    int takenBack = 0;
    for (Block block : cluster.archive.blocks(epoch)) {
      List<CellTally> own = Stream.ofNullable(tallies.get(block.partition())).toList();
      CloakedPartition expected =
          PartitionCloak.apply(parameters, rules, grid, holdback, epoch, block.partition(), own);
      rest -= expected.weight();
      if (!block.objects().equals(expected.objects())) {
        assertThat(block.objects()).isEqualTo(expected.takeBack(grid, rules.k()).objects());
        takenBack++;
      }
    }
    boolean needsGroup = rest > 0 && rest < rules.k() && newest.size() >= rules.k();
    assertThat(takenBack).as("groups that the rest took back").isEqualTo(needsGroup ? 1 : 0);
  }

  private int tile(long key) {
    return (int) (key >>> (2 * grid.topLevel() + Motions.BITS));
  }

  private long key(Report report, long epoch) {
    int latitude = (int) (report.lat() * 1e7 + 1e-5);
    int longitude = (int) (report.lon() * 1e7 + 1e-5);
    int speed = (int) report.speed() * 100;
    int heading = (int) report.heading() * 100;
    long cell = grid.cellAt(longitude, latitude);
    if (report.timeMillis() < epochs.startMillis(epoch)) {
      int age = (int) (epochs.referenceMillis(epoch) - report.timeMillis());
      long moved =
          DeadReckoning.move((long) latitude << Integer.SIZE | longitude, speed, heading, age);
      long movedCell = grid.cellAt((int) moved, (int) (moved >> Integer.SIZE));
      cell = movedCell < 0 ? cell : movedCell;
    }
    return cell << Motions.BITS | parameters.motions().classify(speed, heading);
  }

  private static List<Report> with(Collection<Sent> sent, Set<Verdict> verdicts) {
    return sent.stream()
        .filter(each -> verdicts.contains(each.verdict))
        .map(each -> each.report)
        .toList();
  }
}
