package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.checker.promise.SmallRun.NEXT_TILE;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.DUPLICATE;
import static throng.client.Verdict.INACCURATE;
import static throng.client.Verdict.LATE;
import static throng.client.Verdict.SPARSE;
import static throng.client.Verdict.UNAVAILABLE;
import static throng.client.Verdict.UNKNOWN;
import static throng.model.Motions.STILL;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Reading;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.TimeInterval;
import throng.client.Verdict;
import throng.model.Completeness;
import throng.model.HoldbackSpec;

/** Small epochs whose reports do, or do not, fit what is stored. */
class ReportCheckTest {
  private static final int WALKING_EAST = 3;
  private static final int DRIVING_EAST = 27;
  private static final int TILE = 4;

  private SmallRun run;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, 0, 5);
  }

  @Test
  void leftoversMayGoToAParentTheMixedTileOrTheRest() {
    run.send(35, 0, 0, COUNTED);
    run.send(27, 1, 0, COUNTED);
    run.send(33, 5, 1.4, COUNTED);
    run.send(10, 9, 24, COUNTED);
    run.send(19, NEXT_TILE, 0, SPARSE);
    run.store(0, 0, STILL, 20);
    run.store(0, 1, STILL, 20);
    run.store(1, 0, STILL, 20);
    run.store(1, 5, WALKING_EAST, 20);
    run.store(TILE, 0, STILL, 20);

    assertThat(broken(0, 24)).isEmpty();
  }

  /** Their reports are 30 s old in epoch 3, and 40 s in epoch 4. */
  @ParameterizedTest
  @CsvSource({"3, 0, true", "4, 0, false", "4, 1, true"})
  void anOldPositionIsInNoFinestRegion(long epoch, int level, boolean right, @TempDir Path folder)
      throws IOException {
    run = new SmallRun(folder, run.parameters.withCarry(60_000), 5);
    run.send(20, 0, 0, COUNTED);
    run.store(0, 0, STILL, 20);
    assertThat(broken(0, 0)).isEmpty();
    run.store(level, 0, STILL, 20);

    assertThat(broken(epoch, 0).isEmpty()).isEqualTo(right);
  }

  /** They stop 12 columns on, where their own fixes are only in the same tile. */
  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void aRegionOfOldPositionsNeedsWitnesses(int level, boolean right, @TempDir Path folder)
      throws IOException {
    run = new SmallRun(folder, run.parameters.withCarry(60_000), 5);
    run.send(60, 0, 40, UNKNOWN);
    run.store(level, 12, STILL, 20);

    assertThat(broken(4, 40).isEmpty()).isEqualTo(right);
  }

  @Test
  void anUnknownReportMayBeStoredOrNot() {
    run.send(18, 0, 0, COUNTED);
    run.send(5, 0, 0, UNKNOWN);

    assertThat(broken(0, 20)).isEmpty();
  }

  @Test
  void aCountedReportInNoObjectIsLost() {
    run.send(21, 0, 0, COUNTED);

    assertThat(broken(0, 20)).containsExactly(Promise.P1);
  }

  @Test
  void aCrowdMayNotHideInTheRest() {
    run.send(60, 0, 0, COUNTED);

    assertThat(broken(0, 60)).containsExactly(Promise.P1);
  }

  @Test
  void aRefusedReportInAnObjectIsCountedWrongly() {
    run.send(20, 0, 0, COUNTED);
    run.send(1, 0, 0, UNAVAILABLE);

    assertThat(broken(0, 21)).containsExactly(Promise.P3);
  }

  @Test
  void aWrongTotalNamesThePhonesWithTheRarestFateFirst() throws IOException {
    run.send(20, 0, 0, COUNTED);
    run.send(1, 0, 0, UNAVAILABLE);
    broken(0, 21);

    assertThat(Files.readAllLines(run.reports.file("0-suspects.txt")))
        .startsWith(
            "1 phones: KEPT_OUT, last a fix of epoch +0 by feed, UNAVAILABLE in +0",
            "  phone 20: a fix of 5000 by feed, sent at 5000: UNAVAILABLE in 0 at 11000",
            "20 phones: SURE, last a fix of epoch +0 by feed, COUNTED in +0");
  }

  /** A feed that had stalled did this (feed-57). */
  @Test
  void aReportThatIsCountedAnEpochEarlyMakesTheTotalTooLarge() {
    run.send(20, 0, 0, COUNTED);
    run.send(20, run.at(11_000, 0, 0), COUNTED, 0);
    run.publish(0, 21, Completeness.COMPLETE);
    Findings findings = new Findings();

    new ReportCheck(run.parameters, findings).check(run.reports, run.phones(findings), run.stored);

    assertThat(findings.examples())
        .anyMatch(each -> each.contains("stores 21 phones, and had 20 to 20"))
        .anyMatch(each -> each.contains("phone 20 has a wrong verdict"));
  }

  @Test
  void aRegionIsUndersizedIfItsUsersAreElsewhereOrMoveOtherwise() {
    run.send(18, 0, 1.4, COUNTED);
    run.send(1, 2, 1.4, COUNTED);
    run.send(1, 0, 0, COUNTED);
    run.store(1, 0, WALKING_EAST, 20);

    assertThat(broken(0, 0)).contains(Promise.P5);
  }

  @Test
  void theTotalIncludesTheSparse() {
    run.send(20, 0, 0, COUNTED);
    run.send(19, NEXT_TILE, 0, SPARSE);

    assertThat(broken(0, 39)).isEmpty();
    assertThat(broken(0, 20)).containsExactly(Promise.P5);
  }

  @Test
  void aTileUnderKIsNotCounted() {
    run.send(20, 0, 0, COUNTED);
    run.send(19, NEXT_TILE, 0, COUNTED);

    assertThat(broken(0, 39)).containsExactly(Promise.P7);
  }

  @Test
  void aSparseReportMustHaveWaited() {
    run.send(19, 0, 0, SPARSE);
    assertThat(broken(0, 0)).isEmpty();

    run.sheet(0).answer(0, SPARSE, 0, 9_999);
    assertThat(broken(0, 0)).containsExactly(Promise.P7);
  }

  @ParameterizedTest
  @EnumSource(names = {"DUPLICATE", "INACCURATE", "LATE", "OUTSIDE"})
  void aLoneGoodReportGetsNoOtherRefusal(Verdict verdict) {
    run.send(1, 0, 0, verdict);

    assertThat(broken(0, 0)).containsExactly(Promise.P3);
  }

  @Test
  void aReportOlderThanTheCarryIsLate() {
    run.send(0, run.at(1_000, 0, 0), LATE, 3);

    assertThat(broken(3, 0)).isEmpty();
  }

  @Test
  void anOlderReportDoesNotWin() {
    run.send(0, run.at(15_000, 0, 0), SPARSE, 1);
    run.send(0, run.at(5_000, 0, 0), DUPLICATE, 2);
    assertThat(broken(1, 0)).isEmpty();

    run.publish(2, 0, Completeness.COMPLETE);
    run.send(0, run.at(5_000, 0, 0), SPARSE, 2);
    assertThat(broken(1, 0)).containsExactly(Promise.P3);
  }

  @Test
  void phonesAreCarriedAlongTheirVelocityUntilTheCarryEnds() {
    run.send(20, 0, 24, COUNTED);
    run.send(20, NEXT_TILE, 0, COUNTED);
    assertThat(broken(0, 40)).contains(Promise.P1);
    store(0, 0);
    store(3, 4);
    assertThat(broken(4, 0)).isEmpty();

    assertThat(broken(4, 20)).containsExactly(Promise.P3);
    store(3, 0);
    assertThat(broken(4, 0)).contains(Promise.P5);
  }

  private void store(long epoch, int driversColumn) {
    run.store(2, driversColumn, DRIVING_EAST, 20);
    run.publish(epoch, 20, Completeness.COMPLETE);
  }

  @Test
  void onlyAFaultBeyondTheBudgetLosesTheCarry() {
    run.send(20, 0, 0, COUNTED);
    run.publish(0, 20, Completeness.COMPLETE);
    assertThat(broken(2, 0)).containsExactly(Promise.P1);

    run.times.addBeyondBudget(new TimeInterval(12_000, 13_000));
    assertThat(broken(2, 0)).isEmpty();
  }

  @Test
  void aPoorFixMayBeMissingOnlyIfAParcelMissedItsEpoch() {
    run.send(20, 0, 0, COUNTED);
    run.send(20, new Reading(5_000, 10, 45, 0, 0, true), INACCURATE, 0);
    run.sheet(0).answer(20, INACCURATE, 0, 60_000);
    assertThat(broken(0, 20)).containsExactly(Promise.P5);

    run.send(21, run.at(5_000, 0, 0), UNAVAILABLE, 0);
    assertThat(broken(0, 20)).isEmpty();
    assertThat(broken(0, 21)).isEmpty();
    assertThat(broken(0, 19)).isNotEmpty();
  }

  /** Epoch 3 is the last that can carry these reports. */
  @Test
  void aPoorFixMayBeMissingIfAParcelOfItsFeedCameLate() throws IOException {
    run.send(20, 0, 0, COUNTED);
    run.publish(0, 20, Completeness.COMPLETE);
    run.send(20, new Reading(5_000, 10, 45, 0, 0, true), INACCURATE, 3);
    assertThat(broken(3, 20)).containsExactly(Promise.P5);

    ReportSheet other = run.reports.newSheet(new FeedSpec("other", 22, 1, true), 0);
    other.send(22, run.at(5_000, 0, 0), 35_000);
    other.answer(22, LATE, 3, 41_000);
    assertThat(broken(3, 20)).as("beside another feed's").containsExactly(Promise.P5);

    run.send(21, run.at(5_000, 0, 0), LATE, 3);
    assertThat(broken(3, 20)).as("without the poor fix").isEmpty();
    assertThat(broken(3, 21)).isEmpty();
    assertThat(broken(3, 19)).isNotEmpty();
  }

  @Test
  void aPoorFixPutsItsPhoneInTheTotalOnly() {
    run.send(20, 0, 0, COUNTED);
    run.send(20, new Reading(5_000, 10, 45, 0, 0, true), INACCURATE, 0);

    assertThat(broken(0, 21)).isEmpty();
    assertThat(broken(0, 20)).containsExactly(Promise.P5);
  }

  @ParameterizedTest
  @CsvSource({"80, 15, false", "0, 0, true", "80, 0, true"})
  void theHoldbackIsThereAndVaries(int mean, int sd, boolean wrong) {
    HoldbackCheck check = new HoldbackCheck(20);
    Random random = new Random(1);
    for (int pool = 0; pool < 100; pool++) {
      int users = 200 + pool;
      int held = (int) Math.round(mean + sd * random.nextGaussian());
      check.observe(pool, HoldbackSpec.STILL, users, users, (users - held) / 20 * 20);
    }
    Findings findings = new Findings();
    check.finish(findings);

    assertThat(findings.broken().containsKey(Promise.P5)).isEqualTo(wrong);
  }

  private Set<Promise> broken(long epoch, int rest) {
    run.publish(epoch, rest, Completeness.COMPLETE);
    Findings findings = new Findings();
    new ReportCheck(run.parameters, findings).check(run.reports, run.phones(findings), run.stored);
    return findings.broken().keySet();
  }
}
