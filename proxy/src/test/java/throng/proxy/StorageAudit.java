package throng.proxy;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.client.Report;
import throng.client.Verdict;
import throng.cloak.Cloak;
import throng.cloak.Cloaked;
import throng.cloak.Tally;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.PlaceCount;
import throng.proxy.ProxyCluster.Sent;

/** Checks that what storage got is just what the feeds were told. */
public final class StorageAudit {
  private final ProxyCluster cluster;
  private final Parameters parameters;
  private final Grid grid;
  private final long forgotten;

  private StorageAudit(ProxyCluster cluster, long forgotten) {
    this.forgotten = forgotten;
    this.cluster = cluster;
    parameters = cluster.parameters;
    grid = parameters.grid();
  }

  public static void check(ProxyCluster cluster) {
    check(cluster, Epochs.NONE);
  }

  /** For a ledger that lost its newest release, {@code forgotten}: the next one had no margin. */
  static void check(ProxyCluster cluster, long forgotten) {
    assertThat(cluster.sent).allMatch(each -> each.verdict != null, "has a verdict");
    StorageAudit audit = new StorageAudit(cluster, forgotten);
    Map<Long, List<Sent>> byEpoch = cluster.sent.stream().collect(groupingBy(each -> each.epoch));
    for (Manifest manifest : cluster.archive.manifests()) {
      if (!manifest.gap()) {
        audit.checkEpoch(manifest, byEpoch.remove(manifest.epoch()));
      }
      manifest.places().forEach(count -> audit.checkVisitors(manifest.epoch(), count));
    }
    byEpoch.values().forEach(gap -> assertThat(with(gap, Verdict.COUNTED)).isEmpty());
  }

  private void checkEpoch(Manifest manifest, List<Sent> sent) {
    List<Report> counted = with(sent, Verdict.COUNTED);
    int unknown = with(sent, Verdict.UNKNOWN).size();
    assertThat(counted.stream().map(Report::phone)).as("P3: once").doesNotHaveDuplicates();
    int stored = cluster.archive.weight(manifest);
    assertThat(stored).as("P3: weight").isBetween(counted.size(), counted.size() + unknown);
    if (unknown > 0) {
      return;
    }
    Cloaked expected = cloak(counted, manifest.epoch());
    assertThat(expected.sparse()).as("P5: counted, though under k").isZero();
    assertThat(cluster.archive.blocks(manifest.epoch()))
        .isEqualTo(Partitions.split(grid, manifest.epoch(), expected.objects()));
    assertThat(manifest.rest()).isEqualTo(expected.rest());
    assertThat(counted.stream().map(Report::phone).toList())
        .containsAll(with(sent, Verdict.DUPLICATE).stream().map(Report::phone).toList());
    for (Report sparse : with(sent, Verdict.SPARSE)) {
      // A phone's losing row is sparse too if its winner is, wherever the row itself was.
      long rows = sent.stream().filter(each -> each.report.phone().equals(sparse.phone())).count();
      assertThat(rows > 1 || !expected.tiles().get(Tally.tile(grid, key(sparse)))).isTrue();
    }
  }

  private void checkVisitors(long epoch, PlaceCount count) {
    long slot = parameters.epochs().slot(epoch);
    Set<String> visitors = visitors(slot, Verdict.COUNTED);
    for (int back = 0; back < count.newSince().size(); back++) {
      if (!visitors(slot - back, Verdict.UNKNOWN).isEmpty()) {
        return;
      }
      if (back > 0) {
        visitors.removeAll(visitors(slot - back, Verdict.COUNTED));
      }
      assertThat(count.newSince().get(back))
          .isEqualTo(visitors.size() / ProxyCluster.K * ProxyCluster.K);
    }
  }

  private Set<String> visitors(long slot, Verdict verdict) {
    Epochs epochs = parameters.epochs();
    Set<String> phones = new HashSet<>();
    for (Sent each : cluster.sent) {
      Report at = each.report;
      if (each.verdict == verdict
          && epochs.slot(each.epoch) == slot
          && Math.max(Math.abs(at.lat() - 45.002), Math.abs(at.lon() - 10.002)) < 0.001) {
        phones.add(at.phone());
      }
    }
    return phones;
  }

  private Cloaked cloak(List<Report> reports, long epoch) {
    int[] keys = reports.stream().mapToInt(this::key).toArray();
    boolean follows =
        epoch - 1 != forgotten
            && cluster.archive.manifests().stream()
                .anyMatch(each -> each.epoch() == epoch - 1 && !each.gap());
    return Cloak.apply(
        parameters,
        List.of(Tally.of(grid, keys, keys.length)),
        follows ? Partitions.join(cluster.archive.blocks(epoch - 1)) : null);
  }

  private int key(Report report) {
    long cell = grid.cellAt((int) (report.lon() * 1e7 + 1e-5), (int) (report.lat() * 1e7 + 1e-5));
    return Tally.key(
        cell,
        parameters.motions().classify((int) report.speed() * 100, (int) report.heading() * 100));
  }

  private static List<Report> with(List<Sent> sent, Verdict verdict) {
    return sent.stream().filter(each -> each.verdict == verdict).map(each -> each.report).toList();
  }
}
