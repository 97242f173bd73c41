package throng.cli.alerts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.partner.WatchStream;
import throng.model.Json;

class PagerTest {
  private final List<Notice> sent = new ArrayList<>();
  private Instant now = Instant.parse("2027-01-05T16:00:00Z");
  private PagerState saved = PagerState.NEW;
  private Pager pager = start();

  @Test
  void aCrowdIsOneAlertFromItsForecastToItsEnd() throws Exception {
    event("1", place("quay", "possible", "above", true));
    event("2", place("quay", "above", "above", true));
    event("3", place("quay", "above", "below", true));
    event("4", place("quay", "possible", "below", true));
    event("5", place("quay", "below", "below", true));

    assertThat(summary()).containsExactly("1 CROWD FIRING quay", "4 CROWD RESOLVED quay");
    assertThat(sent.get(1).id()).isEqualTo(sent.get(0).id());
    assertThat(sent.get(0).text())
        .isEqualTo("quay is expected to pass its limit of 2,000 phones, with about 2,140.");
  }

  @Test
  void aCrowdThatLapsesInAGapEndsOnlyWhenCountsAreBack() throws Exception {
    event("1", place("quay", "above", "above", true));
    event("2", place("quay", "unknown", "unknown", false));
    event("3", place("quay", "below", "below", true));

    assertThat(summary())
        .filteredOn(line -> line.contains("CROWD"))
        .containsExactly("1 CROWD FIRING quay", "3 CROWD RESOLVED quay");
  }

  @Test
  void aRestartGoesOnAndAReplayedEventKeepsItsId(@TempDir Path folder) throws Exception {
    event("1", place("quay", "above", "above", true));
    saved.write(folder.resolve("state"));
    event("2", place("docks", "above", "above", true));

    saved = PagerState.read(folder.resolve("state")).orElseThrow();
    pager = start();
    assertThat(pager.lastId()).isEqualTo("1");
    event("2", place("quay", "above", "below", true), place("docks", "above", "above", true));

    assertThat(sent).hasSize(3).last().isEqualTo(sent.get(1));
  }

  @Test
  void afterALongStopItStartsAnewAndClearsWhatHasEnded() throws Exception {
    event("1", place("quay", "above", "above", true), place("docks", "above", "above", true));
    now = now.plus(Pager.MAX_REPLAY).plusSeconds(1);

    pager = start();
    assertThat(pager.lastId()).isEmpty();
    event("99", place("docks", "above", "above", true));

    assertThat(summary())
        .containsExactly("1 CROWD FIRING quay", "1 CROWD FIRING docks", "99 CROWD RESOLVED quay");
  }

  @Test
  void aDeadFeedIsOneAlertHoweverManyPlacesItHas() throws Exception {
    event(
        "1",
        IntStream.range(0, 300)
            .mapToObj(i -> place("p" + i, "incomplete", "unknown", false))
            .toArray(String[]::new));
    event("2", place("p0", "below", "below", true));
    event(
        "3",
        IntStream.range(1, 300)
            .mapToObj(i -> place("p" + i, "below", "below", true))
            .toArray(String[]::new));

    assertThat(summary()).containsExactly("1 INCOMPLETE FIRING null", "3 INCOMPLETE RESOLVED null");
    assertThat(sent.get(0).text()).endsWith("p9, and 290 more.");
  }

  @Test
  void aMinuteWithoutCountsIsAnAlertAndEndsNoOther() throws Exception {
    event("1", place("quay", "above", "above", true));
    pager.failed();
    now = now.plus(Pager.MAX_SILENCE).minusSeconds(1);
    pager.failed();
    assertThat(sent).hasSize(1);
    now = now.plusSeconds(1);
    pager.failed();
    pager.failed();
    event("2");

    assertThat(summary())
        .containsExactly("1 CROWD FIRING quay", "1 NO_DATA FIRING null", "2 NO_DATA RESOLVED null");
  }

  @Test
  void anotherFileIsNotTakenForAState(@TempDir Path folder) throws IOException {
    for (String text : List.of("{}", "id,lon\n")) {
      Path file = Files.writeString(folder.resolve("state"), text);
      assertThatIOException()
          .isThrownBy(() -> PagerState.read(file))
          .withMessageContaining("--state");
    }
  }

  private Pager start() {
    Pager started = new Pager("w", "the area", saved, sent::add, state -> saved = state, () -> now);
    started.opened(started.lastId());
    return started;
  }

  private static String place(String id, String present, String forecast, boolean complete) {
    return """
        {"id":"%s","complete":%s,"alert":{"above":2000,"present":{"state":"%s"},
         "forecast":{"state":"%s","estimate":{"value":2140}}}}"""
        .formatted(id, complete, present, forecast);
  }

  private void event(String id, String... answers) throws IOException, InterruptedException {
    String data = "{\"answers\":[" + String.join(",", answers) + "]}";
    pager.event(new WatchStream.Event(id, answers.length == 0 ? null : Json.MAPPER.readTree(data)));
  }

  private List<String> summary() {
    return sent.stream()
        .map(each -> each.epoch() + " " + each.kind() + " " + each.status() + " " + each.place())
        .collect(Collectors.toList());
  }
}
