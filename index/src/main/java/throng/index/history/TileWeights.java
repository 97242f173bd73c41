package throng.index.history;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.index.area.TileCover;
import throng.index.counts.OpenGroundRest;
import throng.index.geometry.ReferenceFrame;
import throng.index.series.PackedTable;
import throng.model.Input;

/** A tile in epochs that may lie far apart, as storage sends it. Share it once it is filled. */
public final class TileWeights extends SampledTile {
  private static final int BYTES_PER_ARRAY = 32;

  private final int size;

  /** By node, digit in base 256, and position. Most nodes need one digit, or none. */
  private final byte[] @Nullable [][] digits;

  /** All zero, for so many epochs. */
  public TileWeights(ReferenceFrame frame, int size) {
    super((int) Math.round(OpenGroundRest.leftOver(frame.rules()) / frame.k()));
    this.size = size;
    digits = new byte[frame.grid().regionsPerTile()][][];
  }

  /** Fills in some positions, from what a {@link WeightsWriter} wrote. */
  public void read(Input in, int[] positions) {
    for (int node = in.upTo(digits.length) - 1; node >= 0; node = in.upTo(digits.length) - 1) {
      for (int position : positions) {
        int weight = in.upTo(Integer.MAX_VALUE - leftOver);
        int left = weight == 0 ? 0 : weight + leftOver;
        for (int digit = 0; left != 0; digit++, left >>>= Byte.SIZE) {
          digit(node, digit)[position] = (byte) left;
        }
      }
    }
  }

  private byte[] digit(int node, int digit) {
    byte[][] known = digits[node];
    if (known == null || known.length == digit) {
      known = known == null ? new byte[1][] : Arrays.copyOf(known, digit + 1);
      known[digit] = new byte[size];
      digits[node] = known;
    }
    return known[digit];
  }

  /** The same in less memory, if its epochs follow each other. */
  public SampledTile asSeries() {
    int[] nodes = IntStream.range(0, digits.length).filter(this::has).toArray();
    return new TileSeries(
        leftOver,
        PackedTable.of(
            nodes,
            size,
            (entry, position) -> kept(requireNonNull(digits[nodes[entry]]), position)));
  }

  @Override
  public int heapBytes() {
    int bytes = Integer.BYTES * digits.length;
    for (byte[][] node : digits) {
      bytes += node == null ? 0 : node.length * (BYTES_PER_ARRAY + size);
    }
    return bytes;
  }

  @Override
  boolean has(int node) {
    return digits[node] != null;
  }

  @Override
  void get(int node, int[] positions, int[] into, int from) {
    byte[][] known = digits[node];
    if (known == null) {
      Arrays.fill(into, from, from + positions.length, 0);
      return;
    }
    byte[] low = known[0];
    for (int i = 0; i < positions.length; i++) {
      int kept =
          known.length == 1 ? Byte.toUnsignedInt(low[positions[i]]) : kept(known, positions[i]);
      into[from + i] = Math.max(0, kept - leftOver);
    }
  }

  private static int kept(byte[][] known, int position) {
    int kept = 0;
    for (int digit = 0; digit < known.length; digit++) {
      kept |= Byte.toUnsignedInt(known[digit][position]) << (Byte.SIZE * digit);
    }
    return kept;
  }

  @Override
  void addTo(long[] sums, Consumer<TileCover.TermVisitor> terms) {
    terms.accept((node, factor, min, max) -> addTo(sums, node, factor));
  }

  private void addTo(long[] sums, int node, long factor) {
    byte[][] known = factor == 0 ? null : digits[node];
    for (int digit = 0; known != null && digit < known.length; digit++) {
      byte[] column = known[digit];
      long worth = factor << (Byte.SIZE * digit);
      for (int i = 0; i < sums.length; i++) {
        sums[i] += worth * Byte.toUnsignedInt(column[i]);
      }
    }
  }
}
