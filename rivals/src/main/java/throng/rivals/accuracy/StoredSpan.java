package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.history.LiveHistory;
import throng.index.history.Segment;
import throng.model.Block;
import throng.model.Digest;
import throng.protocol.EpochSummary;

/** Epochs of one span, in storage's own index. A snapshot's would not tell who enters an area. */
final class StoredSpan {
  private final NavigableMap<Long, EpochSummary> summaries = new TreeMap<>();
  private final Map<Integer, LiveHistory> partitions = new TreeMap<>();

  /** Each area's counts in one epoch. */
  static List<SpanCounts> counts(EpochSnapshot release, List<Area> areas) {
    StoredSpan stored = new StoredSpan();
    stored.add(release);
    long epoch = release.summary().epoch();
    return areas.stream().map(area -> stored.read(area, epoch, epoch + 1)).toList();
  }

  void add(EpochSnapshot release) {
    long epoch = release.summary().epoch();
    summaries.put(epoch, release.summary());
    long span = epoch / release.frame().epochsPerSpan();
    for (Block block : release.blocks()) {
      partitions
          .computeIfAbsent(
              block.partition(), partition -> new LiveHistory(release.frame(), partition, span))
          .add(block);
    }
  }

  SpanCounts read(Area area, long first, long until) {
    Counts counts = new Counts(first, (int) (until - first));
    area.partitions()
        .forEach(partition -> requireNonNull(partitions.get(partition)).count(area, counts));
    return new SpanCounts(area, List.copyOf(summaries.subMap(first, until).values()), () -> counts);
  }

  /** Of one copy of its segments. */
  long bytes() {
    Segment.Origin origin = new Segment.Origin(Digest.NONE, Block.FORMAT.current());
    return partitions.values().stream().mapToLong(each -> each.compact(origin).length).sum();
  }
}
