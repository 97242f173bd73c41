package throng.proxy.sources;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.proxy.sources.Declarations.Declared;

/**
 * A new source's first rows, until it is known how its rows usually come. If they were a whole
 * backlog, the source settles from the backlog's start.
 *
 * @param through the last epoch in which it settles otherwise
 * @param holeMillis the longest jump in the times of any part
 */
public record Opening(long through, long rows, long holeMillis) {
  /** A backlog has at least this share of the rows that now come in as long a time. */
  private static final double LEAST_DENSITY = 0.9;

  /**
   * Shortens the settling if it can. Gives what the next epoch needs, which is null once it has
   * decided.
   */
  static @Nullable Opening judge(
      Subject subject, Findings findings, List<Part> parts, @Nullable Rhythm rhythm) {
    EpochFacts facts = subject.facts();
    Opening last =
        subject.before().rhythm() == null && facts.keepsTrends()
            ? new Opening(facts.heldThrough(), 0, 0)
            : subject.before().marks().opening();
    if (last == null
        || rhythm == null
        || findings.held()
        || findings.settlingThrough() != last.through
        || last.through < facts.epoch()) {
      return null;
    }
    Opening now =
        new Opening(
            last.through,
            last.rows + subject.received() - subject.declared().lost(subject.count()),
            subject.declared().all().stream()
                .map(Declared::account)
                .mapToLong(Account::holeMillis)
                .reduce(last.holeMillis, Math::max));
    if (!rhythm.keepsUp(subject.limits().maxDelayMillis())) {
      return now;
    }
    List<Part.First> firsts =
        parts.stream().flatMap(part -> Stream.ofNullable(part.first())).toList();
    if (!firsts.isEmpty() && now.wasWhole(facts, firsts, rhythm, parts)) {
      long from = firsts.stream().mapToLong(Part.First::timeMillis).max().orElseThrow();
      findings.settleAtMostThrough(facts.parameters().epochs().at(from) + facts.carryEpochs() - 1);
    }
    return null;
  }

  private boolean wasWhole(
      EpochFacts facts, List<Part.First> firsts, Rhythm rhythm, List<Part> parts) {
    long oldest = firsts.stream().mapToLong(Part.First::timeMillis).min().orElseThrow();
    long began = firsts.stream().mapToLong(Part.First::arrivalMillis).min().orElseThrow();
    double backlog = (double) rows - rhythm.rowsIn(facts.endMillis() - began, facts.epochMillis());
    return began - oldest > facts.epochMillis()
        && backlog >= LEAST_DENSITY * rhythm.rowsIn(began - oldest, facts.epochMillis())
        && parts.stream()
            .flatMap(part -> Stream.ofNullable(part.rhythm()))
            .noneMatch(each -> each.unusualHole(holeMillis, facts.epochMillis()));
  }
}
