package throng.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import throng.model.BlockId;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.model.Placement;

/**
 * Some epochs of one partition in one span: the unit that is asked of a storage server, since all
 * of it has the same homes. On the wire the epochs are runs, so a whole window takes three bytes.
 *
 * @param epochs counted from the span's first; never changed once it is here
 */
public record Slice(int partition, long span, BitSet epochs) {
  /** A span of the shortest epochs. */
  public static final int MAX_EPOCHS = (int) (Placement.SPAN_MILLIS / 1000);

  static final VarintCodec<Slice> WIRE = new VarintCodec<>(Slice::write, Slice::read);
  static final VarintCodec<List<Slice>> LIST = WIRE.list(ReadProtocol.MAX_SLICES);

  /** Every epoch of a partition's span. */
  public static Slice whole(Placement placement, int partition, long span) {
    BitSet epochs = new BitSet();
    epochs.set(0, (int) placement.firstEpoch(1));
    return new Slice(partition, span, epochs);
  }

  /** The slices of some partitions in the epochs {@code [from, to)}. */
  public static List<Slice> covering(
      Placement placement, Collection<Integer> partitions, long from, long to) {
    List<Slice> slices = new ArrayList<>();
    for (long epoch = from; epoch < to; ) {
      long span = placement.span(epoch);
      long first = placement.firstEpoch(span);
      long end = Math.min(to, placement.firstEpoch(span + 1));
      BitSet epochs = new BitSet();
      epochs.set((int) (epoch - first), (int) (end - first));
      partitions.forEach(partition -> slices.add(new Slice(partition, span, epochs)));
      epoch = end;
    }
    return slices;
  }

  /** The epoch after the last of any of these slices. */
  public static long end(Placement placement, List<Slice> slices) {
    long end = Epochs.NONE + 1;
    for (Slice slice : slices) {
      if (!slice.isEmpty()) {
        end = Math.max(end, placement.firstEpoch(slice.span) + slice.epochs.length());
      }
    }
    return end;
  }

  public boolean isEmpty() {
    return epochs.isEmpty();
  }

  /** The part of this slice that is among {@code others}. */
  public Slice within(BitSet others) {
    BitSet both = (BitSet) epochs.clone();
    both.and(others);
    return new Slice(partition, span, both);
  }

  /** The part of this slice that is not among {@code others}. */
  public Slice without(BitSet others) {
    BitSet rest = (BitSet) epochs.clone();
    rest.andNot(others);
    return new Slice(partition, span, rest);
  }

  private void write(Output out) {
    out.unsigned(partition).signed(span);
    int end = 0;
    for (int start = epochs.nextSetBit(0); start >= 0; start = epochs.nextSetBit(end)) {
      int skipped = start - end;
      end = epochs.nextClearBit(start);
      out.unsigned(end - start).unsigned(skipped);
    }
    out.unsigned(0);
  }

  private static Slice read(Input in) {
    int partition = in.upTo(BlockId.PARTITION_LIMIT - 1);
    long span = in.signed();
    if (span != (int) span) {
      throw FormatException.corrupt("a span is out of range");
    }
    BitSet epochs = new BitSet();
    int end = 0;
    for (int run = in.upTo(MAX_EPOCHS); run > 0; run = in.upTo(MAX_EPOCHS - end)) {
      end += run + in.upTo(MAX_EPOCHS - end - run);
      epochs.set(end - run, end);
    }
    return new Slice(partition, span, epochs);
  }
}
