package throng.proxy.sources;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.model.Parameters;
import throng.proxy.wire.CarrySteps;
import throng.proxy.wire.SenderCount;

/**
 * For how long a source's phones were out between two of their reports, over the last hour. An
 * absence shows only when it ends, since until then the phone may have switched off.
 *
 * @param carryMillis the carry that they were measured under
 * @param byStep the epochs that phones were out, by the {@linkplain CarrySteps carry} that they
 *     needed, fading over an hour
 */
public record Absences(long carryMillis, List<Minute> minutes, List<Double> byStep) {
  static final Absences NONE =
      new Absences(0, List.of(), Collections.nCopies(CarrySteps.COUNT, 0.0));

  private static final long MINUTE_MILLIS = 60_000;
  private static final int MINUTES = 60;

  /** Silences that fill so many steps come from no timer. */
  private static final int IRREGULAR_STEPS = 3;

  /** A step that has this share of the silences is not just some lost reports. */
  private static final double FILLED = 0.1;

  /**
   * Sums over the epochs of one minute: phones that were counted, that came back, and the epochs
   * that those were out.
   */
  public record Minute(long number, int epochs, long counted, long returned, long out) {}

  /** Without what is too old by the end of an epoch, or was measured under another carry. */
  Absences at(EpochFacts facts) {
    long carry = facts.rules().carryMillis();
    return new Absences(
        carry,
        minutes.stream()
            .filter(each -> carry == carryMillis && each.number > minute(facts) - MINUTES)
            .toList(),
        carry == carryMillis ? byStep : NONE.byStep);
  }

  Absences plus(EpochFacts facts, SenderCount count) {
    List<Minute> all = new ArrayList<>(minutes);
    boolean begun = !all.isEmpty() && all.get(all.size() - 1).number == minute(facts);
    Minute last = begun ? all.remove(all.size() - 1) : new Minute(minute(facts), 0, 0, 0, 0);
    all.add(
        new Minute(
            last.number,
            last.epochs + 1,
            last.counted + count.phones(),
            last.returned + count.returned(),
            last.out + count.absentEpochs()));
    double left = 1 - (double) facts.epochMillis() / (MINUTES * MINUTE_MILLIS);
    List<Double> steps =
        IntStream.range(0, CarrySteps.COUNT)
            .mapToObj(step -> left * byStep.get(step) + count.absentEpochs(step))
            .toList();
    return new Absences(carryMillis, all, steps);
  }

  /**
   * The least round carry under which next to no phone would have been out; 0 if none is longer.
   */
  long neededCarryMillis() {
    double all = byStep.stream().mapToDouble(each -> each).sum();
    double outShare =
        windows().mapToDouble(some -> some.out() / Math.max(1, some.phones())).max().orElseThrow();
    int step = CarrySteps.COUNT - 1;
    double beyond = byStep.get(step);
    while (step > 0 && beyond * outShare <= Subject.SLACK * all) {
      beyond += byStep.get(--step);
    }
    long needed = CarrySteps.millis(step);
    // No silence can yet be longer than the source is old, and irregular ones go on growing.
    boolean growing = 2 * needed >= minutes.size() * MINUTE_MILLIS && irregular();
    needed = growing ? Parameters.MAX_CARRY_MILLIS : needed;
    return needed > carryMillis ? needed : 0;
  }

  private boolean irregular() {
    double[] silences =
        IntStream.range(0, CarrySteps.COUNT)
            .filter(step -> CarrySteps.millis(step) > carryMillis)
            .mapToDouble(
                step -> byStep.get(step) / (double) (CarrySteps.millis(step) - carryMillis))
            .toArray();
    double least = FILLED * DoubleStream.of(silences).sum();
    return DoubleStream.of(silences).filter(each -> each > least).count() >= IRREGULAR_STEPS;
  }

  /** A short mean finds a sudden change, and a long one the phones that are seldom heard. */
  Stream<Absences> windows() {
    return Stream.of(2, 10, MINUTES)
        .map(
            last ->
                new Absences(
                    carryMillis,
                    minutes.subList(Math.max(0, minutes.size() - last), minutes.size()),
                    byStep));
  }

  /** The phones that were out in the mean epoch. */
  double out() {
    // No phone was out for longer than these minutes, however long it was away before them.
    return Math.min(
        (double) minutes.stream().mapToLong(Minute::returned).sum(),
        minutes.stream().mapToLong(Minute::out).sum() / epochs());
  }

  /** Those, and the ones that were counted. */
  double phones() {
    return out() + minutes.stream().mapToLong(Minute::counted).sum() / epochs();
  }

  private double epochs() {
    return Math.max(1, minutes.stream().mapToInt(Minute::epochs).sum());
  }

  private static long minute(EpochFacts facts) {
    return facts.endMillis() / MINUTE_MILLIS;
  }
}
