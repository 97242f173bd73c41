package throng.storage;

import com.google.common.collect.Range;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Node;
import throng.model.Partitions;
import throng.model.Placement;
import throng.protocol.Slice;

/**
 * What a server should hold of one span under one layout, and what it does hold at each moment.
 * Declared gaps are no part of either.
 */
final class Share {
  private final Shelf shelf;
  private final Placement spans;
  private final String self;
  private final long span;
  private final List<List<Node>> keepers;
  private final BitSet declared = new BitSet();

  Share(Shelf shelf, Layout layout, String self, long span) {
    this.shelf = shelf;
    this.spans = layout.replicas().placement();
    this.self = self;
    this.span = span;
    keepers = partitions().mapToObj(partition -> layout.keepers(partition, span)).toList();
    long first = spans.firstEpoch(span);
    Range<Long> epochs = Range.closedOpen(first, spans.firstEpoch(span + 1));
    for (Range<Long> gap : layout.catalog().gapEpochs().subRangeSet(epochs).asRanges()) {
      declared.set((int) (gap.lowerEndpoint() - first), (int) (gap.upperEndpoint() - first));
    }
  }

  boolean hasDeclaredGap() {
    return !declared.isEmpty();
  }

  List<Node> keepers(int partition) {
    return keepers.get(partition);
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
        .filter(partition -> shelf.segment(span, partition) == null)
        .mapToObj(at -> new Slice(at, span, shelf.logged(span, at).lacking()).without(declared))
        .toList();
  }

  int blocksLacking() {
    return lacking().stream().mapToInt(slice -> slice.epochs().cardinality()).sum();
  }

  private Slice held(int partition) {
    if (shelf.segment(span, partition) != null
        || (shelf.hasDamagedSegment(span, partition) && !keeps(partition))) {
      return Slice.covering(
              spans, 1 << partition, spans.firstEpoch(span), spans.firstEpoch(span + 1))
          .get(0);
    }
    return new Slice(
        partition, span, shelf.hasLog(span) ? shelf.logged(span, partition).held() : new BitSet());
  }

  private static IntStream partitions() {
    return IntStream.range(0, Partitions.COUNT);
  }
}
