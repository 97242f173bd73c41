package throng.index.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrecedentsTest {
  private static final Event FIRST = event("01T15:00", "01T17:00");
  private static final Event LONGER = event("08T20:00", "08T23:00");
  private static final Event COMING = event("15T18:00", "15T20:00");
  private static final Event LATER = event("22T18:00", "22T20:00");
  private static final List<Event> ALL = List.of(COMING, FIRST, LATER, LONGER, FIRST);

  @Test
  void aDayOnWhichTheClocksChangedIsShorter() {
    Precedents days = Precedents.days(at("29T10:00"), ZoneId.of("Europe/Rome"), List.of(1, 2, 7));

    assertThat(hoursAgo(days)).containsExactly(24L, 47L, 167L);
  }

  @Test
  void eventsAreLinedUpByTheirStartsAndThenByTheirEnds() {
    assertThat(hoursAgo(Precedents.events(at("15T14:00"), ALL).orElseThrow()))
        .containsExactly(166L, 339L);
    assertThat(hoursAgo(Precedents.events(at("15T19:30"), ALL).orElseThrow()))
        .containsExactly(165L, 339L);
  }

  @Test
  void awayFromEveryEventAndAtTheFirstThereAreNone() {
    for (String now : List.of("15T13:59", "15T23:00", "01T16:00")) {
      assertThat(Precedents.events(at(now), ALL)).as(now).isEmpty();
    }
  }

  private static List<Long> hoursAgo(Precedents precedents) {
    return precedents.all().stream()
        .map(each -> Duration.ofMillis(each.millisAgo()).toHours())
        .toList();
  }

  private static Event event(String start, String end) {
    return new Event(at(start), at(end));
  }

  private static Instant at(String dayAndTime) {
    return Instant.parse("2027-03-" + dayAndTime + ":00Z");
  }
}
