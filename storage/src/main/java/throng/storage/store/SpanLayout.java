package throng.storage.store;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.EpochTotals;
import throng.model.Manifest;

/**
 * What some manifests of one span say of its blocks: which partitions have any, and in what frames.
 *
 * @param newest the epoch of the last of those manifests
 * @param rulesOf totals that have its rules, and nothing that takes room
 */
record SpanLayout(ImmutableSortedSet<Integer> partitions, long newest, EpochTotals rulesOf) {
  private static final EpochTotals VERSION_ONE = new EpochTotals.V1(null, 1, 1, List.of());

  static SpanLayout of(Set<Integer> partitions, Manifest last) {
    return new SpanLayout(
        ImmutableSortedSet.copyOf(partitions),
        last.epoch(),
        last.totals() instanceof EpochTotals.V2 stated
            ? EpochTotals.V2.ofGap(stated.rules())
            : VERSION_ONE);
  }

  static SpanLayout of(ChainedManifest chained) {
    return of(chained.manifest().blocks().keySet(), chained.manifest());
  }

  static SpanLayout of(Collection<ChainedManifest> chaineds) {
    return chaineds.stream().map(SpanLayout::of).reduce(SpanLayout::plus).orElseThrow();
  }

  SpanLayout plus(SpanLayout other) {
    SpanLayout later = other.newest > newest ? other : this;
    return new SpanLayout(
        partitions.equals(other.partitions)
            ? partitions
            : ImmutableSortedSet.copyOf(Sets.union(partitions, other.partitions)),
        later.newest,
        later.rulesOf);
  }

  ReferenceFrame frame(ReferenceFrames frames, int partition) {
    return frames.of(partition, rulesOf);
  }
}
