package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.Route;
import throng.checker.scan.AnswerCheck;
import throng.model.Completeness;
import throng.model.Completeness.State;
import throng.model.Json;

class CountCheckTest {
  private static final String QUESTION =
      """
      {"area": {"type": "Circle", "center": [10, 45], "radius": 500}, "to": "+10s"}""";
  private static final String LEARNED =
      """
      "mean": {"estimate": {"value": 200}}, "forecast": {"earlier_days": 3}""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        "mean": {"estimate": {"value": 300}}, "forecast": {"earlier_days": null}""",
        """
        "mean": {"estimate": null}"""
      })
  void everyForecastFromTheSameEpochIsTheSame(String other, @TempDir Path folder)
      throws IOException {
    SmallRun run = new SmallRun(folder, 1, 1);
    run.publish(0, 1_000, Completeness.COMPLETE);

    assertThat(broken(run, LEARNED)).doesNotContain(Promise.P4);
    assertThat(broken(run, other)).contains(Promise.P4);
  }

  @ParameterizedTest
  @CsvSource({"FALLEN, true", "COMPLETE, false", "UNDECLARED, false"})
  void aRangeMayBeOpenWithNoFaultOnlyAfterASuddenFall(
      State state, boolean allowed, @TempDir Path folder) throws IOException {
    SmallRun run = new SmallRun(folder, 1, 1);
    run.publish(0, 1_000, Completeness.everywhere(state));
    Exchange open =
        forecast(
            """
            "complete": null, "coverage": null,
            "mean": {"estimate": {"value": 200, "low": 100, "high": null}}""");

    assertThat(
            new AnswerCheck(run.history(), List.of(), open.question())
                .differences(open.question(), open.answer()))
        .filteredOn(line -> line.endsWith("outside its own range"))
        .hasSize(allowed ? 0 : 1);
  }

  private static Set<Promise> broken(SmallRun run, String second) throws IOException {
    Findings findings = new Findings();
    new CountCheck(run.history(), List.of(), new TreeMap<>(), findings)
        .check(List.of(forecast(LEARNED), forecast(second)));
    return findings.broken().keySet();
  }

  private static Exchange forecast(String fields) throws IOException {
    String answer =
        """
        {"as_of": "1970-01-01T00:00:00Z",
         "from": "1970-01-01T00:00:10Z", "to": "1970-01-01T00:00:20Z", %s}"""
            .formatted(fields);
    return new Exchange(
        "gateway",
        Route.COUNT,
        0,
        0,
        Json.MAPPER.readTree(QUESTION),
        Exchange.OK,
        Json.MAPPER.readTree(answer));
  }
}
