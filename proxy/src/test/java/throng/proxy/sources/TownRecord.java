package throng.proxy.sources;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import throng.client.Report;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.testkit.World;

/** Every report that a town's phones made, what became of it, and when its feed was at fault. */
final class TownRecord {
  final double longitude;
  final String source;
  final RangeSet<Long> faults = TreeRangeSet.create();
  long firstRowMillis = Long.MAX_VALUE;

  private final Parameters parameters;
  private final Habits habits;
  private final NavigableMap<Long, List<Row>> made = new TreeMap<>();

  /**
   * How its phones behave.
   *
   * @param churn so many switch off in each 10 s, and as many others on
   */
  record Habits(int phones, long periodMillis, int churn) {}

  /** A report, which may be sent more than once. */
  static final class Row {
    final int phone;
    final Report report;
    private long sentMillis = Long.MAX_VALUE;
    boolean answered;
    private long acknowledgedIn = Long.MAX_VALUE;

    private Row(int phone, Report report) {
      this.phone = phone;
      this.report = report;
    }

    void answer(boolean counted, long epoch) {
      answered = true;
      acknowledgedIn = counted ? Math.min(acknowledgedIn, epoch) : acknowledgedIn;
    }
  }

  TownRecord(Parameters parameters, double longitude, String source, Habits habits) {
    this.parameters = parameters;
    this.longitude = longitude;
    this.source = source;
    this.habits = habits;
  }

  /** Makes one step's reports. */
  List<Row> step(long now) {
    int turns = (int) (habits.periodMillis / Town.STEP_MILLIS);
    int first = (int) (habits.churn * (now - World.START_MILLIS) / 10_000);
    List<Row> rows = new ArrayList<>();
    for (int phone = first; phone < first + habits.phones; phone++) {
      if (phone * 17 % turns == now / Town.STEP_MILLIS % turns) {
        String name = longitude + "p" + phone;
        rows.add(new Row(phone, new Report(name, now, Town.LATITUDE, longitude, 0, 0)));
      }
    }
    made.put(now, rows);
    return rows;
  }

  void send(Row row, long now) {
    firstRowMillis = Math.min(firstRowMillis, now);
    row.sentMillis = Math.min(row.sentMillis, now);
  }

  boolean sharesSource(TownRecord other) {
    return source.equals(other.source);
  }

  /** The phones that an epoch would count if each report had arrived as it was made. */
  int due(long epoch) {
    return phones(epoch, row -> true);
  }

  int surelyCounted(long epoch) {
    return phones(epoch, row -> row.acknowledgedIn <= epoch);
  }

  int perhapsCounted(long epoch) {
    long close = parameters.epochs().endMillis(epoch) + parameters.graceMillis();
    return phones(epoch, row -> row.sentMillis < close);
  }

  /** A report stands in its own epoch, and in each whose middle is at most a carry later. */
  private int phones(long epoch, Predicate<Row> wanted) {
    Epochs epochs = parameters.epochs();
    long oldest = epochs.referenceMillis(epoch) - parameters.carryMillis();
    BitSet phones = new BitSet();
    made.subMap(oldest, epochs.endMillis(epoch)).values().stream()
        .flatMap(List::stream)
        .filter(wanted)
        .forEach(row -> phones.set(row.phone));
    return phones.cardinality();
  }
}
