package throng.rivals.privacy;

import com.google.common.collect.Range;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.city.City;
import throng.city.Scenario;
import throng.cloak.Tally;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Rest;

/** What a scheme costs at the evening peak: how far its counts are from the uncloaked reports. */
final class Sharpness {
  /** The cloak's state comes from the hour before: every 5 minutes, then steadily. */
  private static final int[] EPOCHS =
      IntStream.concat(IntStream.range(-12, 0).map(i -> 30 * i), IntStream.rangeClosed(-5, 0))
          .toArray();

  /** All the squares of whole cells that have a size, and hold so many people. */
  record Squares(int cellsAcross, Range<Integer> people, String label) {}

  static final List<Squares> SQUARES =
      List.of(
          new Squares(3, Range.atLeast(500), "300 m squares of 500+ people"),
          new Squares(10, Range.atLeast(500), "1 km squares of 500+ people"),
          new Squares(10, Range.closed(100, 499), "1 km squares of 100 to 499 people"));

  final Phones phones;
  private final Grid grid;
  private final List<Tally> tallies;
  private final double[][] truth;
  private long movers;

  Sharpness(long seed, int cityPhones) {
    phones = new Phones(City.HALVERN.bounds(), Scenario.RUSH, seed, cityPhones);
    grid = phones.grid;
    int[] all = IntStream.range(0, cityPhones).toArray();
    tallies =
        Arrays.stream(EPOCHS)
            .parallel()
            .mapToObj(at -> phones.tally(phones.keys(all, at)))
            .toList();
    truth = new double[grid.columns()][grid.rows()];
    tallies
        .get(tallies.size() - 1)
        .forEach(
            (key, users) -> {
              spread(truth, grid.box(phones.region(key, 0)), users);
              movers += key % (1 << Motions.BITS) == Motions.STILL ? 0 : users;
            });
  }

  /** The release for 17:00. */
  Release release(Scheme scheme) {
    @Nullable Release last = null;
    for (Tally tally : tallies.subList(0, tallies.size() - 1)) {
      last = scheme.release(List.of(tally), last);
    }
    return scheme.release(List.of(tallies.get(tallies.size() - 1)), last);
  }

  /** The median and 95th percentile of the error, in percent, over all squares of a kind. */
  double[] errors(Release release, Squares squares) {
    int cellsAcross = squares.cellsAcross;
    double[][] counts = new double[grid.columns()][grid.rows()];
    CloakedObjects objects = release.objects();
    for (int i = 0; i < objects.size(); i++) {
      spread(counts, grid.box(objects.region(i)), objects.weight(i));
    }
    Rest rest = release.rest();
    if (rest != null) {
      spread(counts, rest.box(), rest.weight());
    }
    List<Double> errors = new ArrayList<>();
    for (int column = 0; column + cellsAcross <= grid.columns(); column++) {
      for (int row = 0; row + cellsAcross <= grid.rows(); row++) {
        double people = sum(truth, column, row, cellsAcross);
        if (squares.people.contains((int) people)) {
          errors.add(100 * Math.abs(sum(counts, column, row, cellsAcross) / people - 1));
        }
      }
    }
    return new double[] {
      Quantiles.median().compute(errors), Quantiles.percentiles().index(95).compute(errors)
    };
  }

  /** The percentage of moving phones whose object has their vector. */
  double vectorsKept(Release release) {
    CloakedObjects objects = release.objects();
    return 100.0
        * IntStream.range(0, objects.size())
            .filter(i -> objects.motion(i) != Motions.STILL)
            .map(objects::weight)
            .sum()
        / movers;
  }

  private void spread(double[][] cells, Box box, double people) {
    int west = box.west() / grid.cellWidth(0);
    int east = Math.min(grid.columns(), box.east() / grid.cellWidth(0));
    int south = box.south() / grid.cellHeight();
    int north = Math.min(grid.rows(), box.north() / grid.cellHeight());
    for (int column = west; column < east; column++) {
      for (int row = south; row < north; row++) {
        cells[column][row] += people / (east - west) / (north - south);
      }
    }
  }

  private static double sum(double[][] cells, int west, int south, int across) {
    double sum = 0;
    for (int column = west; column < west + across; column++) {
      for (int row = south; row < south + across; row++) {
        sum += cells[column][row];
      }
    }
    return sum;
  }
}
