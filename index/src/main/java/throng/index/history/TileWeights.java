package throng.index.history;

import com.google.common.primitives.Chars;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import throng.index.area.TileCover;
import throng.index.counts.OpenGroundRest;
import throng.index.geometry.ReferenceFrame;
import throng.model.Input;

/** A tile in epochs that may lie far apart, as storage sends it. Share it once it is filled. */
public final class TileWeights extends SampledTile {
  private static final int BYTES_WHEN_EMPTY = 100;
  private static final int FIRST_COLUMNS = 16;

  private final int size;
  private final int perSlot;

  /**
   * A column has one digit in base 256 of a node's weights, by position. Most nodes need one, or
   * none. They lie end to end, and are numbered from 1.
   */
  private byte[] columns = {};

  private int count;

  /** By node, the column of its lowest digit, or 0. */
  private final char[] lowest;

  /** By column, that of the next higher digit, or 0. */
  private char[] higher = new char[1];

  /** All zero, for so many epochs. */
  public TileWeights(ReferenceFrame frame, int size) {
    super((int) Math.round(OpenGroundRest.leftOver(frame.rules()) / frame.k()));
    this.size = size;
    perSlot = frame.epochs().perSlot();
    lowest = new char[frame.grid().regionsPerTile()];
  }

  /** Fills in some positions, from what a {@link WeightsWriter} wrote. */
  public void read(Input in, int[] positions) {
    for (int node = in.upTo(lowest.length) - 1; node >= 0; node = in.upTo(lowest.length) - 1) {
      for (int position : positions) {
        int weight = in.upTo(Integer.MAX_VALUE - leftOver);
        if (weight > 0) {
          put(node, position, weight + leftOver);
        }
      }
    }
  }

  private void put(int node, int position, int kept) {
    if (lowest[node] == 0) {
      lowest[node] = addColumn();
    }
    int column = lowest[node];
    columns[start(column) + position] = (byte) kept;
    for (int left = kept >>> Byte.SIZE; left != 0; left >>>= Byte.SIZE) {
      if (higher[column] == 0) {
        char added = addColumn();
        higher[column] = added;
      }
      column = higher[column];
      columns[start(column) + position] = (byte) left;
    }
  }

  private char addColumn() {
    if (++count == higher.length) {
      resize(Math.max(FIRST_COLUMNS, 2 * count));
    }
    return Chars.checkedCast(count);
  }

  private void resize(int room) {
    columns = Arrays.copyOf(columns, room * size);
    higher = Arrays.copyOf(higher, room + 1);
  }

  private int start(int column) {
    return (column - 1) * size;
  }

  /** This, with no room to spare. */
  public SampledTile trimmed() {
    resize(count);
    return this;
  }

  /** The same in less memory, if its epochs follow each other. */
  public SampledTile asSeries() {
    int[] nodes = IntStream.range(0, lowest.length).filter(this::has).toArray();
    return new TileSeries(
        leftOver, nodes, size, perSlot, (entry, position) -> kept(lowest[nodes[entry]], position));
  }

  @Override
  public int heapBytes() {
    return BYTES_WHEN_EMPTY + columns.length + Character.BYTES * (lowest.length + higher.length);
  }

  @Override
  boolean has(int node) {
    return lowest[node] != 0;
  }

  @Override
  void get(int node, int[] positions, int[] into, int from) {
    int column = lowest[node];
    if (column == 0) {
      Arrays.fill(into, from, from + positions.length, 0);
      return;
    }
    int start = start(column);
    byte[] digits = columns;
    for (int i = 0; i < positions.length; i++) {
      into[from + i] = Byte.toUnsignedInt(digits[start + positions[i]]);
    }
    for (int shift = Byte.SIZE; higher[column] != 0; shift += Byte.SIZE) {
      column = higher[column];
      start = start(column);
      for (int i = 0; i < positions.length; i++) {
        into[from + i] |= Byte.toUnsignedInt(digits[start + positions[i]]) << shift;
      }
    }
    for (int i = from; i < from + positions.length; i++) {
      into[i] = Math.max(0, into[i] - leftOver);
    }
  }

  private int kept(int lowestColumn, int position) {
    int kept = 0;
    for (int column = lowestColumn, shift = 0; column != 0; column = higher[column]) {
      kept |= Byte.toUnsignedInt(columns[start(column) + position]) << shift;
      shift += Byte.SIZE;
    }
    return kept;
  }

  @Override
  void addTo(RoughSum sum, Consumer<TileCover.TermVisitor> terms) {
    terms.accept((node, factor, min, max) -> addTo(sum.levels, node, factor));
  }

  private void addTo(long[] sums, int node, long factor) {
    byte[] digits = columns;
    long worth = factor;
    for (int column = factor == 0 ? 0 : lowest[node]; column != 0; column = higher[column]) {
      int start = start(column);
      for (int i = 0; i < sums.length; i++) {
        sums[i] += worth * Byte.toUnsignedInt(digits[start + i]);
      }
      worth <<= Byte.SIZE;
    }
  }
}
