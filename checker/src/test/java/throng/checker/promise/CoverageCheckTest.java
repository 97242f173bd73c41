package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.UNAVAILABLE;
import static throng.client.Verdict.UNKNOWN;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.evidence.Reading;
import throng.checker.evidence.TimeInterval;
import throng.checker.load.Population;
import throng.checker.scan.ScanArea;
import throng.checker.scan.StoredObjects;
import throng.city.Scenario;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.District;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;
import throng.model.Json;

/** An epoch of 10,000 phones in one cell, which is the area, and some in the next. */
class CoverageCheckTest {
  private final Set<Long> troubled = new HashSet<>();
  private SmallRun run;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, 1, 1);
  }

  @Test
  void noFaultExcusesACoverageThatIsTooHighOrTooLow() {
    run.send(8_000, 0, 0, COUNTED);
    run.send(2_000, 0, 0, UNAVAILABLE);
    run.times.addBeyondBudget(TimeInterval.ALWAYS);

    assertThat(broken(8_000, 0.81)).isEmpty();
    assertThat(broken(8_000, 0.83)).containsExactly(Promise.P3);
    assertThat(broken(8_000, 0.77)).containsExactly(Promise.P3);
  }

  @Test
  void unknownReportsAreMissedIfStorageLacksThem() {
    run.send(6_000, 0, 0, COUNTED);
    run.send(4_000, 0, 0, UNKNOWN);

    assertThat(broken(10_000, 1)).isEmpty();
    assertThat(broken(8_000, 1)).containsExactly(Promise.P3);
  }

  @Test
  void anAreaIsJudgedByItsOwnPhones() {
    run.send(10_000, 0, 0, COUNTED);
    run.send(5_000, 1, 0, UNAVAILABLE);

    assertThat(broken(10_000, 1)).isEmpty();
    assertThat(broken(10_000, 0.67)).containsExactly(Promise.P3);
  }

  @Test
  void withinTheBudgetAnEpochThatMissedNobodyIsWhole() {
    run.send(10_000, 0, 0, COUNTED);
    assertThat(broken(10_000, 0.9999)).containsExactly(Promise.P3);

    run.times.addBeyondBudget(TimeInterval.ALWAYS);
    assertThat(broken(10_000, 0.9999)).isEmpty();
  }

  /** Half of the cell's phones are missing, and nothing says where in it. */
  private List<District> unevenLoss() {
    Grid grid = run.parameters.grid(run.parameters.initialRules());
    Reading middle = run.at(0, 0, 0);
    long cell = grid.nearestCell((int) grid.x(middle.longitude()), (int) grid.y(middle.latitude()));
    int district = grid.district(grid.tileOfCell(cell));
    List<Patch> crowd = List.of(new Patch(Grid.innerPatch(grid.regionOfCell(cell, 0)), 5_000));
    return List.of(
        new District(district, 5_000, 0, crowd), new District(district, 0, 5_000, crowd));
  }

  @Test
  void noFaultExcusesAWithheldCoverageIfNobodyWasKeptOut() {
    int whole = EpochCoverage.WHOLE;
    run.send(10_000, 0, 0, COUNTED);
    run.times.addBeyondBudget(TimeInterval.ALWAYS);

    assertThat(broken(10_000, new EpochCoverage(whole, whole, unevenLoss(), true)))
        .containsExactly(Promise.P3);
  }

  @Test
  void anAreasCoverageMayBeWithheldOnlyBeyondTheBudget() {
    List<District> parts = unevenLoss();
    int whole = EpochCoverage.WHOLE;
    run.send(10_000, 0, 0, COUNTED);
    run.send(500, 0, 0, UNAVAILABLE);
    assertThat(broken(10_000, new EpochCoverage(whole, whole, parts, true)))
        .containsExactly(Promise.P3);

    run.times.addBeyondBudget(TimeInterval.ALWAYS);
    assertThat(broken(10_000, new EpochCoverage(whole, whole, parts, true))).isEmpty();
    assertThat(broken(10_000, new EpochCoverage(whole, whole, parts, false)))
        .containsExactly(Promise.P3);
  }

  @Test
  void itMayBeUnknownOnlyBeyondTheBudget() {
    run.send(10_000, 0, 0, COUNTED);
    run.times.all().add(TimeInterval.ALWAYS);
    assertThat(broken(10_000, 0)).containsExactly(Promise.P3);

    run.times.addBeyondBudget(TimeInterval.ALWAYS);
    assertThat(broken(10_000, 0)).isEmpty();
  }

  @Test
  void itMayBeUnknownForACarryAndTwoEpochsAfterTheFault() {
    run.times.addBeyondBudget(new TimeInterval(1_000, 2_000));

    assertThat(brokenIfUnknown(5, 10_000)).isEmpty();
    assertThat(brokenIfUnknown(6, 10_000)).containsExactly(Promise.P3);
  }

  @Test
  void aSlowRecoveryAddsNoTimeOnceTheFeedsAreBack() {
    endAFaultInEpoch0AndRecoverIn10();

    assertThat(brokenIfUnknown(5, 10_000)).isEmpty();
    assertThat(brokenIfUnknown(6, 10_000)).containsExactly(Promise.P3);
  }

  @Test
  void theTimeRunsFromWhenTheFeedsAreBack() {
    endAFaultInEpoch0AndRecoverIn10();
    troubled.add(3L);

    assertThat(brokenIfUnknown(8, 10_000)).isEmpty();
    assertThat(brokenIfUnknown(9, 10_000)).containsExactly(Promise.P3);
  }

  @Test
  void troubleAfterTheRecoveryIsNoCause() {
    endAFaultInEpoch0AndRecoverIn10();
    troubled.add(9L);

    assertThat(brokenIfUnknown(12, 10_000)).containsExactly(Promise.P3);
  }

  @Test
  void anEpochIsTroubledIfItsReportsAreLostOrTakenLater(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, 1, 4);
    run.send(0, run.at(5_000, 0, 0), COUNTED, 1);
    run.send(0, run.at(25_000, 0, 0), UNAVAILABLE, 2);
    run.sheet(3).send(0, run.at(35_000, 0, 0), 35_000);
    run.sheet(3).answer(0, COUNTED, 4, 51_000);

    assertThat(run.reports.troubledEpochs()).containsExactlyInAnyOrder(2L, 3L);
  }

  private void endAFaultInEpoch0AndRecoverIn10() {
    run.times.inForce().add(new TimeInterval(1_000, 2_000));
    run.times.beyondBudget().add(new TimeInterval(1_000, 105_000));
    for (long epoch = 0; epoch <= 12; epoch++) {
      run.publish(epoch, 10_000, EpochCoverage.FULL);
    }
  }

  @Test
  void sheddingIsNoCauseByItself() {
    run.publish(6, 10_000, EpochCoverage.unknown(EpochCoverage.WHOLE - 1));

    assertThat(brokenIfUnknown(7, 10_000)).containsExactly(Promise.P3);
  }

  @Test
  void afterALostLedgerItMayBeUnknownUntilTheCountIsBack() {
    run.publish(0, 10_000, EpochCoverage.FULL);
    TimeInterval lost = new TimeInterval(21_000, 22_000);
    run.times.addBeyondBudget(lost);
    assertThat(brokenIfUnknown(20, 9_800)).containsExactly(Promise.P3);

    run.times.ledgerLost().add(lost);
    assertThat(brokenIfUnknown(20, 9_800)).isEmpty();
    assertThat(brokenIfUnknown(25, 9_950)).isEmpty();
    assertThat(brokenIfUnknown(26, 9_950)).containsExactly(Promise.P3);
  }

  @Test
  void aCountThatFallsAgainAfterALostLedgerIsNoCause() {
    run.publish(0, 10_000, EpochCoverage.FULL);
    TimeInterval lost = new TimeInterval(21_000, 22_000);
    run.times.addBeyondBudget(lost);
    run.times.ledgerLost().add(lost);
    assertThat(brokenIfUnknown(5, 9_950)).isEmpty();

    assertThat(brokenIfUnknown(8, 9_800)).containsExactly(Promise.P3);
  }

  @Test
  void phonesThatRunOutAreDueWhileTheFeedsSend(@TempDir Path folder) throws IOException {
    assertThat(brokenIfSomeRunOutInEpoch4(new SmallRun(folder, 1, 5)))
        .containsExactly(Promise.AVAILABLE);
  }

  @Test
  void noneIsDueInAnEpochThatIsCarriedAfterTheFeedsHaveClosed(@TempDir Path folder)
      throws IOException {
    assertThat(brokenIfSomeRunOutInEpoch4(new SmallRun(folder, 1, 4))).isEmpty();
  }

  private Set<Promise> brokenIfSomeRunOutInEpoch4(SmallRun longer) {
    run = longer;
    for (int phone = 0; phone < 1_000; phone++) {
      long epoch = phone < 20 ? 1 : 3;
      run.send(phone, run.at(epoch * 10_000, 0, 0), COUNTED, epoch);
    }
    run.publish(3, 1_000, EpochCoverage.FULL);
    run.publish(4, 980, EpochCoverage.FULL);
    Findings findings = new Findings();
    new CoverageCheck(history(), run.phones(findings, 4), run.times, findings)
        .checkCounted(
            new Population(run.parameters, Scenario.NIGHT, 1, 1_000, 0, 0),
            run.reports.epochs().last());
    return findings.broken().keySet();
  }

  private Set<Promise> brokenIfUnknown(long epoch, int weight) {
    run.publish(epoch, weight, EpochCoverage.unknown(EpochCoverage.WHOLE));
    Findings findings = new Findings();
    new UnknownCoverageCheck(history(), run.times, findings)
        .check(LongStream.rangeClosed(0, epoch).boxed().toList(), Set.of(), troubled);
    return findings.broken().keySet();
  }

  private StoredObjects history() {
    StoredObjects history = new StoredObjects(run.parameters);
    run.stored.values().forEach(history::add);
    return history;
  }

  private Set<Promise> broken(int weight, double coverage) {
    int reached = (int) Math.round(coverage * EpochCoverage.WHOLE);
    return broken(weight, new EpochCoverage(EpochCoverage.WHOLE, reached, List.of()));
  }

  private Set<Promise> broken(int weight, EpochCoverage coverage) {
    run.publish(0, weight, coverage);
    Reading middle = run.at(0, 0, 0);
    Map<String, Object> circle =
        Map.of(
            "type",
            "Circle",
            "center",
            List.of(middle.longitude(), middle.latitude()),
            "radius",
            30);
    Findings findings = new Findings();
    new CoverageCheck(history(), run.phones(findings), run.times, findings)
        .check(
            Map.of("the cell", ScanArea.read(Json.MAPPER.<JsonNode>valueToTree(circle), 0)),
            troubled);
    return findings.broken().keySet();
  }
}
