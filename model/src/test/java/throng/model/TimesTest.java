package throng.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-05T17:00:00Z",
        "2027-01-05t17:00:00z",
        "2027-01-05T17:00Z",
        "2027-01-05 17:00:00 UTC",
        "2027-01-05 17:00:00.000 +0000 UTC",
        "2027-01-05T17:00:00.000000000-00:00",
        "2027-01-05T22:45:00+05:45",
        "2027-01-05 18:00:00+01",
        "2027-01-05 13:30:00 -0330"
      })
  void everyFormNamesTheSameInstant(String text) {
    assertThat(Times.parse(text)).isEqualTo("2027-01-05T17:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2016-12-31T23:59:60Z", "2016-12-31T15:59:60-08:00"})
  void aLeapSecondIsSecond59(String text) {
    assertThat(Times.parse(text)).isEqualTo("2016-12-31T23:59:59Z");
  }

  @ParameterizedTest
  @CsvSource({
    "1799169303, 2027-01-05T17:15:03Z",
    "1799169303.75, 2027-01-05T17:15:03.750Z",
    "1799169303750, 2027-01-05T17:15:03.750Z",
    "1799169303750000, 2027-01-05T17:15:03.750Z",
    "1799169303750000000, 2027-01-05T17:15:03.750Z",
    "0,",
    "20270105171503,",
    "46392.71,",
    "1.79917E+12,"
  })
  void aUnixTimeHasTheUnitThatItsLengthGives(String text, Instant time) {
    assertThat(Times.unix(text)).isEqualTo(Optional.ofNullable(time));
  }

  @Test
  void aZoneGivesTheOffsetUnlessItsClocksChangeThen() {
    ZoneId rome = ZoneId.of("Europe/Rome");
    assertThat(Times.parse("2027-07-05 19:00:00", rome)).isEqualTo("2027-07-05T17:00:00Z");
    assertThat(Times.parse("2027-07-05 19:00:00Z", rome)).isEqualTo("2027-07-05T19:00:00Z");
    assertThatExceptionOfType(DateTimeException.class)
        .isThrownBy(() -> Times.parse("2027-10-31 02:30:00", rome))
        .withMessageStartingWith("comes twice in its time zone");
    assertThatExceptionOfType(DateTimeException.class)
        .isThrownBy(() -> Times.parse("2027-03-28 02:30:00", rome))
        .withMessageStartingWith("does not exist");
  }

  @ParameterizedTest
  @CsvSource({"now, 0", "+15m, 15", "-1h30m, -90", "now-1h, -60", "2027-01-05T17:00:00+01:00,"})
  void aRelativeTimeIsADistanceFromNow(String text, Long minutes) {
    assertThat(Times.fromNow(text).map(Duration::toMinutes))
        .isEqualTo(Optional.ofNullable(minutes));
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-05T17:00:00, needs an offset",
    "2027-01-05T17:00:60Z, is not an RFC 3339 time",
    "2027-01-05 17:00:00 +01:00 UTC, is not an RFC 3339 time",
    "2027-01-05 17:00:00 UTC+1, is not an RFC 3339 time",
    "2027-01-05 17:00:00 CST, is not an RFC 3339 time",
    "2027-01-05, is not an RFC 3339 time",
    "2027-02-30T17:00:00Z, is not an RFC 3339 time",
    "2027-01-05T24:00:00Z, is not an RFC 3339 time",
    "2027-01-05T17:00:00+19:00, is not an RFC 3339 time",
    "2027-01-05T17:00:00ZZ, is not an RFC 3339 time",
    "+999999999-01-05T17:00:00Z, is not an RFC 3339 time",
    "'', is not an RFC 3339 time"
  })
  void anythingElseIsRefusedWithItsCause(String text, String cause) {
    assertThatExceptionOfType(DateTimeException.class)
        .isThrownBy(() -> Times.parse(text))
        .withMessageStartingWith(cause);
  }

  @Test
  void aUnixTimeIsWhatItsPatternSays() {
    Random random = new Random(1);
    for (int i = 0; i < 50_000; i++) {
      StringBuilder drawn = new StringBuilder();
      for (int left = 8 + random.nextInt(16); left > 0; left--) {
        drawn.append("01234.,-".charAt(random.nextInt(random.nextInt(5) == 0 ? 8 : 5)));
      }
      String text = drawn.toString();
      assertThat(Times.unix(text).map(time -> Long.toString(time.toEpochMilli())).orElse(""))
          .as(text)
          .isEqualTo(
              text.matches("[1-3]\\d{9}(\\d{3}){0,3}([.,]\\d+)?")
                  ? (text.replaceAll("[.,]", "") + "000").substring(0, 13)
                  : "");
    }
  }
}
