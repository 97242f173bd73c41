package throng.rivals.accuracy;

import static java.util.stream.Collectors.averagingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static throng.rivals.accuracy.MarkdownTable.percent;

import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Function;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;
import throng.index.places.PlaceErrors;
import throng.rivals.accuracy.PlaceErrorSamples.Sample;

/**
 * Compares ways to allow for GPS error at a named place's outline: the shipped {@link PlaceErrors},
 * with and without the stated edge, and a {@link QuantileTable}. For arguments, see {@link
 * Cohort#parse}.
 */
public final class PlaceErrorStudy {
  private static final double SELDOM = 0.7;

  private final MarkdownTable table =
      new MarkdownTable(
          "Ranges at scattered squares, with no holdback",
          "Range",
          "Question",
          "Places",
          "Range holds",
          "Places where it holds under 70%",
          "Width");
  private final List<Sample> samples;

  PlaceErrorStudy(List<Sample> samples) {
    this.samples = samples;
    add("By the stated edge", each -> fitted(each, OptionalDouble.of(each.atEdge())));
    add("With none stated", each -> fitted(each, OptionalDouble.empty()));
    // Each half of the places is judged by the other half's table.
    Map<Boolean, List<Sample>> halves =
        samples.stream().collect(partitioningBy(PlaceErrorStudy::isOdd));
    for (double tail : List.of(0.05, 0.01)) {
      QuantileTable ofOdd = new QuantileTable(halves.getOrDefault(true, List.of()), tail);
      QuantileTable ofEven = new QuantileTable(halves.getOrDefault(false, List.of()), tail);
      add(
          "Table, tails of " + percent(100 * tail),
          each -> (isOdd(each) ? ofEven : ofOdd).estimate(each));
    }
  }

  public static void main(String[] arguments) {
    System.out.println(
        new PlaceErrorStudy(
            Cohort.parse(arguments, PlaceStudy.FIRST_SEED, "1000000/1").stream()
                .flatMap(Cohort::populations)
                .flatMap(population -> PlaceErrorSamples.of(population).stream())
                .toList()));
  }

  @Override
  public String toString() {
    return table.toString();
  }

  private void add(String name, Function<Sample, Approximation> estimator) {
    for (String kind : samples.stream().map(Sample::kind).distinct().toList()) {
      List<Sample> some = samples.stream().filter(each -> each.kind().equals(kind)).toList();
      Collection<Double> held =
          some.stream()
              .collect(
                  groupingBy(
                      Sample::place,
                      averagingInt(each -> holds(estimator.apply(each), each) ? 1 : 0)))
              .values();
      List<Double> widths = some.stream().map(each -> width(estimator.apply(each), each)).toList();
      table.add(
          name,
          kind,
          held.size(),
          percent(100 * Stats.meanOf(held)),
          held.stream().filter(share -> share < SELDOM).count(),
          percent(100 * Quantiles.median().compute(widths)));
    }
  }

  private static boolean holds(Approximation range, Sample sample) {
    return range.low() <= sample.truth() && sample.truth() <= range.high();
  }

  private static double width(Approximation range, Sample sample) {
    return (range.below() + range.above()) / Math.max(1, sample.truth());
  }

  private static boolean isOdd(Sample sample) {
    return sample.place().hashCode() % 2 != 0;
  }

  private static Approximation fitted(Sample sample, OptionalDouble atEdge) {
    double side = sample.breadth();
    PlaceErrors errors =
        new PlaceErrors(new Figure(4 * side, side * side), sample.minStay() ? 1 : 0);
    Approximation counted = Approximation.normal(sample.counted(), 0);
    return sample.epochs() == 1
        ? PlaceErrors.present(
            counted,
            atEdge.stream().map(share -> share * sample.counted()).findAny(),
            errors.narrowness(),
            1)
        : errors.visitors(
            counted, sample.passing(), atEdge, (double) sample.epochs() / PlaceRecording.HOUR, 1);
  }
}
