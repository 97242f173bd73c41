package throng.checker.promise;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The times for which a source's phones were out between two of their reports, with no fault. They
 * are what the rule {@code carry-too-short} goes by.
 */
final class Absences {
  static final List<Duration> WINDOWS =
      List.of(Duration.ofMinutes(2), Duration.ofMinutes(10), Duration.ofHours(1));

  /** A phone was out from one epoch on, and counted again in another. */
  private record Absence(long from, long back) {}

  private final List<Absence> all = new ArrayList<>();

  /**
   * Reads the epochs from {@code first} to {@code last}.
   *
   * @param won the phones whose newest report of an epoch came through the source
   * @param left those that were outside, or reported through another
   */
  Absences(
      StandingPhones standing,
      LongFunction<BitSet> won,
      LongFunction<BitSet> left,
      long first,
      long last) {
    BitSet own = new BitSet();
    Int2LongOpenHashMap outSince = new Int2LongOpenHashMap();
    for (long each = first; each <= last; each++) {
      long epoch = each;
      own.andNot(left.apply(epoch));
      own.andNot(standing.troubled(epoch));
      BitSet back = won.apply(epoch);
      for (int phone : outSince.keySet().toIntArray()) {
        if (!own.get(phone)) {
          outSince.remove(phone);
        } else if (back.get(phone)) {
          all.add(new Absence(outSince.remove(phone), epoch));
        }
      }
      BitSet out = standing.surelyIn(own, epoch - 1);
      out.andNot(standing.perhapsIn(own, epoch));
      out.stream().forEach(phone -> outSince.put(phone, epoch));
      own.or(back);
    }
  }

  /** The mean phones out in some epochs, of those that were back by the last of them. */
  double meanOut(long from, long to) {
    return all.stream()
            .filter(each -> each.back > from && each.back <= to)
            .mapToDouble(each -> (double) (each.back - Math.max(from, each.from)))
            .sum()
        / (double) (to - from + 1);
  }
}
