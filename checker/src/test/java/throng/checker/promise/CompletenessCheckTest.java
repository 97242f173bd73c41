package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.UNAVAILABLE;
import static throng.model.Completeness.COMPLETE;
import static throng.model.Completeness.WHOLE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.evidence.Reading;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.TimeInterval;
import throng.checker.promise.CompletenessCheck.Area;
import throng.checker.promise.CompletenessCheck.Ground;
import throng.checker.scan.ScanArea;
import throng.client.Verdict;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.Source;

/** One source, whose 10,000 phones each report once an epoch. The carry is three epochs. */
class CompletenessCheckTest {
  private static final int PHONES = 10_000;
  private static final int NEXT_DISTRICT = -16 * SmallRun.NEXT_TILE;
  private static final Completeness UNKNOWN = Completeness.everywhere(State.UNKNOWN);
  private static final Source FEED = Source.named("feed", null);

  private int epochs = 16;
  private SmallRun run;
  private Ground ground = Ground.CLEAN;
  private List<Source> catalog = List.of();
  private boolean usedBefore;
  private IntPredicate abroad = phone -> false;

  private enum Fate {
    COUNTED,
    OFF,
    LOST_UPSTREAM,
    HANDED_OVER_LATE,
    UNAVAILABLE,
    INVALID,
    POOR,
    NO_FIX,
    THREE_SECONDS_OLD
  }

  private interface Story {
    Fate of(int phone, long millis);
  }

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, 1, epochs);
  }

  @Test
  void aNewSourceIsCompleteAfterExactlyACarry() {
    send((phone, millis) -> Fate.COUNTED);

    assertThat(findings(Map.of())).isEmpty();
    assertThat(findings(Map.of(2L, COMPLETE)))
        .singleElement()
        .asString()
        .contains("feed: settling");
    assertThat(findings(Map.of(3L, UNKNOWN))).singleElement().asString().contains("needlessly");
  }

  @Test
  void neitherPhonesThatSwitchOffNorAFaultWithinTheBudgetExcuseAFalse() {
    send((phone, millis) -> phone % 10 == 0 && millis > 50_000 ? Fate.OFF : Fate.COUNTED);
    run.times.all().add(TimeInterval.ALWAYS);

    assertThat(findings(Map.of())).isEmpty();
    assertThat(findings(Map.of(8L, UNKNOWN))).singleElement().asString().contains("needlessly");
  }

  @Test
  void aPauseInWhichNobodyRunsOutExcusesNoFalse() {
    loseUpstream(51_000, 56_000);

    assertThat(findings(Map.of(6L, UNKNOWN))).singleElement().asString().contains("needlessly");
  }

  @Test
  void aHoleIsFalseWhileItIsShortAndTrueACarryLater() {
    loseUpstream(50_000, 95_000);
    Map<Long, Completeness> right =
        Map.of(7L, lost(0.5), 8L, lost(1), 9L, lost(0.5), 10L, lost(0), 11L, lost(0));

    assertThat(findings(right)).isEmpty();
    assertThat(findings(epoch -> epoch == 9 ? COMPLETE : right.get(epoch)))
        .singleElement()
        .asString()
        .contains("a short count passes");
    assertThat(findings(epoch -> epoch == 12 ? lost(0) : right.get(epoch)))
        .singleElement()
        .asString()
        .contains("needlessly");
  }

  @Test
  void noFaultExcusesAShortCountThatIsNotFalse() {
    loseToAFault(3);

    assertThat(findings(epoch -> epoch > 7 ? lost(0.03) : null)).isEmpty();
    for (State state : List.of(State.COMPLETE, State.UNDECLARED)) {
      assertThat(findings(epoch -> epoch > 7 ? Completeness.everywhere(state) : null))
          .singleElement()
          .asString()
          .contains("a short count passes");
    }
  }

  @Test
  void anEvenLossNeedsANumberThatIsNearlyRight() {
    loseToAFault(20);

    assertThat(findings(epoch -> epoch > 7 ? lost(0.21) : epoch == 7 ? lost(0.1) : null)).isEmpty();
    for (Completeness wrong : List.of(lost(0.17), lost(0.23), UNKNOWN)) {
      assertThat(findings(epoch -> epoch > 7 ? wrong : epoch == 7 ? lost(0.1) : null))
          .singleElement()
          .asString()
          .startsWith("P3: coverage is");
    }
  }

  /** The town loses 5%. One phone in 50 is in another district, which loses nobody. */
  @Test
  void anAreaThatJustCrossesTheEdgeOfALossMayNeverBeOffByOverATwentieth() {
    abroad = phone -> phone % 50 == 49;
    loseToAFault(5);

    assertThat(findings(epoch -> epoch > 7 ? lost(0.08) : epoch == 7 ? lost(0.025) : null))
        .isEmpty();
    assertThat(findings(epoch -> epoch == 9 ? lost(0.11) : epoch > 6 ? lost(0.04) : null))
        .singleElement()
        .asString()
        .startsWith("P3: coverage is off");
  }

  /** A fifth of the phones' reports of epochs 5 to 8 are handed over too late to count. */
  @Test
  void aCoverageMayAllowForPhonesThatWereHandedOverLate() {
    send(
        (phone, millis) ->
            phone % 5 == 0 && millis / 10_000 >= 5 && millis / 10_000 <= 8
                ? Fate.HANDED_OVER_LATE
                : Fate.COUNTED);

    assertThat(findings(Map.of(7L, lost(0.1), 8L, lost(0.2))))
        .noneMatch(finding -> finding.contains("coverage is off"));
    assertThat(findings(Map.of(7L, lost(0.1), 8L, lost(0.23))))
        .anyMatch(finding -> finding.contains("coverage is off, in epochs [8 "));
  }

  @Test
  void aFaultBeyondTheBudgetExcusesACarryAndTwoEpochs() {
    send((phone, millis) -> Fate.COUNTED);
    run.times.addBeyondBudget(new TimeInterval(51_000, 52_000));

    assertThat(findings(Map.of(10L, UNKNOWN))).isEmpty();
    assertThat(findings(Map.of(11L, UNKNOWN))).singleElement().asString().contains("needlessly");
  }

  @Test
  void sheddingIsNoExcuseByItselfAndHoldsForACarry() {
    send((phone, millis) -> Fate.COUNTED);
    Completeness shed =
        new Completeness(WHOLE - 1, WHOLE, lost(0).whole(), List.of(), List.of(), List.of());

    assertThat(findings(Map.of(5L, shed, 6L, lost(0))))
        .singleElement()
        .asString()
        .contains("[7 (phones were shed)]");
    assertThat(findings(Map.of(5L, shed, 6L, lost(0), 7L, lost(0), 8L, lost(0))))
        .singleElement()
        .asString()
        .contains("needlessly");
  }

  @Test
  void aSourceThatDeclaresNothingIsNeverComplete() {
    send((phone, millis) -> Fate.COUNTED);
    ground = Ground.UNDECLARED;

    assertThat(findings(epoch -> epoch < 3 ? null : Completeness.everywhere(State.UNDECLARED)))
        .isEmpty();
    assertThat(findings(Map.of())).singleElement().asString().contains("declares nothing");
  }

  @Test
  void aSourceThatTheClusterHadBeforeExcusesNoFalseAndNeedNotSettle() {
    send((phone, millis) -> Fate.COUNTED);
    catalog = List.of(FEED);
    usedBefore = true;

    assertThat(findings(Map.of())).isEmpty();
    assertThat(findings(epoch -> COMPLETE)).isEmpty();
    assertThat(findings(Map.of(3L, UNKNOWN))).singleElement().asString().contains("needlessly");
  }

  @Test
  void oneThatTheRunDoesNotFeedExcusesAFalseOnlyWhereItMayServe() {
    send((phone, millis) -> Fate.COUNTED);
    Source idle = Source.named("idle", null);

    catalog = List.of(idle);
    assertThat(findings(epoch -> UNKNOWN)).isEmpty();
    assertThat(findings(epoch -> COMPLETE)).singleElement().asString().contains("settling");

    catalog = List.of(idle.withArea("POLYGON ((30 40, 31 40, 31 41, 30 40))"));
    assertThat(findings(epoch -> UNKNOWN)).singleElement().asString().contains("needlessly");
  }

  @Test
  void refusedRowsExcuseAFalseForACarry() {
    sendATwentieth(Fate.INVALID);

    assertExcusedJustIn(5, 10);
  }

  @Test
  void rowsAreDelayedByTheSourcesOwnLimit() {
    sendATwentieth(Fate.THREE_SECONDS_OLD);
    assertThat(findings(Map.of())).isEmpty();

    catalog = List.of(FEED.withMaxDelay(2_000));
    assertExcusedJustIn(5, 8);
  }

  @Test
  void aSourceIsFalseOnceItIsSilentForItsMaxDelay() {
    loseUpstream(51_000, 65_000);
    catalog = List.of(FEED.withMaxDelay(2_000));

    assertThat(findings(Map.of())).singleElement().asString().contains("[5 (feed: max-delay)]");
  }

  @Test
  void aSourceIsFalseWhileItHasTooFewPhones() {
    // The last 600 phones come in epochs 7 to 9.
    send(
        (phone, millis) ->
            phone >= 9_400 + 200 * Math.max(0, millis / 10_000 - 6) ? Fate.OFF : Fate.COUNTED);
    catalog = List.of(FEED.withMinPhones(9_900));

    assertExcusedJustIn(3, 10);
    assertThat(findings(Map.of())).singleElement().asString().contains("7 (feed: min-phones)");
  }

  @Test
  void aCarryThatIsTooShortShowsOnceItsPhonesAreBack() {
    send(
        (phone, millis) ->
            phone % 4 == 0 && millis >= 10_000 && millis < 110_000 ? Fate.OFF : Fate.COUNTED);

    assertThat(findings(epoch -> epoch >= 11 ? UNKNOWN : null)).isEmpty();
    assertThat(findings(epoch -> epoch >= 11 && epoch != 13 ? UNKNOWN : null))
        .singleElement()
        .asString()
        .contains("[13 (feed: carry-too-short)]");
    assertThat(findings(epoch -> epoch >= 10 ? UNKNOWN : null))
        .singleElement()
        .asString()
        .contains("needlessly");
  }

  @Test
  void manyNewPhonesAreFalseAsTheyCome() {
    send((phone, millis) -> phone % 10 == 0 && millis < 80_000 ? Fate.OFF : Fate.COUNTED);

    assertExcusedJustIn(8, 8);
    assertThat(findings(Map.of())).singleElement().asString().contains("[8 (feed: not-standing)]");
  }

  @Test
  void phonesWithNoPositionLeaveTheServiceAreaIncomplete() {
    send((phone, millis) -> phone % 20 == 0 ? Fate.POOR : Fate.COUNTED);
    ground = Ground.CLEAN_WHOLE;

    assertThat(findings(Map.of())).anyMatch(each -> each.contains("9 (phones have no position)"));
  }

  @Test
  void lostRowsCountOnceTheirPhonesRunOut() {
    loseToAFault(20);

    assertThat(findings(Map.of()))
        .anyMatch(each -> each.contains("[7 (0.1000 out), 8 (0.2000 out)"));
  }

  @Test
  void soDoRowsWithNoFix() {
    send((phone, millis) -> phone % 10 == 0 && millis >= 50_000 ? Fate.NO_FIX : Fate.COUNTED);

    assertThat(findings(epoch -> epoch > 7 ? lost(0.1) : epoch == 7 ? lost(0.05) : null)).isEmpty();
    assertThat(findings(Map.of()))
        .anyMatch(each -> each.contains("[7 (0.0500 out), 8 (0.1000 out)"));
    assertThat(findings(epoch -> epoch >= 6 ? lost(0.1) : null))
        .anyMatch(each -> each.contains("needlessly"));
  }

  @Test
  void aFewPhonesWithNoFixExcuseNoFalseInALargeArea() {
    send((phone, millis) -> phone % 150 == 0 && millis >= 50_000 ? Fate.NO_FIX : Fate.COUNTED);

    assertThat(findings(Map.of(10L, UNKNOWN))).singleElement().asString().contains("needlessly");
  }

  /** They are out in epochs 5 and 6, and again in 10 and 11. */
  @Test
  void phonesThatRunOutAgainSoonAfterReturningHaveLapsed() {
    send(
        (phone, millis) ->
            phone % 4 == 0
                    && phone < 4000
                    && millis >= 30_000
                    && millis < 120_000
                    && millis / 10_000 != 7
                ? Fate.OFF
                : Fate.COUNTED);

    assertThat(findings(Map.of(7L, UNKNOWN, 10L, UNKNOWN, 11L, UNKNOWN, 12L, UNKNOWN))).isEmpty();
    assertThat(findings(Map.of(7L, UNKNOWN, 12L, UNKNOWN)))
        .singleElement()
        .asString()
        .contains("[10 (phones have lapsed), 11 (phones have lapsed)]");
    assertThat(findings(Map.of(5L, UNKNOWN))).anyMatch(each -> each.contains("needlessly"));
  }

  /** They are out in epochs 5 and 6, and from 38 on. */
  @Test
  void thoseThatSwitchOffLongAfterReturningHaveNot(@TempDir Path folder) throws IOException {
    epochs = 40;
    run = new SmallRun(folder, 1, epochs);
    send(
        (phone, millis) ->
            phone % 4 == 0
                    && phone < 4000
                    && ((millis >= 30_000 && millis < 70_000) || millis >= 360_000)
                ? Fate.OFF
                : Fate.COUNTED);

    assertThat(findings(Map.of(7L, UNKNOWN, 39L, UNKNOWN)))
        .singleElement()
        .asString()
        .contains("needlessly", "[39 (false)]");
  }

  /** A {@code false} is right in those epochs, and needless in the next. */
  private void assertExcusedJustIn(long from, long to) {
    LongFunction<Completeness> right = epoch -> epoch >= from && epoch <= to ? UNKNOWN : null;
    assertThat(findings(right)).isEmpty();
    assertThat(findings(epoch -> epoch == to + 1 ? UNKNOWN : right.apply(epoch)))
        .singleElement()
        .asString()
        .contains("needlessly");
  }

  /** In epochs 5 to 8. Each has other phones, so none runs out. */
  private void sendATwentieth(Fate fate) {
    send(
        (phone, millis) ->
            millis >= 50_000 && millis < 90_000 && phone >= 5_000 && phone % 10 == millis / 10_000
                ? fate
                : Fate.COUNTED);
  }

  private void loseUpstream(long from, long to) {
    send((phone, millis) -> millis >= from && millis < to ? Fate.LOST_UPSTREAM : Fate.COUNTED);
  }

  /** From epoch 5 on, so half of them have run out in epoch 7, and all in the next. */
  private void loseToAFault(int percent) {
    send(
        (phone, millis) ->
            phone % 100 < percent && millis >= 50_000 ? Fate.UNAVAILABLE : Fate.COUNTED);
    run.times.inForce().add(new TimeInterval(50_000, Long.MAX_VALUE));
  }

  private void send(Story story) {
    for (long epoch = 0; epoch < epochs; epoch++) {
      ReportSheet sheet = run.sheet(epoch);
      for (int phone = 0; phone < PHONES; phone++) {
        long millis = epoch * 10_000 + phone;
        // The first report comes well inside its epoch, whatever the feed's clock says.
        Fate fate = millis < 600 ? Fate.OFF : story.of(phone, millis);
        if (fate != Fate.OFF) {
          Reading at =
              run.at(
                  millis - (fate == Fate.THREE_SECONDS_OLD ? 3_000 : 0),
                  abroad.test(phone) ? NEXT_DISTRICT : 0,
                  0);
          long sent = fate == Fate.HANDED_OVER_LATE ? millis + 45_000 : millis;
          sheet.send(
              phone,
              fate == Fate.NO_FIX
                  ? at.withNoFix()
                  : new Reading(
                      at.timeMillis(), at.longitude(), at.latitude(), 0, 0, fate == Fate.POOR),
              sent);
          sheet.wasDue(phone, millis);
          sheet.answer(phone, verdict(fate), epoch, sent + 11_000);
        }
        if (fate == Fate.LOST_UPSTREAM) {
          sheet.loseUpstream(phone, epoch);
        }
      }
    }
  }

  private static Verdict verdict(Fate fate) {
    return switch (fate) {
      case COUNTED, THREE_SECONDS_OLD -> COUNTED;
      case HANDED_OVER_LATE -> Verdict.LATE;
      case INVALID -> Verdict.INVALID;
      case POOR, NO_FIX -> Verdict.INACCURATE;
      default -> UNAVAILABLE;
    };
  }

  private static Completeness lost(double share) {
    long missing = Math.round(share * PHONES);
    Patch whole = new Patch(0, PHONES - missing, missing, State.SHORT);
    return new Completeness(WHOLE, WHOLE, whole, List.of(), List.of(), List.of());
  }

  private List<String> findings(Map<Long, Completeness> said) {
    return findings(said::get);
  }

  /** An epoch of which nothing is said is unknown in the first carry, and then complete. */
  private List<String> findings(LongFunction<Completeness> said) {
    Findings findings = new Findings();
    NavigableMap<Long, EpochPhones> phones = run.phones(findings);
    LongStream.range(0, epochs)
        .forEach(
            epoch ->
                run.publish(
                    epoch,
                    Objects.requireNonNull(phones.get(epoch)).count(Presence.SURE),
                    Objects.requireNonNullElse(said.apply(epoch), epoch < 3 ? UNKNOWN : COMPLETE)));
    ScanArea area = ScanArea.read("POLYGON ((0 40, 20 40, 20 50, 0 50, 0 40))");
    new CompletenessCheck(
            run.history(), run.reports, phones, run.times, catalog, usedBefore, findings)
        .check(List.of(new Area("the city", area, ground)));
    return findings.examples();
  }
}
