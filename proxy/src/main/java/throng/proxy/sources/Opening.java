package throng.proxy.sources;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.wire.SourceNews.PartId;

/**
 * A new source's first rows, until it is known how its rows usually come. If they were a whole
 * backlog, the source settles from the backlog's start.
 *
 * @param through the last epoch in which it settles otherwise
 * @param holeMillis the longest jump in the times of any part
 */
public record Opening(long through, List<Received> received, long holeMillis) {
  /** All rows of a part so far. */
  public record Received(PartId part, long rows) {}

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
            ? new Opening(facts.heldThrough(), List.of(), 0)
            : subject.before().marks().opening();
    if (last == null
        || rhythm == null
        || findings.held()
        || subject.declared().lost(subject.count()) > 0
        || findings.settlingThrough() != last.through
        || last.through < facts.epoch()) {
      return null;
    }
    Opening now =
        new Opening(
            last.through,
            parts.stream()
                .map(Part::id)
                .map(
                    id ->
                        new Received(
                            id,
                            last.rowsOf(id)
                                + Declared.sum(subject.declared().of(id), Account::received)))
                .toList(),
            subject.declared().all().stream()
                .map(Declared::account)
                .mapToLong(Account::holeMillis)
                .reduce(last.holeMillis, Math::max));
    if (!rhythm.keepsUp(subject.limits().maxDelayMillis())) {
      return now;
    }
    List<Part> heard = parts.stream().filter(part -> part.first() != null).toList();
    if (!heard.isEmpty() && heard.stream().allMatch(part -> now.wasWhole(part, facts))) {
      long from =
          heard.stream()
              .mapToLong(part -> requireNonNull(part.first()).timeMillis())
              .max()
              .orElseThrow();
      findings.settleAtMostThrough(facts.parameters().epochs().at(from) + facts.carryEpochs() - 1);
    }
    return null;
  }

  private long rowsOf(PartId part) {
    return received.stream().filter(each -> each.part.equals(part)).mapToLong(Received::rows).sum();
  }

  private boolean wasWhole(Part part, EpochFacts facts) {
    Part.First first = requireNonNull(part.first());
    Rhythm rhythm = requireNonNull(part.rhythm());
    long epoch = facts.epochMillis();
    long covered = first.arrivalMillis() - first.timeMillis();
    double backlog =
        (double) rowsOf(part.id())
            - rhythm.rowsIn(facts.endMillis() - first.arrivalMillis(), epoch);
    return covered > epoch
        && backlog >= LEAST_DENSITY * rhythm.rowsIn(covered, epoch)
        && !rhythm.unusualHole(holeMillis, epoch);
  }
}
