package throng.index.forecast;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.index.forecast.Precedents.Precedent;
import throng.model.Epochs;

/**
 * What an area's earlier days, or earlier events, teach about one hour of today. It holds five
 * hours of each, so a forecast never reads the other nineteen. It is immutable, and depends on
 * stored counts alone, so every gateway makes the same.
 */
public final class Experience {
  /** Forecasts reach an hour ahead. */
  static final int HORIZONS = 12;

  static final int SLOTS_AN_HOUR = 12;

  /** An analogue is within an hour of this time of day. */
  private static final int WINDOW = 12;

  // A row holds the hour, every analogue's last hour, and every analogue's next one.
  static final int SLOTS_BEFORE = 2 * SLOTS_AN_HOUR;
  static final int SLOTS_AFTER = 3 * SLOTS_AN_HOUR;
  static final int ROW_LENGTH = SLOTS_BEFORE + SLOTS_AFTER;

  static final int WEEK = 7;

  /** Most questions reach no further, so the horizons beyond these are fitted on first use. */
  private static final int NEAR_HORIZONS = 3;

  private static final Fit UNFITTED = new Fit(Collections.nCopies(HORIZONS, Regression.PRIOR), 0);

  /** Two days are half alike if they differ by this much in roots, and by this share of a root. */
  private static final double CHANCE = 4;

  private static final double SHARE = 0.1;

  /** Or, if that is more, by so many times what is usual for the area. */
  private static final double USUAL = 2;

  /** A rise of so much in roots is half sure to be a crowd, and no ordinary day's. */
  private static final double CROWD = 9;

  /** A blank's estimate is this share of the fewest that surely show, or a little under. */
  private static final double BLANK = 0.4;

  public static final Experience NONE =
      new Experience(
          0,
          Analogues.Others.of(0, new Days(List.of()), WEEK, 0),
          UNFITTED,
          () -> UNFITTED,
          Timetable.NONE,
          0);

  /** When the rows begin, had they been of today. */
  private final long firstMillis;

  private final Analogues.Others others;
  private final Fit near;
  private final Supplier<Fit> far;
  private final Timetable timetable;
  private final double fewest;

  private Experience(
      long firstMillis,
      Analogues.Others others,
      Fit near,
      Supplier<Fit> far,
      Timetable timetable,
      double fewest) {
    this.fewest = fewest;
    this.timetable = timetable;
    this.firstMillis = firstMillis;
    this.others = others;
    this.near = near;
    this.far = far;
  }

  /** The start of the hour that one experience serves. */
  public static Instant hourOf(Epochs epochs, long newest) {
    return Instant.ofEpochMilli(
        Math.floorDiv(epochs.slot(newest), SLOTS_AN_HOUR) * SLOTS_AN_HOUR * Epochs.SLOT_MILLIS);
  }

  /** The slots whose first epochs {@link #learn} reads, as closed ranges. */
  public static List<Range<Long>> slotsSampled(Instant hour, Precedents precedents) {
    long first = hour.toEpochMilli() - SLOTS_BEFORE * Epochs.SLOT_MILLIS;
    return precedents.timesRead().stream().map(ago -> slots(first - ago, ROW_LENGTH)).toList();
  }

  /** Those of which it reads every epoch. Takes the people in those first epochs, or NaN. */
  public static List<Range<Long>> slotsInFull(
      Epochs epochs, Instant hour, Precedents precedents, LongToDoubleFunction people) {
    return Timetable.Times.of(precedents, ago -> hasData(epochs, hour, people, ago))
        .all()
        .map(ago -> Ripple.slots(hour, ago))
        .toList();
  }

  /** The row of the time so many milliseconds before an hour. */
  private static LongFunction<double[]> rows(
      Epochs epochs, Instant hour, LongToDoubleFunction people) {
    LongToDoubleFunction bySlot = slot -> people.applyAsDouble(slot * epochs.perSlot());
    return millisAgo -> {
      long first = hour.toEpochMilli() - SLOTS_BEFORE * Epochs.SLOT_MILLIS - millisAgo;
      double[] row = new double[ROW_LENGTH];
      Arrays.setAll(row, i -> rootAt(bySlot, first + i * Epochs.SLOT_MILLIS));
      return row;
    };
  }

  /** Whether the row of the time so long before an hour {@link #hasData(double[])}. */
  private static boolean hasData(
      Epochs epochs, Instant hour, LongToDoubleFunction people, long millisAgo) {
    LongToDoubleFunction bySlot = slot -> people.applyAsDouble(slot * epochs.perSlot());
    long first = hour.toEpochMilli() - millisAgo;
    return IntStream.range(0, SLOTS_AN_HOUR)
        .anyMatch(slot -> Double.isFinite(rootAt(bySlot, first + slot * Epochs.SLOT_MILLIS)));
  }

  private static boolean hasData(double[] row) {
    return Arrays.stream(row, SLOTS_BEFORE, SLOTS_BEFORE + SLOTS_AN_HOUR)
        .anyMatch(Double::isFinite);
  }

  /** The slots that so many slots' time from some moment overlaps. */
  static Range<Long> slots(long firstMillis, int length) {
    return Range.closed(
        Math.floorDiv(firstMillis, Epochs.SLOT_MILLIS),
        Math.floorDiv(firstMillis - 1, Epochs.SLOT_MILLIS) + length);
  }

  /**
   * Forecasts each of the latest days from the others, and fits the weights and the range to that.
   *
   * @param people in an epoch, or NaN
   * @param fewest a count under this may be a blank, which seems to hold stiller than people do
   */
  public static Experience learn(
      Epochs epochs,
      Instant hour,
      Precedents precedents,
      LongToDoubleFunction people,
      double fewest) {
    return learn(epochs, hour, precedents, people, epoch -> 0, fewest);
  }

  /**
   * The same, with how far the range of each epoch that is read in full reaches over its people.
   */
  public static Experience learn(
      Epochs epochs,
      Instant hour,
      Precedents precedents,
      LongToDoubleFunction people,
      LongToDoubleFunction above,
      double fewest) {
    LongFunction<double[]> rows = rows(epochs, hour, people);
    long firstMillis = hour.toEpochMilli() - SLOTS_BEFORE * Epochs.SLOT_MILLIS;
    // A count that flickers in and out of a blank is no train, and no rush.
    LongToDoubleFunction clear = epoch -> Math.max(fewest, people.applyAsDouble(epoch));
    LongFunction<double[]> clearRows = rows(epochs, hour, clear);
    List<Days.Day> days = new ArrayList<>();
    for (Precedent precedent : precedents.all()) {
      double[] row = precedents.asOfToday(precedent, rows.apply(precedent.millisAgo()), clearRows);
      if (hasData(row)) {
        days.add(new Days.Day(precedent.ago(), row));
      }
    }
    int week = precedents.ofEvents() ? 1 : WEEK;
    // With few days, some hour of one of them is always alike, and says nothing.
    int window = precedents.ofEvents() ? 0 : Math.min(WINDOW, days.size());
    Analogues.Others others = Analogues.Others.of(0, new Days(days), week, window);
    return new Experience(
        firstMillis,
        others,
        Fit.of(others, fewest, 1, NEAR_HORIZONS),
        Suppliers.memoize(() -> Fit.of(others, fewest, NEAR_HORIZONS + 1, HORIZONS)),
        Timetable.Times.of(precedents, ago -> hasData(epochs, hour, people, ago))
            .read(
                epochs,
                ago -> new Ripple(epochs, hour, ago, rows.apply(ago), people, above),
                ago -> new Ripple(epochs, hour, ago, clearRows.apply(ago), clear, above)),
        fewest);
  }

  /**
   * For a forecast of one time, from just two epochs of each precedent: those that match now and
   * that time. That is all that a heat map can read, and too little to fit anything to.
   */
  public static Experience glimpse(
      Epochs epochs, long now, long then, Precedents precedents, LongToDoubleFunction byEpoch) {
    double ahead = (double) (then - now) / epochs.perSlot();
    List<Days.Day> days = new ArrayList<>();
    LongFunction<double[]> ends =
        ago ->
            LongStream.of(now, then)
                .map(epoch -> epochs.at(epochs.startMillis(epoch) - ago))
                .mapToDouble(byEpoch)
                .map(Math::sqrt)
                .toArray();
    for (Precedent precedent : precedents.all()) {
      double[] roots = precedents.asOfToday(precedent, ends.apply(precedent.millisAgo()), ends);
      double start = roots[0];
      double end = roots[1];
      if (!Double.isNaN(start + end)) {
        double[] row = new double[ROW_LENGTH];
        Arrays.setAll(row, slots -> Rows.between(start, end, slots / ahead));
        days.add(new Days.Day(precedent.ago(), row));
      }
    }
    return days.isEmpty()
        ? NONE
        : new Experience(
            epochs.startMillis(now),
            Analogues.Others.of(0, new Days(days), precedents.ofEvents() ? 1 : WEEK, 0),
            UNFITTED,
            () -> UNFITTED,
            Timetable.NONE,
            0);
  }

  /** Straight between the first epochs of the slots around a time. */
  static double rootAt(LongToDoubleFunction bySlot, long unixMillis) {
    long slot = Math.floorDiv(unixMillis, Epochs.SLOT_MILLIS);
    double share = (double) Math.floorMod(unixMillis, Epochs.SLOT_MILLIS) / Epochs.SLOT_MILLIS;
    double first = Math.sqrt(bySlot.applyAsDouble(slot));
    return share == 0
        ? first
        : Rows.between(first, Math.sqrt(bySlot.applyAsDouble(slot + 1)), share);
  }

  /** How many earlier days or events had data. */
  public int precedents() {
    return others.days().size();
  }

  boolean isOfEvents() {
    return others.week() == 1;
  }

  /**
   * From when every epoch of today is needed, to tell whether the trains that are due have been.
   */
  public OptionalLong watchedFrom(Epochs epochs, long newest) {
    return timetable.trains().stream()
        .filter(each -> each.isDue(newest, epochs.perSlot()))
        .mapToLong(each -> each.first() - epochs.perSlot())
        .min();
  }

  /** Whether so few on its earlier days may have stood for nobody. */
  boolean mayBeNobody(double people) {
    return people < BLANK * fewest;
  }

  Timetable timetable() {
    return timetable;
  }

  private Regression regression(int slots) {
    return slots <= NEAR_HORIZONS
        ? near.regressions().get(slots - 1)
        : far.get().regressions().get(slots - NEAR_HORIZONS - 1);
  }

  /** What it expects after a moment with this root, and these rises of it. */
  Expectation after(long unixMillis, double level, double in5, double in15, double in60) {
    double position = (double) (unixMillis - firstMillis) / Epochs.SLOT_MILLIS;
    Analogues analogues = new Analogues(others, new Moment(position, level, in5, in15, in60));
    double tolerance = Math.max(USUAL * near.usualMismatch(), CHANCE + SHARE * level);
    double reach = analogues.reach();
    double rise = analogues.riseLeftIfAhead(reach);
    return new Expectation(
        slots -> regression(slots).apply(analogues.outlook(slots)),
        reach,
        analogues.likeness(tolerance),
        analogues.likeness(tolerance + rise * Course.belief(rise, CROWD)));
  }
}
