package throng.proxy.sources;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import throng.client.wire.Account.Span;
import throng.proxy.wire.Doubts;

/**
 * How the rows of a sender or a source usually come, and for what time they vouch. One feed
 * streams, and another polls all its phones every 20 s, so no one length of pause means a loss in
 * both.
 *
 * @param newestMillis the newest of the rows' own times
 * @param doubtMillis rows were lost, so it vouches for nobody until its newest is later than this
 * @param suspectMillis the same for a brief loss, but only if many phones then run out at once
 * @param lostMillis the rows that were lost in about the last carry, as time of its whole flow
 * @param briefMillis those of them that have led to no doubt yet
 * @param samples of the last epochs that had newer rows, oldest first
 */
@JsonInclude(NON_DEFAULT)
public record Rhythm(
    long newestMillis,
    long doubtMillis,
    long suspectMillis,
    long lostMillis,
    long briefMillis,
    @JsonInclude List<Sample> samples) {
  /** Chance leaves a pause in which so many rows were due once in 500 million times. */
  private static final int TELLING_ROWS = 20;

  static final int SAMPLES = 5;

  /** A dropped batch doubles the usual pause. */
  private static final double STRETCH = 1.5;

  private static final long JITTER_MILLIS = 600;

  /**
   * One epoch's rows.
   *
   * @param millis by how much they moved the newest time on
   * @param pauseMillis its longest jump
   */
  public record Sample(long rows, long millis, long pauseMillis) {}

  /** Before the first of some rows. */
  static Rhythm startingAt(long millis) {
    return new Rhythm(millis - 1, 0, 0, 0, 0, List.of());
  }

  /** A phone of its that ran out by this time has switched off. */
  long throughMillis() {
    return newestMillis > doubtMillis ? newestMillis : Doubts.NEVER;
  }

  /** Whether the median can tell a stream from batches yet. */
  boolean known() {
    return samples.size() > SAMPLES / 2;
  }

  /** Whether so many rows were due in a length of time that chance can't explain their absence. */
  boolean tells(long millis) {
    return samples.isEmpty() || rowsIn(millis) >= TELLING_ROWS;
  }

  /** The rows that usually come in a length of time. */
  double rowsIn(long millis) {
    double rows = samples.stream().mapToDouble(Sample::rows).sum();
    return rows * (double) millis / Math.max(1, samples.stream().mapToDouble(Sample::millis).sum());
  }

  long longestUsualPause() {
    return (long) (STRETCH * (double) usualPause()) + JITTER_MILLIS;
  }

  /**
   * After one more epoch's rows.
   *
   * @param longestMillis no longer pause is ever usual
   * @param judged whether its pauses say anything
   */
  Rhythm after(
      EpochFacts facts, List<Span> stretches, long rows, long longestMillis, boolean judged) {
    List<Span> pauses = pausesIn(stretches);
    long newest = stretches.stream().mapToLong(Span::last).reduce(newestMillis, Math::max);
    long brief = (long) facts.faded((double) briefMillis);
    long lost = newestMillis > doubtMillis ? brief : (long) facts.faded((double) lostMillis);
    if (newest == newestMillis) {
      return new Rhythm(newest, doubtMillis, suspectMillis, lost, brief, samples);
    }
    long longest = pauses.stream().mapToLong(Rhythm::length).max().orElse(0);
    // An outage says nothing of how fast rows come.
    long millis = newest - newestMillis - (longest > longestMillis && known() ? longest : 0);
    List<Sample> kept =
        Stream.concat(
                samples.stream().skip(samples.size() < SAMPLES ? 0 : 1),
                Stream.of(new Sample(rows, millis, longest)))
            .toList();
    Rhythm next = new Rhythm(newest, doubtMillis, suspectMillis, lost, brief, kept);
    Rhythm usual = samples.isEmpty() ? next : this;
    long limit = Math.min(longestMillis, longestUsualPause());
    // One batch does not tell when the next is due.
    boolean oneBatch =
        samples.size() == 1 && samples.get(0).millis < JITTER_MILLIS && longest <= longestMillis;
    for (Span pause : pauses) {
      if (judged && !oneBatch && length(pause) > limit && usual.tells(length(pause))) {
        next = next.losing(facts, length(pause) - (known() ? usualPause() : 0), pause.last());
      }
    }
    return next;
  }

  /** After the loss of all rows of some length of time, or as many others, up to a moment. */
  Rhythm losing(EpochFacts facts, long millis, long untilMillis) {
    long more = Math.min(millis, facts.carryMillis());
    long lost = lostMillis + more;
    // A chance pause must not renew the doubt of an earlier hole, which would then never end.
    long brief = briefMillis + more;
    // However short the carry, the epoch itself lacks those rows.
    long through = Math.max(untilMillis + facts.carryMillis(), facts.endMillis());
    return facts.harmless(brief)
        ? new Rhythm(
            newestMillis, doubtMillis, Math.max(suspectMillis, through), lost, brief, samples)
        : new Rhythm(newestMillis, Math.max(doubtMillis, through), suspectMillis, lost, 0, samples);
  }

  /** After many phones have run out at once. */
  Rhythm confirmed() {
    return new Rhythm(
        newestMillis, Math.max(doubtMillis, suspectMillis), 0, lostMillis, briefMillis, samples);
  }

  /** For so long after its newest row, no other is due. */
  long surePause() {
    return Math.max(0, usualPause() - JITTER_MILLIS);
  }

  long longestPause() {
    return samples.stream().mapToLong(Sample::pauseMillis).max().orElse(0);
  }

  /** The longest pause of its last rows. */
  long lastPause() {
    return samples.isEmpty() ? 0 : samples.get(samples.size() - 1).pauseMillis;
  }

  private List<Span> pausesIn(List<Span> stretches) {
    Stream.Builder<Span> pauses = Stream.builder();
    long until = newestMillis;
    for (Span each : stretches.stream().sorted(Comparator.comparingLong(Span::first)).toList()) {
      if (each.first() > until) {
        pauses.add(new Span(until, each.first()));
      }
      until = Math.max(until, each.last());
    }
    return pauses.build().toList();
  }

  long usualPause() {
    return samples.stream()
        .mapToLong(Sample::pauseMillis)
        .sorted()
        .skip(samples.size() / 2)
        .findFirst()
        .orElse(0);
  }

  private static long length(Span span) {
    return span.last() - span.first();
  }
}
