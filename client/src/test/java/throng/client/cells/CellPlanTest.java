package throng.client.cells;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.input.Cells.Site;
import throng.client.input.Cells.UnknownCellException;
import throng.model.Wgs84;

class CellPlanTest {
  private static final long NOW = time("2027-01-05T17:00:00Z");
  private static final String HEADER = "cell_id,lat,lon,azimuth,beam_width,range\n";
  private static final String ROW = "17,45.5,10.25,90,120,1500\n";
  private static final double NORTH = Wgs84.metresPerDegreeOfLatitude(45.5);
  private static final double EAST = Wgs84.metresPerDegreeOfLongitude(45.5);

  private final List<String> notes = new ArrayList<>();
  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"90, 120, 120", "200, 65, 120", "-45, 33, 66", "10, 180, 180", "0, 360, 360"})
  void aSectorsMiddleAndAccuracyAreThoseOfItsPhones(int azimuth, int beam, int served)
      throws Exception {
    Site site =
        plan(HEADER + "17,45.5,10.25,%s,%s,1500".formatted(azimuth, beam)).locate("17", NOW);
    Random random = new Random(1);
    int phones = 20_000;
    double east = 0;
    double north = 0;
    double near = 0;
    for (int i = 0; i < phones; i++) {
      double angle = Math.toRadians(azimuth + served * (random.nextDouble() - 0.5));
      double out = 1500 * Math.sqrt(random.nextDouble());
      double x = out * Math.sin(angle) - (site.lon() - 10.25) * EAST;
      double y = out * Math.cos(angle) - (site.lat() - 45.5) * NORTH;
      east += x / phones;
      north += y / phones;
      near += Math.hypot(x, y) < site.accuracy() ? 1.0 / phones : 0;
    }

    assertThat(Math.hypot(east, north)).isLessThan(15);
    assertThat(near).isBetween(0.65, 0.76);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF\"Cell ID\";\"Latitude\";Longitude;Azimuth (deg);HBW;Range [km]\r\n17;45,5;10,25;90;120;1,5\r\n",
        "Cells of the north\n\n" + HEADER + "\n,,,,,\n" + ROW + HEADER + ROW,
        "range\tlon\tlat\tbearing\tcgi\tnote\n1500.0\t10.25\t45.5\t90\t017.0\t\"two\nlines\"\n",
        "cell_id,latitude,longitude,altitude,antenna_height,directionality,azimuth_angle,elevation_angle,"
            + "horizontal_beam_width,vertical_beam_width,power,range,frequency,technology,valid_date_start,"
            + "valid_date_end,cell_type\n17,45.5,10.25,20,30,1,90,5,65,9,10,1500,800,LTE,2026-01-01T00:00:00,,macrocell\n"
      })
  void aPlanMayBeWrittenInManyWays(String text) throws Exception {
    assertThat(plan(text).locate("17", NOW)).isEqualTo(plan(HEADER + ROW).locate("17", NOW));
  }

  @Test
  void anAntennaThatIsNotDirectionalServesAllAround() throws Exception {
    Site site =
        plan("cell_id,lat,lon,directionality,azimuth_angle,range\n17,45.5,10.25,0,90,1000\n")
            .locate("17", NOW);

    assertThat(site).isEqualTo(new Site(45.5, 10.25, 820));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "radio,mcc,net,area,cell,unit,lon,lat,range,samples,changeable,created,updated,averageSignal\n"
      })
  void openCellIdsCellsAreNamedWholeOrByANumberThatNoOtherHas(String header) throws Exception {
    Path file = folder.resolve("222.csv.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      String rest = ",1000,3,1,1459692342,1459692342,0\n";
      out.write(
          (header
                  + ("GSM,222,1,10,7,0,10.25,45.5" + rest)
                  + ("GSM,222,1,11,7,0,10.5,45.5" + rest)
                  + ("LTE,222,1,11,8,0,10.75,45.5" + rest))
              .getBytes(UTF_8));
    }
    CellPlan plan = new CellPlan(file, CellPlan.Options.DEFAULT, notes::add);

    assertThat(plan.locate("222-01-10-7", NOW)).isEqualTo(new Site(45.5, 10.25, 820));
    assertThat(plan.locate("222:1:11:7", NOW).lon()).isEqualTo(10.5);
    assertThat(plan.locate("8", NOW).lon()).isEqualTo(10.75);
    assertUnknown(plan, "-8", NOW, "not in the plan");
    assertUnknown(plan, "7", NOW, "several places");
    assertUnknown(plan, "222-11-0-7", NOW, "not in the plan");
  }

  @Test
  void aCellIsWhereItWasAtTheEventsTime() throws Exception {
    Path file =
        Files.writeString(
            folder.resolve("plan.csv"),
            """
            cell_id,lat,lon,range,valid_date_start,valid_date_end
            a,45,11,1000,2027-02-01,2027-02-02
            a,45,10,1000,2027-01-01T00:00:00,
            a,45,12,1000,2027-03-01T12:00:00Z,9999-12-31
            """);
    CellPlan plan =
        new CellPlan(file, new CellPlan.Options(ZoneId.of("Europe/Rome"), Double.NaN), notes::add);

    assertUnknown(plan, "a", time("2026-12-31T22:59:59Z"), "not for this time");
    assertThat(plan.locate("A", time("2026-12-31T23:00:00Z")).lon()).isEqualTo(10);
    assertThat(plan.locate("a", time("2027-02-02T22:59:59Z")).lon()).isEqualTo(11);
    assertThat(plan.locate("a", time("2027-02-02T23:00:00Z")).lon()).isEqualTo(10);
    assertThat(plan.locate("a", time("2027-03-01T12:00:00Z")).lon()).isEqualTo(12);
  }

  @Test
  void cellsThatCannotBePlacedAreNamedAndNeverPassForFixes() throws Exception {
    String text =
        HEADER + ROW + "1,,,0,65,900\n2,45,10,0,65,0\n3,45,10,0,65,900\n3,46,10,0,65,900\n";
    CellPlan plan = plan(text);

    assertThat(notes)
        .anyMatch(note -> note.contains("line 3, have no id or no position"))
        .anyMatch(note -> note.contains("line 4, have no range"))
        .anyMatch(note -> note.contains("1 of its cells are in two places"));
    assertThat(plan.report("p", NOW, "1").lat()).isNaN();
    assertThat(plan.report("p", NOW, "2").accuracy()).isInfinite();
    assertUnknown(plan, "3", NOW, "several places");
    CellPlan.Options ranged = new CellPlan.Options(ZoneId.of("UTC"), 900);
    assertThat(
            new CellPlan(folder.resolve("plan.csv"), ranged, notes::add)
                .locate("2", NOW)
                .accuracy())
        .isCloseTo(460, within(10.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          18,95,10,0,65,900 | line 3: lat '95' is not from -90 to 90
          18,45,10,NE,65,900 | line 3: azimuth 'NE' is not a number
          18,45,10,511,65,900 | azimuth '511'
          18,45.5,10,0,65,"1,200" | thousands separator
          18,45,10,0,65,1,200 | line 3: it has 7 fields
          18,45,10 | line 3: it has 3 fields
          2.22E+13,45,10,0,65,900 | rounded by a spreadsheet
          """)
  void aBadRowRefusesThePlanByItsLine(String row, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> plan(HEADER + ROW + row))
        .withMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name,x,y/a,10,45 | with the columns cell_id, lat and lon
          cell_id,lat,lon/a,45,10 | --cell-range
          cell_id,lat,lon,range/a,45,10,1.5 | range_km
          cell_id,lat,lon,range | no cell with
          cell_id,lat,lon,range,range/a,45,10,100,200 | two columns could be the range
          cell_id,lat,lon,range,valid_from/a,45,10,100,01.02.2027 | is not one time
          cell_id,lat,lon,range,note/a,45,10,100,"x/b,45,10,100,y" | takes in the rows
          """)
  void aFileThatIsNoPlanIsRefused(String lines, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> plan(lines.replace('/', '\n')))
        .withMessageContaining(cause);
  }

  @Test
  void aChangedFileIsReadOnceItIsAtRestAndABadOneChangesNothing() throws Exception {
    CellPlan plan = plan(HEADER + ROW);
    Path file = Files.writeString(folder.resolve("plan.csv"), HEADER + "new" + ROW);
    plan.poll();
    assertUnknown(plan, "new17", NOW, "not in the plan");
    plan.poll();
    Site site = plan.locate("new17", NOW);
    assertUnknown(plan, "17", NOW, "not in the plan");

    notes.clear();
    Files.writeString(file, HEADER + "17,45");
    for (int poll = 0; poll < 8; poll++) {
      if (poll == 4) {
        Files.delete(file);
      }
      plan.poll();
    }

    assertThat(plan.locate("new17", NOW)).isEqualTo(site);
    assertThat(notes).hasSize(2).allMatch(note -> note.contains("the plan before it stands"));
  }

  @Test
  void eachOfManyCellsIsFoundAndNoOther() throws Exception {
    StringBuilder text = new StringBuilder("cell_id,lat,lon,range\n");
    for (int cell = 0; cell < 100_000; cell++) {
      text.append(22201_000_000_000L + cell).append(",-33.5,").append(cell / 300.0 - 170);
      text.append(",500\n");
    }
    CellPlan plan = plan(text.toString());

    for (int cell = 0; cell < 100_000; cell++) {
      double lon = plan.report("p", NOW, Long.toString(22201_000_000_000L + cell)).lon();
      assertThat(lon).isCloseTo(cell / 300.0 - 170, within(1e-5));
      assertThat(plan.report("p", NOW, Long.toString(22202_000_000_000L + cell)).lon()).isNaN();
    }
  }

  private CellPlan plan(String text) throws IOException {
    Path file = Files.writeString(folder.resolve("plan.csv"), text);
    return new CellPlan(file, CellPlan.Options.DEFAULT, notes::add);
  }

  private static void assertUnknown(CellPlan plan, String cell, long time, String cause) {
    assertThatExceptionOfType(UnknownCellException.class)
        .isThrownBy(() -> plan.locate(cell, time))
        .withMessageContaining(cause);
  }

  private static long time(String text) {
    return Instant.parse(text).toEpochMilli();
  }
}
