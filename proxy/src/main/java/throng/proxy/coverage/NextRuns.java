package throng.proxy.coverage;

import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import throng.proxy.decisions.CoverageMemory;
import throng.proxy.decisions.CoverageMemory.Source;
import throng.proxy.sealing.EpochDraft;

/**
 * Tells whether a source that refuses nearly all its reports keeps phones out. It names none, so it
 * may as well be a stale mirror or a stray request. It matters only if it may be the next run of a
 * feed that has closed, and whose phones have not come back.
 */
final class NextRuns {
  /** Fewer phones than one for so many refused reports have only drifted away. */
  private static final int ROWS_PER_PHONE = 20;

  /** A request with fewer reports than one for so many phones is not all that they send. */
  private static final int PHONES_PER_ROW = 10;

  private NextRuns() {}

  /**
   * If a source may be keeping a few phones or more out, how many it and the sources that began
   * with it or later should have. That is kept as its peak, which outlasts the recent decisions.
   */
  static OptionalLong phonesDue(
      SourceHealth source, List<SourceHealth> all, EpochDraft draft, double few) {
    long rows = source.unheardRows();
    if (rows < few) {
      return OptionalLong.empty();
    }
    long ofClosed = leftWithClosedFeeds(all, draft);
    boolean request = !source.saysWhatItSent() && rows * PHONES_PER_ROW < ofClosed;
    long have = phones(openSince(source.before().first(), all, draft));
    long earlier = source.before().followsClosedFeed() ? source.before().peak() : 0;
    long due = Math.max(have + (request ? 0 : ofClosed), earlier);
    return due - have >= Math.max(few, (double) rows / ROWS_PER_PHONE)
        ? OptionalLong.of(due)
        : OptionalLong.empty();
  }

  /** The most phones that closed feeds had in a recent epoch, less those of newer sources. */
  private static long leftWithClosedFeeds(List<SourceHealth> all, EpochDraft draft) {
    List<CoverageMemory> recent =
        draft.before().recent().stream().flatMap(each -> Stream.ofNullable(each.memory())).toList();
    Set<Integer> closed = new HashSet<>();
    all.stream().filter(SourceHealth::closed).forEach(each -> closed.add(each.before().id()));
    recent.stream()
        .flatMap(each -> each.sources().stream())
        .filter(Source::closed)
        .forEach(each -> closed.add(each.id()));
    return recent.stream()
        .filter(then -> then.sources().stream().anyMatch(each -> closed.contains(each.id())))
        .mapToLong(then -> leftSince(then, closed, all, draft))
        .reduce(0, Math::max);
  }

  /** Older sources are left out, since a large one's drift would hide a small town. */
  private static long leftSince(
      CoverageMemory then, Set<Integer> closed, List<SourceHealth> all, EpochDraft draft) {
    List<Source> earlier =
        then.sources().stream()
            // Such a record has the phones of an earlier epoch, which others may have by now.
            .filter(each -> !each.forgotten())
            .filter(each -> closed.contains(each.id()) || began(each, then.released(), draft))
            .toList();
    List<SourceHealth> runs = openSince(then.released(), all, draft);
    long had = earlier.stream().mapToLong(Source::phones).sum();
    long have =
        phones(runs)
            + all.stream()
                .filter(SourceHealth::closed)
                .mapToLong(SourceHealth::countedPhones)
                .sum();
    int k = draft.rules().k();
    boolean eachRunsAgain =
        runs.stream().filter(each -> each.phones() >= k && each.unheardRows() == 0).count()
            >= earlier.stream().filter(each -> each.phones() >= k).count();
    return eachRunsAgain && have >= SourceHealth.NEARLY_ALL * had ? 0 : had - have;
  }

  private static List<SourceHealth> openSince(
      long epoch, List<SourceHealth> all, EpochDraft draft) {
    return all.stream()
        .filter(each -> !each.closed() && began(each.before(), epoch, draft))
        .toList();
  }

  /** Whether it began after an epoch, or so shortly before that it may still have been filling. */
  private static boolean began(Source source, long epoch, EpochDraft draft) {
    return source.first() > epoch - SourceHealth.owedAtFirst(draft);
  }

  private static long phones(List<SourceHealth> sources) {
    return sources.stream().mapToLong(SourceHealth::phones).sum();
  }
}
