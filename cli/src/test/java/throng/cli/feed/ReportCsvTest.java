package throng.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import throng.client.Feed;
import throng.client.PhoneNames;
import throng.client.Report;

class ReportCsvTest {
  private static final String HEADER = "phone,time,lat,lon,speed,heading\n";
  private static final String ROW = "007,2027-01-05T17:00:03Z,45.5,10.25,1.5,90\n";
  private static final long TIME = Instant.parse("2027-01-05T17:00:03Z").toEpochMilli();
  private static final Report REPORT = new Report("007", TIME, 45.5, 10.25, 1.5, 90);

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + ROW,
        "\uFEFFphone,time,lat,lon,speed,heading\r\n007,2027-01-05T17:00:03Z,45.5,10.25,1.5,90\r\n",
        "phone;time;lat;lon;speed;heading\n007;2027-01-05T17:00:03Z;45,5;10,25;1,5;90",
        "phone\ttime\tlat\tlon\tspeed\theading\r007\t2027-01-05T17:00:03Z\t45.5\t10.25\t1.5\t90\r",
        "Heading, Longitude,LAT,cell,Time,Speed,Phone\n90, 10.25,45.5,x,2027-01-05T17:00:03Z,1.5,007",
        "Reports\nsep=,\n\n" + HEADER + "\n,,,,,\n" + ROW + " \n\n",
        HEADER + "\"007\",\"2027-01-05T17:00:03Z\",\"45,5\",\"10.25\",\"1.5\",\"90\",,",
        HEADER + "007,2027-01-05 18:00:03.999+01,4.55e1,+10.25,1.50,90.0",
        HEADER + "007,2027-01-05 17:00:03 UTC,45.5,10.25,1.5,90",
        HEADER + "007,1799168403,45.5,10.25,1.5,90",
        HEADER + "007,1799168403999,45.5,10.25,1.5,90",
        "phone,time,lat,lon,speed (km/h),course\n007,1799168403,45.5,10.25,5.4,90",
        "phone,time,lat,lon,speed,heading,\n" + ROW,
        HEADER + "007,2027-01-05t11:30:03.5-05:30,45.5,10.25,1.5,90",
      })
  void readsAFileHoweverItWasSaved(String csv) throws IOException {
    assertThat(read(csv)).containsExactly(REPORT);
  }

  @ParameterizedTest
  @ValueSource(strings = {",,", ",NA,null", ",NaN,", ",\\N,\\N"})
  void leavesOutMotionThatIsNotGiven(String motion) throws IOException {
    assertThat(read(HEADER + "007,2027-01-05T17:00:03Z,45.5,10.25" + motion))
        .containsExactly(new Report("007", TIME, 45.5, 10.25, Double.NaN, Double.NaN));
  }

  @Test
  void takesAnyTextAsThePhone() throws IOException {
    assertThat(read(HEADER + ROW.replace("007", "\"Zoë, \"\"Z\"\"\nX\"") + "b,never,1,1,,"))
        .containsExactly(
            new Report("Zoë, \"Z\"\nX", TIME, 45.5, 10.25, 1.5, 90),
            "line 4: time 'never' is not an RFC 3339 time such as 2027-01-05T17:00:00Z");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a,2027-01-05T17:00:03Z,-96,10,,           | lat '-96' is not from -90 to 90
          a,2027-01-05T17:00:03Z,NaN,10,,           | lat is missing
          a,2027-01-05T17:00:03Z,45,1e999,,         | lon '1e999' is not a number
          a,2027-01-05T17:00:03Z,45,10,3d,0         | speed '3d' is not a number
          a,2027-01-05T17:00:03Z,45.5,10,"1,000",0  | speed '1,000' may have a thousands separator
          a,2027-01-05T17:00:03,45,10,,             | time '2027-01-05T17:00:03' needs an offset
          a,2027-02-30T17:00:03Z,45,10,,            | time '2027-02-30T17:00:03Z' is not an RFC 3339 time
          a,,45,10,,                                | time is missing
          a,2027-01-05T17:00:03Z,45,5,10,2,0        | it has 7 fields, and the header 6
          a,2027-01-05T17:00:03Z,45.5,10.2          | it has 4 fields, and the header 6
          a                                         | it has 1 fields, and the header 6
          ,2027-01-05T17:00:03Z,45,10,,             | phone is missing
          NULL,2027-01-05T17:00:03Z,45,10,,         | phone 'NULL' is a placeholder
          1.01E+12,2027-01-05T17:00:03Z,45,10,,     | phone '1.01E+12' is a number with an exponent
          "a,2027-01-05T17:00:03Z,45,10,,           | a quote is not closed
          """)
  void refusesABadRowAloneWithItsLineAndCause(String row, String cause) throws IOException {
    List<Object> rows =
        read(HEADER + ROW + "\n" + row + "\n" + ROW + ROW.replace("007", "\"007\""));
    assertThat(rows.remove(1)).asString().startsWith("line 4: " + cause);
    assertThat(rows).containsExactly(REPORT, REPORT, REPORT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          phone,time,x,y                        | lacks the columns [lat, lon], and has 'phone', 'time', 'x', 'y'
          phone,time,lat,lon,LAT                | 'lat' and 'LAT' could each be the lat
          phone,time,latitude,longitude,lat,lon | 'longitude' and 'lon' could each be the lon
          phone,time,lat,lon,vel,heading        | 'vel' may be the speed
          """)
  void saysWhatIsWrongWithTheHeader(String header, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read("\n" + header + "\n" + ROW))
        .withMessageContainingAll("line 2: ", cause, "--column");
  }

  @Test
  void readsOtherNamesUnitsAndLocalTimesOnceItIsToldThem() throws IOException {
    byte[] csv =
        "X;Y;tracker;t;vel;heading\n10,25;45,5;007;2027-01-05 18:00:03;5,4;90".getBytes(UTF_8);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(csv))
        .withMessageContainingAll("[phone, time, lat, lon]", "'X', 'Y', 'tracker', 't'");
    String options =
        "--column lon=x --column lat=Y --column phone=tracker --column time=t --column speed=vel"
            + " --speed-unit km/h --zone Europe/Rome";
    assertThat(read(csv, options.split(" ", -1))).containsExactly(REPORT);
  }

  @Test
  void readsNoSpeedInAnotherUnitThanARowOfUnitsGives() throws IOException {
    byte[] csv = (HEADER + ",,deg,deg,km/h,deg\n" + ROW.replace("1.5", "5.4")).getBytes(UTF_8);
    assertThat(read(csv)).endsWith("line 3: line 2 gives speeds in kmh; say so with --speed-unit");
    assertThat(read(csv, "--speed-unit=kmh")).endsWith(REPORT);
  }

  @Test
  void followsEachHeaderOfFilesThatWereJoined() throws IOException {
    String swapped =
        "\uFEFF\"phone\",time,lon,lat,speed_kmh,heading\n007,1799168403,10.25,45.5,5.4,90\n";
    assertThat(read(HEADER + ROW + HEADER + ROW + swapped + HEADER + ROW))
        .containsExactly(REPORT, REPORT, REPORT, REPORT);
    assertThat(read(HEADER + ROW + "id,time,x,y,v,h\n" + ROW + HEADER + ROW))
        .satisfiesExactly(
            row -> assertThat(row).isEqualTo(REPORT),
            row -> assertThat(row).asString().startsWith("line 4: on line 3, the header lacks"),
            row -> assertThat(row).isEqualTo(REPORT));
    String fused = "line 2: it runs into the header of another file, with no line break";
    assertThat(read(HEADER + ROW.strip() + HEADER + ROW)).containsExactly(fused, REPORT);
    assertThat(read(HEADER + ROW.strip() + swapped))
        .containsExactly(fused, "line 3: its header, on line 2, does not start a line");
  }

  @Test
  void aFileThatIsCutBeforeItsLastFieldNeverGivesAnotherReport() throws IOException {
    for (int length = 1; length <= ROW.lastIndexOf(','); length++) {
      assertThat(read(HEADER + ROW + ROW.substring(0, length)).get(1))
          .asString()
          .contains("fields, and the header 6");
    }
  }

  @Test
  void readsGzipToTheEndOfItsLastPartOrFails() throws IOException {
    byte[] first = gzip(HEADER + ROW);
    InputStream pipe =
        new SequenceInputStream(new ByteArrayInputStream(first), new ByteArrayInputStream(first));
    assertThat(read(pipe)).containsExactly(REPORT, REPORT);
    byte[] whole = gzip(HEADER + ROW.repeat(5000));
    assertThatExceptionOfType(UncheckedIOException.class)
        .isThrownBy(() -> read(Arrays.copyOf(whole, whole.length - 20)));
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static List<Object> read(String csv) throws IOException {
    return read(csv.getBytes(UTF_8));
  }

  private static List<Object> read(byte[] csv, String... args) throws IOException {
    return read(new ByteArrayInputStream(csv), args);
  }

  private static List<Object> read(InputStream in, String... args) throws IOException {
    FeedOptions options = CommandLine.populateCommand(new FeedOptions(), args);
    List<ReportCsv.Fields> records = new ArrayList<>();
    new ReportCsv(Gzip.unpack(in), options.choices()).split(records::add);
    List<Object> rows = new ArrayList<>();
    for (RowParser.Parsed row :
        new RowParser(options.zone())
            .parse(records, name -> PhoneNames.problem(name).isPresent() ? Feed.NO_PHONE : 1)) {
      if (row instanceof RowParser.Valid valid) {
        Report r = valid.report();
        float speed = (float) r.speed(); // A unit's conversion is not exact to the last bit.
        rows.add(
            new Report(
                r.phone(), r.timeMillis(), r.lat(), r.lon(), speed, r.heading(), r.accuracy()));
      } else if (row instanceof RowParser.Invalid invalid) {
        rows.add("line " + invalid.line() + ": " + invalid.cause());
      }
    }
    return rows;
  }
}
