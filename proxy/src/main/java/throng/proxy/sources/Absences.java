package throng.proxy.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * For how long a source's phones were out between two of their reports, over the last hour. An
 * absence shows only when it ends, since until then the phone may have switched off.
 *
 * @param carryMillis the carry that they were measured under
 */
public record Absences(long carryMillis, List<Minute> minutes) {
  static final Absences NONE = new Absences(0, List.of());

  private static final long MINUTE_MILLIS = 60_000;
  private static final int MINUTES = 60;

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
            .toList());
  }

  Absences plus(EpochFacts facts, long counted, long returned, long out) {
    List<Minute> all = new ArrayList<>(minutes);
    boolean begun = !all.isEmpty() && all.get(all.size() - 1).number == minute(facts);
    Minute last = begun ? all.remove(all.size() - 1) : new Minute(minute(facts), 0, 0, 0, 0);
    all.add(
        new Minute(
            last.number,
            last.epochs + 1,
            last.counted + counted,
            last.returned + returned,
            last.out + out));
    return new Absences(carryMillis, all);
  }

  /** A short mean finds a sudden change, and a long one the phones that are seldom heard. */
  Stream<Absences> windows() {
    return Stream.of(2, 10, MINUTES)
        .map(
            last ->
                new Absences(
                    carryMillis,
                    minutes.subList(Math.max(0, minutes.size() - last), minutes.size())));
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
