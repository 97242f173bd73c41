package throng.storage.repair;

import com.google.common.collect.Range;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Node;
import throng.model.Placement;
import throng.protocol.Slice;
import throng.storage.store.BlockStore;

/**
 * What a server should hold of one span under one layout, and what it does hold at each moment.
 * Declared gaps are no part of either.
 */
final class SpanAssignment {
  private final BlockStore blockStore;
  private final Placement spans;
  private final String self;
  private final long span;
  private final ReplicaAssignment assignment;
  private final BitSet declared = new BitSet();

  SpanAssignment(BlockStore blockStore, ReplicaAssignment assignment, String self, long span) {
    this.blockStore = blockStore;
    this.spans = assignment.replicas().placement();
    this.self = self;
    this.span = span;
    this.assignment = assignment;
    long first = spans.firstEpoch(span);
    Range<Long> epochs = Range.closedOpen(first, spans.firstEpoch(span + 1));
    for (Range<Long> gap : assignment.catalog().gapEpochs().subRangeSet(epochs).asRanges()) {
      declared.set((int) (gap.lowerEndpoint() - first), (int) (gap.upperEndpoint() - first));
    }
  }

  boolean hasDeclaredGap() {
    return !declared.isEmpty();
  }

  List<Node> keepers(int partition) {
    return assignment.keepers(partition, span);
  }

  boolean keeps(int partition) {
    return keepers(partition).stream().anyMatch(keeper -> keeper.name().equals(self));
  }

  /** The partitions that the server is a keeper of. */
  IntStream kept() {
    return partitions().filter(this::keeps);
  }

  /** The blocks that it holds, whether it should or not. No slice is empty. */
  List<Slice> held() {
    return partitions()
        .mapToObj(partition -> held(partition).without(declared))
        .filter(slice -> !slice.isEmpty())
        .toList();
  }

  /** The blocks that it should hold, and does not. */
  List<Slice> lacking() {
    return kept()
        .filter(partition -> blockStore.segment(span, partition) == null)
        .mapToObj(
            at -> new Slice(at, span, blockStore.logged(span, at).lacking()).without(declared))
        .toList();
  }

  /** The partitions that it should hold, and has no block of. */
  List<Slice> whollyLacking() {
    return kept()
        .filter(partition -> held(partition).isEmpty())
        .mapToObj(partition -> Slice.whole(spans, partition, span))
        .toList();
  }

  int blocksLacking() {
    return lacking().stream().mapToInt(slice -> slice.epochs().cardinality()).sum();
  }

  private Slice held(int partition) {
    if (blockStore.segment(span, partition) != null
        || (blockStore.hasDamagedSegment(span, partition) && !keeps(partition))) {
      return Slice.whole(spans, partition, span);
    }
    return new Slice(
        partition,
        span,
        blockStore.hasLog(span) ? blockStore.logged(span, partition).held() : new BitSet());
  }

  /** Asked anew each time, since a manifest that arrives can name more. */
  private IntStream partitions() {
    return blockStore.partitions(span).stream().mapToInt(Integer::intValue);
  }
}
