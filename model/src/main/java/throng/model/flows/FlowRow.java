package throng.model.flows;

/**
 * One released number.
 *
 * @param pair see {@link FlowPairs}
 * @param stored the legs, less their holdback
 * @param median one of the {@link DurationBins}, or {@link DurationBins#NONE}
 * @param ninetiethPercentile likewise
 */
public record FlowRow(FlowLevel level, long pair, int stored, int median, int ninetiethPercentile) {
  /** Rows are stored in this order. */
  public static long key(FlowLevel level, long pair) {
    return (long) level.code() << FlowPairs.BITS | pair;
  }

  @SuppressWarnings("EnumOrdinal") // The order is fixed.
  public static FlowLevel levelOf(long key) {
    return FlowLevel.values()[(int) (key >>> FlowPairs.BITS)];
  }

  public static long pairOf(long key) {
    return key & ((1L << FlowPairs.BITS) - 1);
  }

  /** Whether some table can have a number with a key. */
  public static boolean isKey(long key) {
    return key >>> FlowPairs.BITS < FlowLevel.values().length
        && FlowPairs.isValid(pairOf(key))
        && LegKind.of(pairOf(key)).isCountedAt(levelOf(key));
  }

  public long key() {
    return key(level, pair);
  }
}
