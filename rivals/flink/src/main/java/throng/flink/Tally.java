package throng.flink;

import static throng.flink.TallyRule.EPOCHS;
import static throng.flink.TallyRule.PARAMETERS;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import throng.city.Fix;
import throng.city.RoughPhones;

/** An epoch's phones, and a digest of their counts by key. */
record Tally(long phones, long digest) {
  static final Tally EMPTY = new Tally(0, 0);

  private static final int SLICES = 256;

  Tally plus(Tally other) {
    return new Tally(phones + other.phones, digest + other.digest);
  }

  /** Counts phone by phone from the simulation, with no state. */
  static Tally recount(RoughPhones phones, long epoch) {
    return IntStream.range(0, SLICES)
        .parallel()
        .mapToObj(slice -> recount(phones, epoch, slice))
        .reduce(EMPTY, Tally::plus);
  }

  private static Tally recount(RoughPhones phones, long epoch, int slice) {
    long close = EPOCHS.endMillis(epoch) + PARAMETERS.graceMillis();
    long oldest = EPOCHS.referenceMillis(epoch) - PARAMETERS.carryMillis();
    ByteBuffer row = ByteBuffer.allocate(TallyRule.ROW_BYTES);
    Fix fix = new Fix();
    Tally sum = EMPTY;
    for (int phone = slice; phone < phones.simulation().phones(); phone += SLICES) {
      for (long tick = epoch + 1; phones.takenMillis(phone, tick) >= oldest; tick--) {
        if (phones.arrivalMillis(phone, tick) < close && !phones.isPoor(phone, tick)) {
          phones.report(phone, tick, fix);
          TallyRule.write(phone, fix, row.clear());
          long key = TallyRule.key(row, 0);
          sum = key == TallyRule.NO_KEY ? sum : sum.plus(new Tally(1, TallyRule.digest(key, 1)));
          break;
        }
      }
    }
    return sum;
  }
}
