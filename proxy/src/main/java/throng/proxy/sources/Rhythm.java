package throng.proxy.sources;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * When the rows of a part or a source last came, and how they usually do. One feed streams, and
 * another polls all its phones every 20 s, so no one length of hole means a loss in both.
 *
 * @param arrivalMillis when the last row came
 * @param newestMillis the newest of the rows' own times
 * @param samples of the last epochs that had rows, oldest first
 */
public record Rhythm(long arrivalMillis, long newestMillis, List<Sample> samples) {
  /** Chance leaves a gap in which so many rows were due once in 500 million times. */
  static final int TELLING_ROWS = 20;

  private static final int SAMPLES = 5;

  /** A dropped batch doubles the usual gap. */
  private static final double STRETCH = 1.5;

  private static final long JITTER_MILLIS = 600;

  /**
   * One epoch's rows.
   *
   * @param holeMillis the longest jump of their newest time
   * @param silenceMillis the longest wait for one
   * @param lagMillis how far the newest time was behind the last arrival
   */
  public record Sample(long rows, long holeMillis, long silenceMillis, long lagMillis) {}

  Rhythm with(long arrival, long newest, Sample sample) {
    List<Sample> kept =
        Stream.concat(samples.stream().skip(samples.size() < SAMPLES ? 0 : 1), Stream.of(sample))
            .toList();
    return new Rhythm(Math.max(arrivalMillis, arrival), Math.max(newestMillis, newest), kept);
  }

  Sample last() {
    return samples.get(samples.size() - 1);
  }

  /** Whether the medians can tell a stream from batches yet. */
  boolean known() {
    return samples.size() > SAMPLES / 2;
  }

  /** Whether rows come as a stream or by a timer, but for one hiccup. Chance is not so even. */
  boolean regular() {
    long alike =
        samples.stream()
            .filter(each -> Math.abs(each.silenceMillis - usualWaitMillis()) <= JITTER_MILLIS)
            .count();
    return alike > SAMPLES / 2 && alike >= samples.size() - 1;
  }

  /** Whether it has all its samples, and none is of rows that were further behind. */
  boolean keepsUp(long lagMillis) {
    return samples.size() == SAMPLES
        && samples.stream().allMatch(each -> each.lagMillis <= lagMillis);
  }

  long longestWaitMillis() {
    return samples.stream().mapToLong(Sample::silenceMillis).max().orElse(0);
  }

  /** Those of all its samples. */
  long rows() {
    return samples.stream().mapToLong(Sample::rows).sum();
  }

  long usualWaitMillis() {
    return usual(Sample::silenceMillis);
  }

  /** The most rows that the same phones should bring in an epoch. Batches make some fuller. */
  long mostRows() {
    return last().rows
        + IntStream.range(1, samples.size())
            .mapToLong(at -> samples.get(at).rows - samples.get(at - 1).rows)
            .reduce(0, Math::max);
  }

  /** The rows that usually come in a length of time. */
  double rowsIn(long millis, long epochMillis) {
    return (double) usual(Sample::rows)
        * millis
        / Math.max(epochMillis, usual(Sample::silenceMillis));
  }

  /** Whether so many rows were due in a length of time that chance can't explain their absence. */
  boolean tells(long millis, long epochMillis) {
    return rowsIn(millis, epochMillis) >= TELLING_ROWS;
  }

  boolean unusualHole(long holeMillis, long epochMillis) {
    return holeMillis > limit(Sample::holeMillis) && tells(holeMillis, epochMillis);
  }

  /** Rows that come out of order can leave a hole in their newest times, but never a long one. */
  boolean clearlyBroken(long holeMillis, long silenceMillis) {
    return silenceMillis > limit(Sample::silenceMillis)
        || excess(holeMillis) > STRETCH * usual(Sample::holeMillis);
  }

  /** By how much a hole is longer than a usual one can be. */
  double excess(long holeMillis) {
    return Math.max(0, holeMillis - limit(Sample::holeMillis));
  }

  /** For how long before a moment reports have failed to come, if that is unusual; else 0. */
  long overdue(long nowMillis, long epochMillis) {
    // A lag that has grown stays unusual until the phones that it makes run out are back.
    long lag = samples.stream().mapToLong(Sample::lagMillis).min().orElse(0);
    long behind = nowMillis - newestMillis - lag;
    return behind > limit(Sample::silenceMillis) && tells(behind, epochMillis) ? behind : 0;
  }

  private double limit(ToLongFunction<Sample> gap) {
    return STRETCH * usual(gap) + JITTER_MILLIS;
  }

  private long usual(ToLongFunction<Sample> number) {
    return samples.stream()
        .mapToLong(number)
        .sorted()
        .skip(samples.size() / 2)
        .findFirst()
        .orElse(0);
  }
}
