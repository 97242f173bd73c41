package throng.proxy.phones;

import static throng.proxy.phones.PhoneTable.MOTION;
import static throng.proxy.phones.PhoneTable.RANK;
import static throng.proxy.phones.PhoneTable.TIMES;
import static throng.proxy.phones.PhoneTable.WORDS;
import static throng.proxy.phones.SortedReports.high;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import throng.client.wire.Rows;

/**
 * Tells a source whose late reports are a copy from one that has fallen behind. Many of a copy's
 * phones also have a report from it in the same epoch. Phones that are behind have none, unless
 * through another source.
 */
final class Copies {
  /** A phone that reports once in a default carry does so in one epoch of three. */
  private static final int ONE_IN = 4;

  private final Int2IntOpenHashMap notices = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap ofReportingPhones = new Int2IntOpenHashMap();

  /** Takes one shard's {@link SortedReports#words}. */
  Copies(long[] reports) {
    IntSet reporting = new IntArraySet();
    for (int from = 0, to = 0; reports[from + RANK] != PhoneTable.Cursor.END; from = to) {
      reporting.clear();
      for (; reports[to + RANK] == reports[from + RANK]; to += WORDS) {
        if (!Rows.isNotice(high(reports[to + TIMES]))) {
          reporting.add(high(reports[to + MOTION]));
        }
      }
      for (int at = from; at < to; at += WORDS) {
        int source = high(reports[at + MOTION]);
        if (Rows.isNotice(high(reports[at + TIMES]))) {
          notices.addTo(source, 1);
          ofReportingPhones.addTo(source, reporting.contains(source) ? 1 : 0);
        }
      }
    }
  }

  boolean sentBy(int source) {
    return ONE_IN * ofReportingPhones.get(source) >= notices.get(source);
  }
}
