package throng.proxy.sources;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.sources.Rhythm.Sample;
import throng.proxy.wire.SourceCount;

/**
 * The rows that came for a part or a source since the last decision, over all its runs.
 *
 * @param first the first of them
 * @param rhythm with these rows as its last sample
 */
record Arrivals(Part.First first, Rhythm rhythm) {
  /**
   * Puts some accounts together; nothing if none had a row.
   *
   * @param onePart they are of one part. Among several, a gap within one account is no gap of all.
   */
  static Optional<Arrivals> of(
      List<Declared> entries,
      @Nullable Rhythm before,
      boolean onePart,
      SourceCount count,
      EpochFacts facts) {
    List<Stretch> arrivals = stretches(entries, Account::arrivals, Account::silenceMillis, onePart);
    if (arrivals.isEmpty()) {
      return Optional.empty();
    }
    List<Stretch> times = stretches(entries, Account::times, Account::holeMillis, onePart);
    long firstArrival = arrivals.get(0).span.first();
    long firstTime = times.isEmpty() ? firstArrival : times.get(0).span.first();
    Rhythm start = before == null ? new Rhythm(firstArrival, firstTime, List.of()) : before;
    Reach arrived = reach(start.arrivalMillis(), arrivals);
    Reach made = reach(start.newestMillis(), times);
    Sample sample =
        new Sample(
            Declared.sum(entries, Account::received),
            made.gapMillis,
            arrived.gapMillis,
            Math.max(0, arrived.untilMillis - made.untilMillis));
    long newest = Math.max(made.untilMillis, undeclaredNewest(entries, count, facts));
    return Optional.of(
        new Arrivals(
            new Part.First(firstArrival, firstTime),
            start.with(arrived.untilMillis, newest, sample)));
  }

  /** A span of time, and the longest gap that ended within it. */
  private record Stretch(long epoch, Span span, long gapMillis, long silenceMillis) {
    /** The gap that is left of this one's beside another, which may have ended before it. */
    long gapBeside(Stretch other) {
      long silent = Math.min(gapMillis, silenceMillis);
      return Math.max(other.gapMillis, span.last() - other.span.last() >= silent ? silent : 0);
    }
  }

  /** How far some stretches reach, and the longest gap on the way. */
  private record Reach(long untilMillis, long gapMillis) {}

  private static List<Stretch> stretches(
      List<Declared> entries,
      Function<Account, @Nullable Span> span,
      ToLongFunction<Account> gap,
      boolean withGaps) {
    return entries.stream()
        .map(Declared::account)
        .flatMap(
            account ->
                Stream.ofNullable(span.apply(account))
                    .map(
                        found ->
                            new Stretch(
                                account.epoch(),
                                found,
                                withGaps ? gap.applyAsLong(account) : 0,
                                account.silenceMillis())))
        .sorted(Comparator.comparingLong(each -> each.span.first()))
        .toList();
  }

  private static Reach reach(long fromMillis, List<Stretch> stretches) {
    long until = fromMillis;
    long longest = 0;
    for (Stretch each : stretches) {
      // An earlier epoch or another run may have covered this one's gap.
      long within = Math.min(sharedGap(each, stretches), each.span.last() - until);
      longest = Math.max(longest, Math.max(within, each.span.first() - until));
      until = Math.max(until, each.span.last());
    }
    return new Reach(until, longest);
  }

  /** While two runs hold a part, as in a deploy, only a gap that both have is the part's. */
  private static long sharedGap(Stretch one, List<Stretch> all) {
    return one.gapMillis == 0
        ? 0
        : all.stream()
            .filter(each -> each.epoch == one.epoch)
            .filter(
                each ->
                    each.span.first() <= one.span.last() && one.span.first() <= each.span.last())
            .mapToLong(one::gapBeside)
            .min()
            .orElseThrow();
  }

  /** A run's word on the epoch's end may be slower than its rows, which then speak for it. */
  private static long undeclaredNewest(
      List<Declared> entries, SourceCount count, EpochFacts facts) {
    return entries.stream()
        .filter(each -> !each.run().passed(facts.epoch()))
        .flatMap(each -> Stream.ofNullable(count.runs().get(each.run().feed())))
        .mapToLong(run -> Math.min(run.newestMillis(), facts.endMillis()))
        .max()
        .orElse(Long.MIN_VALUE);
  }
}
