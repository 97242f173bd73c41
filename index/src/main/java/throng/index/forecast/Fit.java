package throng.index.forecast;

import com.google.common.math.Quantiles;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is learned by forecasting moments of the latest days from the other days.
 *
 * @param regressions for a run of horizons
 * @param usualMismatch nine in ten of those moments had analogues at least as like them as this
 */
record Fit(List<Regression> regressions, double usualMismatch) {
  private static final int DAYS = 28;

  /** The moments are of the hour, and of so many slots before and after it. */
  private static final int MARGIN = 12;

  private static final int SLOTS = Experience.SLOTS_AN_HOUR + 2 * MARGIN;

  /** Neighbouring moments teach nearly the same, so it takes about so many, evenly spread. */
  private static final int MOMENTS = 200;

  /**
   * For the horizons from {@code nearest} to {@code furthest} slots.
   *
   * @param fewest a count under this may be a blank, which seems to hold stiller than people do
   */
  static Fit of(Analogues.Others all, double fewest, int nearest, int furthest) {
    List<List<Regression.Example>> examples =
        Stream.<List<Regression.Example>>generate(ArrayList::new)
            .limit(furthest - nearest + 1)
            .toList();
    DoubleArrayList mismatches = new DoubleArrayList();
    Days days = all.days();
    int[] usable = usable(days, fewest);
    int taken = Math.min(MOMENTS, usable.length);
    Analogues.Others others = all;
    for (int i = 0; i < taken; i++) {
      int moment = usable[i * usable.length / taken];
      int day = moment / Experience.ROW_LENGTH;
      int slot = moment % Experience.ROW_LENGTH;
      others = others.ago() == days.ago(day) ? others : all.than(days.ago(day));
      Analogues analogues = new Analogues(others, Moment.of(days, day, slot));
      if (Double.isNaN(analogues.mismatch())) {
        continue;
      }
      mismatches.add(analogues.mismatch());
      for (int ahead = nearest; ahead <= furthest; ahead++) {
        Analogues.Outlook outlook = analogues.outlook(ahead);
        double change = (double) days.root(slot + ahead, day) - days.root(slot, day);
        if (!Double.isNaN(change + outlook.spread())) {
          examples.get(ahead - nearest).add(new Regression.Example(outlook, change));
        }
      }
    }
    return new Fit(
        examples.stream()
            .map(some -> Regression.fit(some, (double) usable.length / taken))
            .toList(),
        mismatches.isEmpty()
            ? 0
            : Quantiles.percentiles().index(90).computeInPlace(mismatches.toDoubleArray()));
  }

  /** The moments that are not blank, each as its place in the rows laid end to end. */
  private static int[] usable(Days days, double fewest) {
    int[] moments = new int[DAYS * SLOTS];
    int found = 0;
    int first = Experience.SLOTS_BEFORE - MARGIN;
    for (int day = 0; day < Math.min(DAYS, days.size()); day++) {
      for (int slot = first; slot < first + SLOTS; slot++) {
        if (Rows.square(days.root(slot, day)) >= fewest) {
          moments[found++] = day * Experience.ROW_LENGTH + slot;
        }
      }
    }
    return Arrays.copyOf(moments, found);
  }
}
