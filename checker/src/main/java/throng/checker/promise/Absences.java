package throng.checker.promise;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/** The times for which a source's phones were out between two of their reports, with no fault. */
final class Absences {
  /** A phone that returns is expected again for so many times its silence. */
  private static final int EXPECTED_SILENCES = 4;

  /** A phone was out from one epoch on, and counted again in another. */
  private record Absence(int phone, long from, long back) {}

  private final List<Absence> all = new ArrayList<>();

  /** The phones that were out with no fault, by epoch. */
  private final Map<Long, BitSet> silent = new HashMap<>();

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
          all.add(new Absence(phone, outSince.remove(phone), epoch));
        }
      }
      BitSet out = standing.surelyIn(own, epoch - 1);
      out.andNot(standing.perhapsIn(own, epoch));
      out.stream().forEach(phone -> outSince.put(phone, epoch));
      own.or(back);
      outSince.keySet().intStream().forEach(out::set);
      silent.put(epoch, out);
    }
  }

  /**
   * The phones that are out again in an epoch, while they may still be expected. They surely count
   * as lapsed if they ran out within three epochs more than a carry of returning, and have been out
   * for less time than before.
   */
  Truth lapsed(long epoch, int carry) {
    Truth lapsed = new Truth();
    for (Absence before : all) {
      long longestSilence = before.back - before.from + carry + 2;
      if (before.back < epoch
          && epoch - before.back <= EXPECTED_SILENCES * longestSilence
          && isSilent(before.phone, epoch)) {
        long since = epoch;
        while (isSilent(before.phone, since - 1)) {
          since--;
        }
        lapsed.perhaps().set(before.phone);
        if (since - before.back <= carry + 3 && epoch - since < before.back - before.from) {
          lapsed.surely().set(before.phone);
        }
      }
    }
    return lapsed;
  }

  /**
   * The mean phones out over so many epochs, of those that came back in some. No phone is out more
   * than all the time.
   */
  double meanOut(LongPredicate backIn, long epochs) {
    LongSummaryStatistics out =
        all.stream()
            .filter(each -> backIn.test(each.back))
            .mapToLong(each -> each.back - each.from)
            .summaryStatistics();
    return Math.min((double) out.getCount(), (double) out.getSum() / (double) epochs);
  }

  private boolean isSilent(int phone, long epoch) {
    return silent.containsKey(epoch) && silent.get(epoch).get(phone);
  }
}
