package throng.client.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.testkit.RandomTexts;

/** Holds the quick ways to read a row's values to the strict ones. */
class QuickReadingTest {
  private static final ReportLayout LAYOUT =
      new ReportLayout(
          List.of("phone", "time", "lat", "lon", "speed_kmh", "accuracy"),
          ReportLayout.Choices.NONE);

  private final RandomTexts texts = new RandomTexts();

  private record Row(CsvRow values, boolean quick) implements RowParser.Fields {
    @Override
    public long line() {
      return 1;
    }

    @Override
    public String problem() {
      return null;
    }

    @Override
    public ReportLayout layout() {
      return LAYOUT;
    }

    @Override
    public String text(ReportField field) {
      return values.field(LAYOUT.index(field));
    }

    @Override
    public double number(ReportField field) {
      return quick ? values.number(LAYOUT.index(field)) : Double.NaN;
    }
  }

  @Test
  void aPlainNumberIsTheLibrarysToTheLastBit() {
    int plain = 0;
    for (int i = 0; i < 200_000; i++) {
      String text = number(10);
      plain += Double.isNaN(Numbers.plain(text, 0, text.length())) ? 0 : 1;
      assertThat((Object) Numbers.parse(text)).as(text).isEqualTo(Numbers.byLibrary(text));
    }
    assertThat(plain).isGreaterThan(100_000);
  }

  @Test
  void aRowSaysTheSameByItsNumbersAsByItsTexts() {
    RowParser parser = new RowParser(null);
    int valid = 0;
    for (int i = 0; i < 50_000; i++) {
      CsvRow row =
          CsvRow.of(List.of("p", "1799168403", number(2), number(2), number(4), number(4)));
      RowParser.Parsed strict = parser.parse(new Row(row, false), phone -> 1);
      valid += strict instanceof RowParser.Valid ? 1 : 0;
      assertThat(parser.parse(new Row(row, true), phone -> 1)).isEqualTo(strict);
    }
    assertThat(valid).isGreaterThan(10_000);
  }

  /** The clocks change in these hours, and Monrovia's did within a minute. */
  @ParameterizedTest
  @CsvSource({
    "Europe/Rome, 2027-03-28T0, 1:59 2:00 2:59 3:00",
    "Europe/Rome, 2026-10-25 0, 1:59 2:00 2:59 3:00",
    "Africa/Monrovia, 1972-01-07T0, 0:00 0:44 0:45",
    ", 2016-12-31T2, 3:59 3:58 4:00"
  })
  void aTimeOfAKnownMinuteIsReadAsInFull(ZoneId zone, String day, String minutes) {
    ReportTimes times = new ReportTimes(zone);
    for (int i = 0; i < 10_000; i++) {
      String time =
          "%s%s:%02d%s%s"
              .formatted(
                  day,
                  texts.anyOf(minutes.split(" ", -1)),
                  texts.under(62),
                  texts.anyOf("", ".", ",") + texts.made("0123456789", 4),
                  texts.mostly(zone == null ? "Z" : "", "+01:00", "-0330", " UTC", "+00:00:30"));
      String text = texts.damaged(time, "059:.TZ+").strip();
      assertThat(outcome(() -> times.millis(text)))
          .as(text)
          .isEqualTo(outcome(() -> times.inFull(text)));
    }
  }

  private static Object outcome(LongSupplier millis) {
    try {
      return millis.getAsLong();
    } catch (DateTimeException e) {
      return e.toString();
    }
  }

  private String number(int digits) {
    String whole = texts.mostly("", "-", "+", " ") + texts.made("0123456789", digits);
    return texts.damaged(
        whole + texts.anyOf(".", ",") + texts.made("0123456789", digits + 2), "0.,-e−d ٣");
  }
}
