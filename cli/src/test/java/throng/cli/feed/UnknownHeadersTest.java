package throng.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static throng.cli.feed.ReportCsvTest.HEADER;
import static throng.cli.feed.ReportCsvTest.REPORT;
import static throng.cli.feed.ReportCsvTest.ROW;
import static throng.cli.feed.ReportCsvTest.read;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnknownHeadersTest {
  private static final String WORDS = "WARN,modem reset,link down,retrying\n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numero,ora,est,nord,v,rotta  | 007,1799168403,10.25,45.5,1.5,90
          ora,numero,nord,est,v,rotta  | 1799168403,007,45.5,10.25,1.5,90
          numero,ora,v,rotta,nord,est  | 007,1799168403,1.5,90,45.5,10.25
          numero,ora,nord,est          | 007,1799168403,45.5,10.25
          numero;ora;nord;est;v;rotta  | 007;1799168403;45.5;10.25;1.5;90
          col1,col2,col3,col4,col5,col6| 007,1799168403,10.25,45.5,1.5,90
          """)
  void stopsAtAHeaderOfUnknownNamesBeforeItMisreadsARow(String header, String row) {
    List<ReportCsv.Fields> rows = new ArrayList<>();
    byte[] csv = (HEADER + ROW + header + ("\n" + row).repeat(30) + "\n").getBytes(UTF_8);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new ReportCsv(new ByteArrayInputStream(csv), new FeedOptions().choices())
                    .split(rows::add))
        .withMessageContainingAll("line 3", "header");
    assertThat(rows).map(ReportCsv.Fields::line).isSubsetOf(2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,0", "-74,40.7", ","})
  void aRowThatShowsNothingDoesNotHideSuchAHeader(String position) {
    String swapped = "007,1799168403,10.25,45.5,1.5,90\n";
    String odd = "x,1799168403," + position + ",0,0\n";
    for (int at = 0; at < 10; at++) {
      String below =
          "numero,ora,est,nord,v,rotta\n" + swapped.repeat(at) + odd + swapped.repeat(10);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> read(HEADER + ROW + below))
          .withMessageContaining("line 3");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 50})
  void norDoRowsFromTheNextDegree(int rows) {
    String below =
        "numero,ora,est,nord,v,rotta\n"
            + "007,1799168403,10.25,44.99,1.5,90\n".repeat(rows)
            + "007,1799168403,10.25,45.5,1.5,90\n".repeat(30);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER + ROW + below))
        .withMessageContaining("line 3");
  }

  @Test
  void norDoesAnEarlierLineOfWords() {
    String below =
        "numero,ora,est,nord,v,rotta\n" + "007,1799168403,10.25,45.5,1.5,90\n".repeat(30);
    String odd = "x,1799168403,0,0,0,0\n";
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER + odd + WORDS + ROW.repeat(95) + below))
        .withMessageContaining("line 99");
  }

  @Test
  void norDoManyRowsWithABlankPosition() {
    String rows = "x,1799168403,,,,\n".repeat(2) + "007,1799168403,10.25,45.5,1.5,90\n";
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER + ROW + "numero,ora,est,nord,v,rotta\n" + rows.repeat(20)))
        .withMessageContaining("line 3");
  }

  @Test
  void norDoesARowThatFitsNowAndThen() {
    String wider = "007,1799168403,45.5,10.25,1.5,90,7\n".repeat(49) + ROW;
    String below = "numero,ora,nord,est,v,rotta,cella\n" + wider.repeat(3);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(HEADER + ROW + below))
        .withMessageContaining("line 3");
  }

  @Test
  void speedsThatLookLikeTheLatitudeAboveStopNothing() throws IOException {
    String south = "a,1799168403,44.9,10.25,5,90\n".repeat(7) + "a,1799168403,44.9,10.25,45,90\n";
    assertThat(read(HEADER + ROW + WORDS + south.repeat(20))).hasSize(162);
  }

  @Test
  void shortRowsAmongRowsWithNoFixStopNothing() throws IOException {
    String odd = "n,1799168403,0,0,0,0\nb,1799168403\n";
    for (String above : List.of(ROW, "x,1799168403,40.7,-74,0,0\n")) {
      String csv = HEADER + above + WORDS + odd.repeat(20) + ROW.repeat(200);
      assertThat(read(csv)).hasSize((int) csv.lines().count() - 1).endsWith(REPORT);
    }
  }

  @Test
  void aLineOfWordsAmongOtherBadRowsIsOnlyABadRow() throws IOException {
    String bad = "not,a,valid,row,at,all\n" + "a,never,45.5,10.25,,\n".repeat(5);
    assertThat(read(HEADER + ROW + bad + ROW + bad))
        .map(row -> row.equals(REPORT) ? "good" : row.toString().replaceAll("line |:.*", ""))
        .containsExactly(
            "good", "3", "4", "5", "6", "7", "8", "good", "10", "11", "12", "13", "14", "15");
  }

  @Test
  @ExpectedToFail(
      value = "feed-8: above rows that fit, a header of unknown names reads just as a bad row",
      withExceptions = AssertionError.class)
  void stopsAtAHeaderOfUnknownNamesThatChangesOnlyTheMotion() {
    String below =
        "numero,ora,nord,est,rotta,v\n" + "007,1799168403,45.5,10.25,90,1.5\n".repeat(30);
    assertThatIllegalArgumentException().isThrownBy(() -> read(HEADER + ROW + below));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,0", "40.7,-74", "10.25,45.5", ","})
  void oddPositionsOnEitherSideOfALineOfWordsStopNothing(String position) throws IOException {
    String odd = ("x,1799168403," + position + ",0,0\n").repeat(15);
    assertThat(read(HEADER + ROW + odd + WORDS + ROW.repeat(30))).hasSize(47).endsWith(REPORT);
    assertThat(read(HEADER + ROW + odd + WORDS + odd + ROW)).hasSize(33).endsWith(REPORT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,0", "40.7,-74", ","})
  void norDoThoseThatAreOnOnlyOneSide(String position) throws IOException {
    String odd = ("x,1799168403," + position + ",0,0\n").repeat(15);
    assertThat(read(HEADER + odd + WORDS + ROW.repeat(30))).hasSize(46).endsWith(REPORT);
    assertThat(read(HEADER + ROW + WORDS + odd + ROW)).hasSize(18).endsWith(REPORT);
  }
}
