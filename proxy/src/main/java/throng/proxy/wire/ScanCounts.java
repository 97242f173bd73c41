package throng.proxy.wire;

import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What a scan found, besides the cells. Phones that are in no tile are under {@link
 * TileCounts#NO_TILE}.
 *
 * @param runs by feed, the rows that were scanned, marks included
 * @param senders each that has a count other than 0
 * @param grounds one for each group of the scan's {@link Doubts}
 * @param ranOut where the phones were that ran out in this epoch, of senders in no doubt
 * @param marked where the {@linkplain SenderCount#marked marked} phones were
 * @param outByPlot the marked and the unvouched missing phones that were still, by {@linkplain
 *     PlotCounts#byPlot plot}. No tile is left out, since a scan has only exact counts to choose
 *     by.
 * @param nameless where the last carry's rows were that name no phone
 * @param lapsed where the {@linkplain SenderCount#lapsed lapsed} phones were, but for those of
 *     {@linkplain Doubts#isRetired retired} senders
 * @param unplaced roughly where the counted phones are that have no position
 * @param withoutVelocity where those are that have a position but no velocity
 * @param carriedUnshed while shedding eases, where the counted phones are that have no new report
 *     and were not shed in the last carry
 * @param carriedBack the same, for those that were
 * @param hidden the marked phones on excluded ground, which are in no other count
 * @param placedNameless how many nameless rows this epoch has that are in some tile
 * @param forgot a table had to evict phones that were expected back, or had lived for less than a
 *     carry
 */
public record ScanCounts(
    Map<Long, Run> runs,
    List<SenderCount> senders,
    List<Ground> grounds,
    TileCounts ranOut,
    TileCounts marked,
    TileCounts outByPlot,
    TileCounts nameless,
    TileCounts lapsed,
    TileCounts unplaced,
    TileCounts withoutVelocity,
    TileCounts carriedUnshed,
    TileCounts carriedBack,
    long hidden,
    long placedNameless,
    boolean forgot) {
  public static final ScanCounts NONE = sum(List.of());

  /** One run's rows, and the time of about the newest, in Unix milliseconds. */
  public record Run(long rows, long newestMillis) {
    public Run plus(Run other) {
      return new Run(rows + other.rows, Math.max(newestMillis, other.newestMillis));
    }
  }

  /**
   * Where the phones of one group of doubted senders are.
   *
   * @param standing the counted phones of those that are {@linkplain Doubts.Doubt#quiet quiet}
   * @param missing the {@linkplain SenderCount#missing missing} phones of all
   */
  public record Ground(int group, TileCounts standing, TileCounts missing) {
    /** Adds up those of each group, in order of the groups. */
    public static List<Ground> byGroup(List<Ground> some) {
      return new TreeMap<>(Multimaps.asMap(Multimaps.index(some, Ground::group)))
          .entrySet().stream()
              .map(
                  each ->
                      new Ground(
                          each.getKey(),
                          tiles(each.getValue(), Ground::standing),
                          tiles(each.getValue(), Ground::missing)))
              .toList();
    }
  }

  /** Its work grows with the map, so it is not for a node's loop. */
  public static ScanCounts sum(List<ScanCounts> some) {
    Map<Long, Run> runs = new HashMap<>();
    some.forEach(each -> each.runs.forEach((feed, run) -> runs.merge(feed, run, Run::plus)));
    return new ScanCounts(
        runs,
        by(some, ScanCounts::senders, SenderCount::sender).entrySet().stream()
            .map(each -> SenderCount.sum(each.getKey(), each.getValue()))
            .toList(),
        Ground.byGroup(some.stream().flatMap(each -> each.grounds.stream()).toList()),
        tiles(some, ScanCounts::ranOut),
        tiles(some, ScanCounts::marked),
        tiles(some, ScanCounts::outByPlot),
        tiles(some, ScanCounts::nameless),
        tiles(some, ScanCounts::lapsed),
        tiles(some, ScanCounts::unplaced),
        tiles(some, ScanCounts::withoutVelocity),
        tiles(some, ScanCounts::carriedUnshed),
        tiles(some, ScanCounts::carriedBack),
        some.stream().mapToLong(ScanCounts::hidden).sum(),
        some.stream().mapToLong(ScanCounts::placedNameless).sum(),
        some.stream().anyMatch(ScanCounts::forgot));
  }

  private static <T> Map<Integer, List<T>> by(
      List<ScanCounts> some, Function<ScanCounts, List<T>> part, Function<T, Integer> key) {
    return Multimaps.asMap(
        Multimaps.index(
            some.stream().flatMap(each -> part.apply(each).stream()).iterator(), key::apply));
  }

  private static <T> TileCounts tiles(List<T> some, Function<T, TileCounts> part) {
    return TileCounts.sum(some.stream().map(part).toList());
  }
}
