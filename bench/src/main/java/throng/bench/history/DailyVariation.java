package throng.bench.history;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.DayOfWeek;
import java.time.LocalDate;

/** How much busier than on the simulated day a tile or a place is on each day of a history. */
record DailyVariation(long seed) {
  private static final double CITYWIDE = 0.03;
  private static final double LOCAL = 0.10;
  private static final double WEEKEND = 0.25;

  /** Each subject has a weekend habit of its own. The day is counted from 1970. */
  double factor(long subject, long day) {
    boolean weekend = LocalDate.ofEpochDay(day).getDayOfWeek().compareTo(DayOfWeek.FRIDAY) > 0;
    return (1 + CITYWIDE * signed(Long.MIN_VALUE, day))
        * (1 + LOCAL * signed(subject, day))
        * (weekend ? 1 + WEEKEND * signed(subject, Long.MIN_VALUE) : 1);
  }

  /** Uniform from -1 to 1, and always the same for the same arguments. */
  double signed(long subject, long occasion) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(seed ^ ~subject) + occasion) * 0x1p-63;
  }
}
