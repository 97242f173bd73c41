package throng.cli.alerts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cluster.partner.WatchStream;
import throng.model.Json;

class PagerTest {
  private static final Instant START = Instant.parse("2027-01-05T16:00:00Z");

  private final List<Notice> sent = new ArrayList<>();
  private final List<List<Notice>> reminders = new ArrayList<>();
  private Instant now = START;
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
    assertThat(pager.lastId()).isEqualTo(epoch("1"));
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
  void theMinuteBeginsWithTheLastCountsAndNotWithTheBreak() throws Exception {
    event("1");
    event("2");
    now = now.plusSeconds(59);
    pager.failed();
    assertThat(sent).isEmpty();
    now = now.plusSeconds(1);
    pager.failed();

    assertThat(summary()).containsExactly("2 NO_DATA FIRING null");
  }

  @Test
  void butAnHourBetweenAKeysStepsIsNoSilence() throws Exception {
    event("0");
    event("360");
    now = now.plusSeconds(300);
    pager.failed();

    assertThat(sent).isEmpty();
  }

  @Test
  void aRefusedWatchSaysSoOnceHoweverOftenItIsRestarted() throws Exception {
    event("1");
    pager.refused("the key has ended");
    start().refused("the key has ended");

    assertThat(summary()).containsExactly("1 NO_DATA FIRING null");
  }

  @Test
  void anExclusionIsNoAllClearAndTheNextCrowdStillPages() throws Exception {
    event("1", lacking("a", "above"));
    event("2", lacking("a", "excluded", "ground"));
    event("3", lacking("a", "above", "ground"));
    event("4", lacking("a", "below"));

    assertThat(summary())
        .containsExactly(
            "1 CROWD FIRING a",
            "2 EXCLUDED FIRING null",
            "3 CROWD FIRING a",
            "4 CROWD RESOLVED a",
            "4 EXCLUDED RESOLVED null");
    assertThat(sent.get(2).id()).isEqualTo(sent.get(0).id());
    assertThat(sent.get(2).repeat()).isOne();
  }

  @Test
  void aLimitUnderABlanksBoundStillEndsItsAlertAndPagesAnew() throws Exception {
    event("1", lacking("a", "above"));
    event("361", lacking("a", "withheld"));
    event("362", lacking("a", "above"));

    assertThat(summary())
        .containsExactly("1 CROWD FIRING a", "361 CROWD RESOLVED a", "362 CROWD FIRING a");
    assertThat(sent.get(1).text()).contains("too few");
  }

  @Test
  void oneDeadFeedDoesNotHideAnother() throws Exception {
    event("1", place("west", "incomplete", "unknown", false));
    now = now.plusSeconds(60);
    event("7", place("east", "incomplete", "unknown", false));

    assertThat(sent).map(Notice::text).last().asString().endsWith("at: east.");
  }

  @Test
  void anAllClearIsNotTakenForANamesakes() throws Exception {
    event("1", lacking("a", "above"), lacking("b", "above"));
    event("2", lacking("a", "below"));

    assertThat(sent).map(Notice::text).last().asString().startsWith("All clear: Hall [a] ");
  }

  @Test
  void anAllClearIsRepeatedForAWhileAcrossARestartButNotOverANewAlert() throws Exception {
    event("1", lacking("a", "above"), lacking("b", "above"));
    event("2", lacking("a", "below"), lacking("b", "below"));
    now = now.plusSeconds(300);
    pager = start();
    event("3", lacking("b", "above"));
    now = now.plusSeconds(900);
    event("4");

    assertThat(reminders.subList(1, 3))
        .map(each -> each.stream().map(one -> one.place() + " " + one.status()).toList())
        .containsExactly(List.of("b FIRING", "a RESOLVED"), List.of("b FIRING"));
  }

  @Test
  void otherOptionsKeepTheLabelOfAlertsThatAreOpen(@TempDir Path folder) throws Exception {
    String released =
        "{\"watch\":\"old\",\"lastId\":\"\",\"heardMillis\":0,\"open\":{},\"incomplete\":{}}";
    saved = PagerState.read(Files.writeString(folder.resolve("state"), released)).orElseThrow();
    pager = start();

    event("1");
    assertThat(saved.watch()).isEqualTo("w");
    assertThat(saved.labelFor("w")).isEqualTo("old");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void whateverHappensOnlyAWholeCountClearsAndAllBlindnessAlerts(int seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> states =
        List.of("above", "possible", "excluded", "unknown", "incomplete", "withheld", "below");
    Map<String, String> held = new HashMap<>();
    Set<String> open = new HashSet<>();
    for (int at = 1; at < 400; at++) {
      now = now.plusSeconds(10);
      pager = random.nextInt(10) == 0 ? start() : pager;
      String id = "p" + random.nextInt(3);
      String state = states.get(random.nextInt(states.size()));
      boolean phones =
          switch (state) {
            case "unknown", "incomplete" -> true;
            case "below", "withheld" -> false;
            default -> random.nextBoolean();
          };
      boolean ground =
          state.equals("excluded") || (states.indexOf(state) < 2 && random.nextBoolean());
      String[] lacks =
          Stream.of(phones ? "phones" : "", ground ? "ground" : "")
              .filter(each -> !each.isEmpty())
              .toArray(String[]::new);
      boolean ends = random.nextInt(12) == 0;
      held.put(id, ends ? "" : state + String.join("", lacks));
      sent.clear();
      event(Integer.toString(at), ends ? ended(id) : lacking(id, state, lacks));

      assertThat(sent.stream().anyMatch(each -> each.kind() == Notice.Kind.ENDED)).isEqualTo(ends);
      for (Notice notice : sent) {
        String key = notice.place() == null ? notice.kind().name() : notice.place();
        if (notice.status() == Notice.Status.FIRING) {
          open.add(key);
        } else {
          assertThat(open.remove(key)).isTrue();
          assertThat(notice.place() == null ? "" : held.get(key))
              .isIn("", "below", "possible", "withheld");
          assertThat(notice.kind() == Notice.Kind.CROWD && notice.text().startsWith("All clear"))
              .isEqualTo(
                  notice.kind() == Notice.Kind.CROWD
                      && Set.of("below", "possible").contains(held.get(key)));
        }
      }
      held.forEach(
          (place, its) -> {
            if (its.startsWith("above") || its.equals("below")) {
              assertThat(open.contains(place)).isEqualTo(its.startsWith("above"));
            }
          });
      assertThat(open.contains("INCOMPLETE"))
          .isEqualTo(held.values().toString().contains("phones"));
      assertThat(open.contains("EXCLUDED")).isEqualTo(held.values().toString().contains("ground"));
    }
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
    Receiver receiver =
        new Receiver() {
          @Override
          public void send(Notice notice) {
            sent.add(notice);
          }

          @Override
          public void remind(Collection<Notice> standing) {
            reminders.add(List.copyOf(standing));
          }
        };
    Pager started = new Pager("w", "the area", saved, receiver, state -> saved = state, () -> now);
    started.opened(started.lastId());
    return started;
  }

  private static String place(String id, String present, String forecast, boolean complete) {
    return """
        {"id":"%s","complete":%s,"alert":{"above":2000,"present":{"state":"%s"},
         "forecast":{"state":"%s","estimate":{"value":2140}}}}"""
        .formatted(id, complete, present, forecast);
  }

  private static String lacking(String id, String present, String... lacks) {
    return """
        {"id":"%s","name":"Hall","complete":%s,
         "alert":{"above":2000,"present":{"state":"%s","lacks":%s}}}"""
        .formatted(id, !List.of(lacks).contains("phones"), present, Json.MAPPER.valueToTree(lacks));
  }

  private static String ended(String id) {
    return "{\"id\":\"%s\",\"alert\":{\"ended\":true,\"present\":{\"state\":\"unknown\"}}}"
        .formatted(id);
  }

  private static String epoch(String number) {
    return START.plusSeconds(10 * Long.parseLong(number)).toString();
  }

  private void event(String id, String... answers) throws IOException, InterruptedException {
    String data = "{\"answers\":[" + String.join(",", answers) + "]}";
    pager.event(
        new WatchStream.Event(epoch(id), answers.length == 0 ? null : Json.MAPPER.readTree(data)));
  }

  private List<String> summary() {
    return sent.stream()
        .map(
            each ->
                Duration.between(START, Instant.parse(each.epoch())).toSeconds() / 10
                    + " "
                    + each.kind()
                    + " "
                    + each.status()
                    + " "
                    + each.place())
        .collect(Collectors.toList());
  }
}
