package throng.proxy.wire;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What a scan found of one source. A phone is of the source that brought its newest report.
 *
 * @param runs by feed, the rows that were scanned
 * @param phones those that the epoch counts
 * @param neverShed those of them that no epoch of the last carry shed
 * @param excluded the same of its phones on excluded ground, which are in no other count here
 * @param reporting the counted ones that have a new report
 * @param newcomers those of the reporting that had no standing report
 * @param seldom under a long carry, those whose standing report was over a third of it old
 * @param lateEpochs the earlier epochs that newcomers would have counted in, had they been on time
 * @param ranOut the phones that the table before counted, and whose reports no longer stand
 * @param gone those that have run out in the last hour and not come back, partly by a sample
 * @param moved those that it has passed to other sources, less those that it has taken from them
 * @param returned the phones that have come back after running out, partly by a sample
 * @param absentByStep for how many epochs those were out in all, by the {@linkplain CarrySteps
 *     carry} that would have kept them in
 * @param census where the counted phones are, at least roughly, if the sealer asked for that
 * @param absent where phones were that have run out, just now or while the source had a fault
 * @param carriedUnshed while shedding eases, where the counted phones are that have no new report
 *     and were not shed in the last carry
 * @param carriedBack the same, for those that were
 * @param lapsed where phones were that have run out and are expected back, since they came back
 *     from such a silence before
 * @param fixless where phones last were that are out since their rows have no fix
 * @param unplaced roughly where the counted phones are that have no position
 * @param withoutVelocity where those are that have a position but no velocity
 */
@SuppressWarnings("ArrayRecordComponent")
public record SourceCount(
    int source,
    Map<Long, Run> runs,
    long phones,
    long neverShed,
    long excluded,
    long reporting,
    long newcomers,
    long seldom,
    long lateEpochs,
    long ranOut,
    long gone,
    long moved,
    long returned,
    long[] absentByStep,
    PlotCounts census,
    PlotCounts absent,
    PlotCounts carriedUnshed,
    PlotCounts carriedBack,
    TileCounts lapsed,
    TileCounts fixless,
    TileCounts unplaced,
    TileCounts withoutVelocity) {

  /** A phone runs out over three stretches: a loss of reports, and its silences on either side. */
  public static final int SELDOM_PARTS = 3;

  /** One run's rows, and the time of about the newest, in Unix milliseconds. */
  public record Run(long rows, long newestMillis) {
    public Run plus(Run other) {
      return new Run(rows + other.rows, Math.max(newestMillis, other.newestMillis));
    }
  }

  public long absentEpochs() {
    return LongStream.of(absentByStep).sum();
  }

  public static SourceCount sum(int source, List<SourceCount> some) {
    Map<Long, Run> runs = new HashMap<>();
    some.forEach(each -> each.runs.forEach((feed, run) -> runs.merge(feed, run, Run::plus)));
    return new SourceCount(
        source,
        runs,
        sum(some, SourceCount::phones),
        sum(some, SourceCount::neverShed),
        sum(some, SourceCount::excluded),
        sum(some, SourceCount::reporting),
        sum(some, SourceCount::newcomers),
        sum(some, SourceCount::seldom),
        sum(some, SourceCount::lateEpochs),
        sum(some, SourceCount::ranOut),
        sum(some, SourceCount::gone),
        sum(some, SourceCount::moved),
        sum(some, SourceCount::returned),
        IntStream.range(0, CarrySteps.COUNT)
            .mapToLong(step -> sum(some, each -> each.absentByStep[step]))
            .toArray(),
        PlotCounts.sum(some.stream().map(SourceCount::census).toList()),
        PlotCounts.sum(some.stream().map(SourceCount::absent).toList()),
        PlotCounts.sum(some.stream().map(SourceCount::carriedUnshed).toList()),
        PlotCounts.sum(some.stream().map(SourceCount::carriedBack).toList()),
        TileCounts.sum(some.stream().map(SourceCount::lapsed).toList()),
        TileCounts.sum(some.stream().map(SourceCount::fixless).toList()),
        TileCounts.sum(some.stream().map(SourceCount::unplaced).toList()),
        TileCounts.sum(some.stream().map(SourceCount::withoutVelocity).toList()));
  }

  private static long sum(List<SourceCount> some, ToLongFunction<SourceCount> number) {
    return some.stream().mapToLong(number).sum();
  }
}
