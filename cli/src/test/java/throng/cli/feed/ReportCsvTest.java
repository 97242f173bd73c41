package throng.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.primitives.Bytes;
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
import java.util.Optional;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import throng.client.Report;
import throng.client.cells.CellPlan;
import throng.client.ids.PhoneHash;
import throng.client.input.RowParser;
import throng.model.IdKind;

class ReportCsvTest {
  static final String HEADER = "phone,time,lat,lon,speed,heading\n";
  static final String ROW = "007,2027-01-05T17:00:03Z,45.5,10.25,1.5,90\n";
  private static final long TIME = Instant.parse("2027-01-05T17:00:03Z").toEpochMilli();
  static final Report REPORT = new Report("007", TIME, 45.5, 10.25, 1.5, 90);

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
        HEADER + "007,2027-01-05 18:00:03.000+01,4.55e1,+10.25,1.50,90.0",
        HEADER + " \"007\" , \"2027-01-05T17:00:03Z\", \"45,5\",\t\"10.25\",1.5,90",
        HEADER + "007,2027-01-05 17:00:03 UTC,45.5,10.25,1.5,90",
        HEADER + "007,1799168403,45.5,10.25,1.5,90",
        HEADER + "007,1799168403000,45.5,10.25,1.5,90",
        "phone,time,lat,lon,speed (km/h),course\n007,1799168403,45.5,10.25,5.4,90",
        "phone,time,lat,lon,speed,heading,\n" + ROW,
        "\uFEFF\"depot, bay\"," + HEADER + "x," + ROW,
        "phone,time,lat,lon,heading,\"speed\n(km/h)\"\n007,1799168403,45.5,10.25,90,5.4",
        HEADER + "007,2027-01-05t11:30:03.0-05:30,45.5,10.25,1.5,90",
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
          not,a,valid,row                           | it has 4 fields, and the header 6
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
          phone,time,lat,lon,speed,speed_unit   | 'speed_unit' may hold the unit of the speed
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

  @ParameterizedTest
  @CsvSource({
    "1799168403.75, 750",
    "'\"1799168403,0019\"', 1",
    "1799168403750, 750",
    "1799168403750999, 750",
    "2027-01-05T17:00:03.1Z, 100",
    "2027-01-05 18:00:03.999999+01, 999"
  })
  void keepsTheMillisecond(String time, int millis) throws IOException {
    assertThat(read(HEADER + "007," + time + ",45.5,10.25,1.5,90"))
        .containsExactly(new Report("007", TIME + millis, 45.5, 10.25, 1.5, 90));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ,,deg,deg,km/h,deg,m       | speed in 'km/h'
          ,,deg,deg,km h-1,deg,m     | speed in 'km h-1'
          id,UTC,N,E,cm/s,,          | speed in 'cm/s'
          ,,deg,deg,m/s,radians,m    | heading in 'radians'
          ,,deg,deg,[m/s],°,km       | accuracy in 'km'
          """)
  void stopsAtARowOfOtherUnits(String units, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER.replace("\n", ",accuracy\n") + units + "\n"))
        .withMessageContaining("line 2 gives the " + cause);
  }

  @Test
  void readsOnBelowARowOfTheUnitsInForce() throws IOException {
    byte[] csv = (HEADER + ",,deg,deg,km/h,deg\n" + ROW.replace("1.5", "5.4")).getBytes(UTF_8);
    assertThat(read(csv, "--speed-unit=kmh")).endsWith(REPORT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"N/S,E/W", "lat_dir,lon_dir", "NS,EW", "x,GPSLongitudeRef"})
  void stopsAtAHemisphere(String columns) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read("phone,time,lat,lon," + columns + "\n"))
        .withMessageContaining("may hold a hemisphere");
  }

  @Test
  void stopsAtRowsAboveTheHeader() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read("Reports, 2027\n" + ROW + HEADER + ROW))
        .withMessageContaining("line 2 looks like a row, but stands above the header on line 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,time,x,y,v,h                      | the header lacks
          phone;time;lon;lat;speed;heading     | another separator
          phone,time,lat,lon,speed (cm/s),cog  | (cm/s)' may be the speed
          """)
  void stopsAtASecondHeaderThatItCannotRead(String header, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER + ROW + header + "\n" + ROW))
        .withMessageContainingAll("line 3: ", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numero,ora,est,nord,v,rotta   | 007,1799168403,10.25,45.5,1.5,90
          numero,ora,nord,est,rotta,v   | 007,1799168403,45.5,10.25,90,1.5
          numero,ora,est,nord,v,rotta   | 007,1799168403,0,0,0,0
          numero,ora,est,nord,v,rotta   | 007,1799168403,,,,
          ora,numero,nord,est,v,rotta   | 1799168403,007,45.5,10.25,1.5,90
          numero,ora,nord,est           | 007,1799168403,45.5,10.25
          numero,ora,nord,est,v,rotta,c | 007,1799168403,45.5,10.25,1.5,90,
          numero;ora;nord;est;v;rotta   | 007;1799168403;45,5;10,25;1,5;90
          col1,col2,col3,col4,col5,col6 | 007,1799168403,10.25,45.5,1.5,90
          """)
  void stopsAtALineOfWordsThatMayBeTheHeaderOfTheRowBelow(String words, String row) {
    List<ReportCsv.Fields> rows = new ArrayList<>();
    byte[] csv = (HEADER + ROW + words + "\n" + row + "\n").getBytes(UTF_8);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new ReportCsv(new ByteArrayInputStream(csv), new FeedOptions().choices())
                    .split(rows::add))
        .withMessageContainingAll("line 3: ", "header", "--column");
    assertThat(rows).map(ReportCsv.Fields::line).containsExactly(2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void stopsAtAStrayQuoteAndNamesItsLine(String ending) {
    String above = "Reports\n" + HEADER.strip() + ",note\n" + ROW.strip() + ",\"a\nb\"\n\n";
    String row = ROW.strip() + ",x\n";
    for (String rest :
        List.of(
            ROW.strip() + ",\"open\n",
            ROW.strip() + ",\"open\n" + row.repeat(3),
            ROW.strip() + ",\"open\n" + row.repeat(5000),
            ROW.strip() + ",\"It sent\n" + ROW.strip() + ",6\"\n",
            ROW.strip() + ",\"6\" wide\n" + row,
            "\"x\n" + ROW.strip() + ",6\"\n",
            ",".repeat(20_000) + "x\n",
            "x".repeat(70_000) + "\n")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> read((above + rest).replace("\n", ending)))
          .withMessageStartingWith("line 6 ");
    }
  }

  /** Each line names its phone by its number, so a line that vanishes or is misread shows. */
  @Test
  void everyLineThatIsNoHeaderAndNotBlankIsOneRowUnlessAFaultStopsTheRun() throws IOException {
    String[] notes = {"x", "", "\"a,b\"", " \"a,b\" ", "6\"", "\"\"\"\""};
    String[] junk = {"time", "long,NULL,NULL,NULL,NULL", "q,1799168403"};
    String[] faults = {
      "\"x",
      "not,a,valid,row,either",
      "q,1799168403,45.5,10.25,\"open",
      "\"q,1799168403,45.5,10.25,x",
      "q,1799168403,\"45.5,10.25,x"
    };
    int stops = 0;
    for (int seed = 0; seed < 600; seed++) {
      Random random = new Random(seed);
      String ending = List.of("\n", "\r\n", "\r").get(random.nextInt(3));
      StringBuilder csv = new StringBuilder("phone,time,lat,lon,note" + ending);
      List<String> expected = new ArrayList<>();
      String position = ",1799168403,45.5,10.25,";
      int faulty = seed % 2 == 0 ? 0 : 2 + random.nextInt(38);
      for (int line = 2; line < 40; line++) {
        switch (line == faulty ? -1 : random.nextInt(10)) {
          case 0 -> csv.append(random.nextBoolean() ? " " : ",,,,");
          case 1 -> {
            boolean swapped = random.nextBoolean();
            csv.append(swapped ? "phone,time,lon,lat,note2" : "phone,time,lat,lon,note");
            position = swapped ? ",1799168403,10.25,45.5," : ",1799168403,45.5,10.25,";
          }
          case -1, 2, 3 -> {
            String[] lines = line == faulty ? faults : junk;
            csv.append(lines[random.nextInt(lines.length)]);
            expected.add("line " + line);
          }
          default -> {
            csv.append("p" + line + position + notes[random.nextInt(notes.length)]);
            expected.add("p" + line + " at 45.5");
          }
        }
        csv.append(ending);
      }
      try {
        assertThat(read(csv.toString()))
            .as("seed %d", seed)
            .map(
                row ->
                    row instanceof Report report
                        ? report.phone() + " at " + report.lat()
                        : row.toString().replaceAll(":.*", ""))
            .isEqualTo(expected);
      } catch (IllegalArgumentException e) {
        assertThat(e).as("seed %d", seed).hasMessageMatching("line " + faulty + "\\D.*");
        stops++;
      }
    }
    assertThat(stops).isBetween(200, 300);
  }

  @Test
  void followsEachHeaderOfFilesThatWereJoined() throws IOException {
    String swapped =
        "\uFEFF\"phone\",time,lon,lat,speed_kmh,heading\n007,1799168403,10.25,45.5,5.4,90\n";
    assertThat(read(HEADER + ROW + HEADER + ROW + swapped + HEADER + ROW))
        .containsExactly(REPORT, REPORT, REPORT, REPORT);
    assertThat(read(HEADER + ROW + "phone,time,x1,y1,lon,lat\n007,1799168403,1,2,10.25,45.5"))
        .endsWith(new Report("007", TIME, 45.5, 10.25, Double.NaN, Double.NaN));
    String fused = "line 2: it runs into the header of another file, with no line break";
    assertThat(read(HEADER + ROW.strip() + HEADER + ROW)).containsExactly(fused, REPORT);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER + ROW.strip() + swapped))
        .withMessage(fused);
  }

  @Test
  void aRowOfWordsWithNoFixIsOnlyABadRow() throws IOException {
    String csv = HEADER.strip() + ",driver,state,fix\nvan,,,,,,Bob,offline,none\n";
    assertThat(read(csv + ROW.strip() + ",Bob,on,gps\n")).hasSize(2).endsWith(REPORT);
  }

  @Test
  void aQuotedNoteMayHaveManyLinesAndCommas() throws IOException {
    String header = HEADER.strip() + ",note\n";
    for (String note :
        List.of(
            "Flat 2\n12 High St, Soho, London, W1, UK, near 4, top floor",
            "Flat 2\n12, 14, High St, Soho, London, W1, UK",
            "Readings\n1,2,45.5,10.25,5,6,7\n1,2,45.5,10.25,5,6,7",
            "a line\n".repeat(100))) {
      String row = ROW.strip() + ",\"" + note + "\"\n";
      assertThat(read(header + row + row)).containsExactly(REPORT, REPORT);
    }
  }

  @Test
  void aFileThatIsCutInsideItsLastLineIsAnError() throws IOException {
    String above = HEADER + ROW.repeat(10);
    for (int length = 1; length < ROW.strip().length(); length++) {
      String cut = above + ROW.substring(0, length);
      assertThatIOException().isThrownBy(() -> read(cut)).withMessageContaining("line 12");
    }
    assertThat(read(above + ROW.strip())).hasSize(11).containsOnly(REPORT);
  }

  @Test
  void nothingThatIsJoinedToGzipIsDropped() throws IOException {
    byte[] plain = (HEADER + ROW).getBytes(UTF_8);
    byte[] packed = gzip(HEADER + ROW);
    for (byte[] rest : List.of(plain, new byte[] {'\n'}, Arrays.copyOf(packed, 5))) {
      assertThatExceptionOfType(UncheckedIOException.class)
          .isThrownBy(() -> read(Bytes.concat(packed, rest)));
    }
    assertThatIOException()
        .isThrownBy(() -> read(Bytes.concat(plain, packed)))
        .withMessageContaining("line 3 starts gzip data");
    byte[] joined = Bytes.concat(packed, gzip(""), packed);
    for (int size = 1; size < joined.length; size++) {
      int most = size;
      InputStream trickle =
          new ByteArrayInputStream(joined) {
            @Override
            public synchronized int read(byte[] into, int offset, int length) {
              return super.read(into, offset, Math.min(length, most));
            }

            @Override
            public synchronized int available() {
              return 0;
            }
          };
      assertThat(read(trickle)).containsExactly(REPORT, REPORT);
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

  static List<Object> read(String csv) throws IOException {
    return read(csv.getBytes(UTF_8));
  }

  static List<Object> read(byte[] csv, String... args) throws IOException {
    return read(new ByteArrayInputStream(csv), args);
  }

  private static List<Object> read(InputStream in, String... args) throws IOException {
    FeedOptions options = CommandLine.populateCommand(new FeedOptions(), args);
    List<ReportCsv.Fields> records = new ArrayList<>();
    Optional.ofNullable(options.openPlan()).ifPresent(CellPlan::close);
    new ReportCsv(Gzip.unpack(in), options.choices()).split(records::add);
    List<Object> rows = new ArrayList<>();
    for (RowParser.Parsed row :
        new RowParser(options.zone())
            .parse(records, new PhoneHash(new byte[16], "", IdKind.UNSTATED)::of)) {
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
