package throng.proxy.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What a scan found of one sender. A phone is of the sender that brought its newest report.
 *
 * @param phones those that the epoch counts
 * @param neverShed those of them that no epoch of the last carry shed
 * @param lately those of the never shed that were heard in the last {@link #LATELY_MILLIS}
 * @param unplaced those of the counted that have no position
 * @param excluded the never shed on excluded ground, which are in no other count here
 * @param missing the never shed that ran out, in this epoch or earlier, with nobody to vouch for
 *     that
 * @param ranOut those that the table before counted, and that have run out with no mark
 * @param marked those that don't stand, and had a mark in the last carry. They are not missing.
 * @param nowhere those of the marked that are in no tile
 * @param lapsed those that are out, and expected back since they came back from a silence before
 * @param reporting the counted ones that have a new report
 * @param newcomers those of the reporting that were not standing, missing or marked
 * @param gained those of the reporting that stood or were missing under another sender
 * @param departed its standing or missing phones that other senders gained
 * @param seldom under a long carry, the reporting whose last report was over a third of it old
 * @param returned the newcomers that the table remembered, partly by a sample
 * @param lateEpochs by how many epochs the reports were late, of those that only that kept out
 * @param absentByStep for how many epochs the returned were out in all, by the {@linkplain
 *     CarrySteps carry} that would have kept them in. Steps beyond its length have none.
 */
@SuppressWarnings("ArrayRecordComponent")
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record SenderCount(
    int sender,
    long phones,
    long neverShed,
    long lately,
    long unplaced,
    long excluded,
    long missing,
    long ranOut,
    long marked,
    long nowhere,
    long lapsed,
    long reporting,
    long newcomers,
    long gained,
    long departed,
    long seldom,
    long returned,
    long lateEpochs,
    @JsonInclude long[] absentByStep) {
  /** Under a long carry, a loss shows first among the phones that were heard so recently. */
  public static final long LATELY_MILLIS = 120_000;

  /** A phone runs out over three stretches: a loss of reports, and its silences on either side. */
  public static final int SELDOM_PARTS = 3;

  public long absentEpochs() {
    return LongStream.of(absentByStep).sum();
  }

  public long absentEpochs(int step) {
    return step < absentByStep.length ? absentByStep[step] : 0;
  }

  public static SenderCount sum(int sender, List<SenderCount> some) {
    SenderCount sum =
        new SenderCount(sender, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, new long[0]);
    for (SenderCount each : some) {
      sum = sum.plus(each);
    }
    return sum;
  }

  private SenderCount plus(SenderCount other) {
    long[] absent = new long[Math.max(absentByStep.length, other.absentByStep.length)];
    Arrays.setAll(absent, step -> absentEpochs(step) + other.absentEpochs(step));
    return new SenderCount(
        sender,
        phones + other.phones,
        neverShed + other.neverShed,
        lately + other.lately,
        unplaced + other.unplaced,
        excluded + other.excluded,
        missing + other.missing,
        ranOut + other.ranOut,
        marked + other.marked,
        nowhere + other.nowhere,
        lapsed + other.lapsed,
        reporting + other.reporting,
        newcomers + other.newcomers,
        gained + other.gained,
        departed + other.departed,
        seldom + other.seldom,
        returned + other.returned,
        lateEpochs + other.lateEpochs,
        absent);
  }
}
