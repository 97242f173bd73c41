package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.UNAVAILABLE;
import static throng.client.Verdict.UNKNOWN;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.evidence.Reading;
import throng.checker.evidence.TimeInterval;
import throng.checker.scan.ScanArea;
import throng.checker.scan.StoredObjects;
import throng.model.EpochCoverage;
import throng.model.Json;

/** An epoch of 10,000 phones in one cell, which is the area, and some in the next. */
class CoverageCheckTest {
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

  private Set<Promise> broken(int weight, double coverage) {
    int reached = (int) Math.round(coverage * EpochCoverage.WHOLE);
    run.publish(0, weight, new EpochCoverage(EpochCoverage.WHOLE, reached, List.of()));
    StoredObjects history = new StoredObjects(run.parameters);
    run.stored.values().forEach(history::add);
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
    new CoverageCheck(history, run.phones(findings), run.times, findings)
        .check(Map.of("the cell", ScanArea.read(Json.MAPPER.<JsonNode>valueToTree(circle), 0)));
    return findings.broken().keySet();
  }
}
