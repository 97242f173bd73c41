package throng.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Report;

/** A CSV whose rows name a cell in place of a position. */
class CellEventsTest {
  private static final long TIME = 1_799_168_403_000L;
  private static final String HEADER = "user_id,timestamp,cell_id\n";
  private static final String ROW = "p1,2027-01-05T17:00:03Z,north\n";
  private static final Report AT_CELL =
      new Report("p1", TIME, 45.5, 10.25, Double.NaN, Double.NaN, 820);

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + ROW,
        "Events\n\n" + HEADER + "\n" + HEADER + ROW,
        "phone;user_id;time;CGI;range;azimuth\np1;x;1799168403;222-1-10-North;9;90\n",
        "phone,time,mcc,mnc,lac,ci\np1,1799168403,222,01,10,twin\n",
        "user_id,timestamp,mcc,mnc,cell_id,latitude,longitude,loc_error\np1,1799168403,262,7,north,,,\n",
        "phone,time,cell,lat,lon\np1,1799168403,north,45.1,10.1\n"
      })
  void anEventIsAtItsCell(String csv) throws IOException {
    assertThat(read(csv)).containsExactly(AT_CELL);
  }

  @Test
  void aPositionOfItsOwnIsUsedIfItHasAnAccuracyOrNoCell() throws IOException {
    String rows = "p1,1799168403,north,45.1,10.1,30\np1,1799168403,,45.1,10.1,\n";

    assertThat(read("user_id,timestamp,cell_id,latitude,longitude,loc_error\n" + rows))
        .containsExactly(
            new Report("p1", TIME, 45.1, 10.1, Double.NaN, Double.NaN, 30),
            new Report("p1", TIME, 45.1, 10.1, Double.NaN, Double.NaN));
  }

  @Test
  void aRowWithNoKnownCellIsInvalidByItsLine() throws IOException {
    assertThat(read(HEADER + "p1,1799168403,south\np1,1799168403,\np1,1799168403,twin\n" + ROW))
        .containsExactly(
            "line 2: cell 'south' is not in the plan",
            "line 3: cell is missing",
            "line 4: cell 'twin' is in several places in the plan; give its [mcc, net, area]",
            AT_CELL);
  }

  @Test
  void aJoinedFileMayOrderItsColumnsAnotherWay() throws IOException {
    assertThat(read(HEADER + ROW + "cell_id,user_id,timestamp\nnorth,p1,1799168403\n"))
        .containsExactly(AT_CELL, AT_CELL);
  }

  @Test
  void whatCouldLoseRowsIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(ROW + HEADER + ROW))
        .withMessageContaining("above the header");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER + ROW + "a,b,c\n" + ROW))
        .withMessageContaining("may be the header");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER + "p1,1799168403,\"north\np2,1799168403,north\"\n"))
        .withMessageContaining("opens a quote");
    assertThatIOException()
        .isThrownBy(() -> read(HEADER + ROW.repeat(20) + "p1,1799168403,no"))
        .withMessageContaining("cut short");
  }

  @Test
  void anyColumnMayBeNamedButOnlyWithAPlan() throws IOException {
    byte[] csv = (HEADER + ROW).getBytes(UTF_8);

    assertThat(read(HEADER.replace("cell_id", "site") + ROW, "--column", "cell=site"))
        .containsExactly(AT_CELL);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReportCsvTest.read(csv))
        .withMessageContaining("give --cells");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReportCsvTest.read(csv, "--column", "cell=cell_id"))
        .withMessageContaining("needs --cells");
  }

  private List<Object> read(String csv, String... options) throws IOException {
    Path plan =
        Files.writeString(
            folder.resolve("plan.csv"),
            """
            mcc,net,area,cell,lat,lon,range
            222,1,10,north,45.5,10.25,1000
            222,1,10,twin,45.5,10.25,1000
            222,1,11,twin,45.0,10.00,1000
            """);
    List<String> all = new ArrayList<>(List.of(options));
    all.addAll(List.of("--cells", plan.toString()));
    return ReportCsvTest.read(csv.getBytes(UTF_8), all.toArray(String[]::new));
  }
}
