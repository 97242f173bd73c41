package throng.proxy.coverage;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import throng.proxy.decisions.CoverageMemory.Source;

/**
 * Whether the phones that lost tables had are back. Nothing says which they were, so they are told
 * by their number, and a feed's next run by its certificate.
 */
record ForgottenPhones(List<SourceHealth> sources, int k) {
  /** Whether some sources lack phones that were forgotten, and no new source has as many. */
  boolean lackedBy(Predicate<SourceHealth> which, double slack) {
    return sources.stream()
        .map(SourceHealth::before)
        .filter(Source::forgotten)
        .mapToLong(Source::forgottenIn)
        .distinct()
        .anyMatch(loss -> lackedSince(loss, which, slack));
  }

  /**
   * Whether each run with a dead source's certificate that has ended has a next run of its own,
   * with nearly all its phones. The rest may then have switched off.
   */
  boolean hasNextRun(SourceHealth dead) {
    List<SourceHealth> runs =
        sources.stream().filter(each -> each.certificate() == dead.certificate()).toList();
    Predicate<SourceHealth> ended = each -> each.dead() || each.closed();
    List<Long> had =
        falling(
            runs.stream()
                .filter(each -> ended.test(each) && each.before().forgotten())
                .map(each -> each.before().phones()));
    List<Long> have =
        falling(
            runs.stream()
                .filter(each -> !ended.test(each))
                .filter(each -> each.before().first() >= dead.before().forgottenIn())
                .map(SourceHealth::phones));
    return !had.isEmpty()
        && dead.phones() <= (1 - SourceHealth.NEARLY_ALL) * dead.before().phones()
        && have.size() >= had.size()
        && Streams.zip(
                had.stream(), have.stream(), (was, is) -> is >= SourceHealth.NEARLY_ALL * was)
            .allMatch(enough -> enough);
  }

  /** A source is new to a loss of tables if it began later, even if a further loss has hit it. */
  private boolean lackedSince(long loss, Predicate<SourceHealth> which, double slack) {
    Set<Integer> awaited = certificates(loss, which);
    Set<Integer> closed = certificates(loss, which.negate().and(SourceHealth::closed));
    long had = 0;
    long lacking = 0;
    long ofNextRuns = 0;
    long ofOtherNewSources = 0;
    for (SourceHealth each : sources) {
      Source source = each.before();
      boolean isNew = !source.forgotten() || source.forgottenIn() > loss;
      boolean nextRun = isNew && awaited.contains(each.certificate());
      if (nextRun && !closed.contains(each.certificate())) {
        ofNextRuns += each.phones();
      } else if (isNew) {
        ofOtherNewSources += each.phones();
      }
      long fewer = Math.max(0, source.phones() - atLeastK(each.phones()));
      // A next run that has died in turn had the same phones, so they are not owed twice.
      if (source.forgottenIn() >= loss && !nextRun && which.test(each)) {
        had += source.phones();
        lacking += fewer;
      } else if (source.forgottenIn() == loss && each.closed()) {
        // A feed that is run again brings its own phones back, and nobody else's.
        ofOtherNewSources -= fewer;
      }
    }
    long back = atLeastK(ofNextRuns + Math.max(0, ofOtherNewSources));
    return lacking - back >= Math.max(k, slack * had);
  }

  private Set<Integer> certificates(long loss, Predicate<SourceHealth> which) {
    return sources.stream()
        .filter(each -> each.before().forgottenIn() == loss && which.test(each))
        .map(SourceHealth::certificate)
        .collect(toSet());
  }

  private List<Long> falling(Stream<Long> phones) {
    return phones.filter(each -> each >= k).sorted(Comparator.reverseOrder()).toList();
  }

  /** Storage sees whether coverage is known, so that must not depend on a smaller number. */
  private long atLeastK(long phones) {
    return phones < k ? 0 : phones;
  }
}
