package throng.proxy.phones;

import static throng.proxy.phones.PhoneTable.MOTION;
import static throng.proxy.phones.PhoneTable.RANK;
import static throng.proxy.phones.PhoneTable.TIMES;
import static throng.proxy.phones.PhoneTable.WORDS;
import static throng.proxy.phones.SortedReports.high;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import throng.client.wire.Rows;

/**
 * Tells a source whose late reports are a copy from one that has fallen behind. Many of a copy's
 * phones also have a report in the same epoch. Phones that are behind have none, unless through
 * another source.
 */
final class Copies {
  /** A phone that reports once in a default carry does so in one epoch of three. */
  private static final int ONE_IN = 4;

  private final Int2IntOpenHashMap notices = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap ofReportingPhones = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap withOwnReports = new Int2IntOpenHashMap();
  private final IntSet delivering = new IntOpenHashSet();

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
      delivering.addAll(reporting);
      for (int at = from; at < to; at += WORDS) {
        int source = high(reports[at + MOTION]);
        if (Rows.isNotice(high(reports[at + TIMES]))) {
          notices.addTo(source, 1);
          ofReportingPhones.addTo(source, reporting.isEmpty() ? 0 : 1);
          withOwnReports.addTo(source, reporting.contains(source) ? 1 : 0);
        }
      }
    }
  }

  /**
   * Whether a source's old notice of a phone is of a copy. Others' reports show that only while the
   * phone's {@code last} source is another, and still delivers: else this one may be its next run.
   */
  boolean isCopy(int source, int last) {
    boolean elsewhere = last != source && delivering.contains(last);
    return ONE_IN * (elsewhere ? ofReportingPhones : withOwnReports).get(source)
        >= notices.get(source);
  }
}
