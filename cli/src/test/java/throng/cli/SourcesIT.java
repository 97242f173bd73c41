package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.cli.Installed.Result;

/** What the operator sees of sources, and does to them. A replay makes every epoch exact. */
class SourcesIT {
  private static final String DIR = "cluster";

  @TempDir Path home;
  private Installed throng;

  @AfterEach
  void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  void eachCommandNamesTheSourceItsRuleAndWhatToDo() throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed");
    Result fed = feed(Crowd.rows(Crowd.LARGE, 0, 8), "west");
    assertThat(fed.code()).isZero();
    assertThat(fed.out()).contains("source     west, complete");
    assertThat(fed.err()).doesNotContain("not complete");
    assertThat(count(7).get("complete").asBoolean()).isTrue();
    assertThat(throng.ok("source", "list", "--dir", DIR).out()).containsPattern("west +yes");

    assertThat(throng.refused("source", "set", "west", "max-delay=0s", "--dir", DIR))
        .contains("from 1s");
    throng.ok("source", "set", "west", "min-phones=1000", "--dir", DIR);
    fed = feed(Crowd.rows(Crowd.LARGE, 8, 12), "west");
    assertThat(fed.code()).isZero();
    assertThat(fed.err())
        .contains("source west is not complete (min-phones)", "source set west min-phones=");
    assertThat(count(11).get("complete").toString()).isEqualTo("false");

    throng.ok("source", "retire", "west", "--dir", DIR);
    assertThat(throng.refused("source", "retire", "west", "--dir", DIR)).contains("no source");
    fed = feed(everyThreeMinutes(20, 80), "rare");
    assertThat(fed.code()).isOne();
    assertThat(fed.err()).contains("most phones could not be counted", "throng set carry=");

    assertThat(throng.ok("cert", "revoke", "feed", "--dir", DIR).out())
        .contains("Ended its source, rare");
  }

  /** By twenty years, and by four minutes, so that the wrong times lie inside the recording. */
  @ParameterizedTest
  @CsvSource({"-63072000, false", "-63072000, true", "-24, false", "-24, true"})
  void aSpellOfWrongClocksInARecordingIsNotComplete(int skew, boolean byPhone) throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed");
    int phones = 3000;
    List<String> rows = new ArrayList<>(Crowd.rows(phones, 0, 80));
    // A tenth of the phones for a minute are under 1% of the rows.
    for (int row = 30 * phones; row < 36 * phones; row += 10) {
      rows.set(row, Crowd.row("p" + row % phones, Crowd.epoch(row / phones + skew)));
    }
    if (byPhone) {
      Collections.sort(rows);
    }
    assertThat(feed(rows, "west").code()).isZero();

    assertThat(count(29).get("complete").toString()).isEqualTo("true");
    assertThat(count(35).get("complete").toString()).isEqualTo("false");
    assertThat(count(79).get("complete").toString()).isEqualTo("true");
  }

  /** The rows with no id are under 1% of the source's, and 5% of their town's. */
  @Test
  void aRowWithNoIdIsMissedWhereItIs() throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed");
    List<String> rows = new ArrayList<>();
    for (int epoch = 0; epoch < 8; epoch++) {
      for (int phone = 0; phone < 50_000; phone++) {
        String row = Crowd.row(phone < 400 ? "NULL" : "p" + phone, Crowd.epoch(epoch));
        rows.add(phone < 8000 ? row : row.replace(",10.2004,", ",9.8,"));
      }
    }
    feed(rows, "west");

    assertThat(count(7).at("/peak/count").asInt()).isCloseTo(7600, within(150));
    assertThat(count(7).get("complete").toString()).isEqualTo("false");
  }

  @Test
  void soIsOneWithNoPositionInItsOwnEpochWhateverTheFilesOrder() throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed");
    List<String> rows = new ArrayList<>(Crowd.rows(3000, 0, 18));
    rows.replaceAll(row -> row.contains("5,2027") ? row.replace("45.1004,10.2004", ",") : row);
    Collections.sort(rows);
    feed(rows, "west");

    assertThat(count(9).at("/peak/count").asInt()).isCloseTo(2700, within(150));
    assertThat(count(9).get("complete").toString()).isEqualTo("false");
  }

  /** Each epoch has another eighteenth of the phones. */
  private static List<String> everyThreeMinutes(int from, int to) {
    return IntStream.range(from * Crowd.LARGE, to * Crowd.LARGE)
        .mapToObj(
            i ->
                Crowd.row(
                    "rare" + i % (18 * Crowd.LARGE),
                    Crowd.epoch(0).plusMillis(i * 10_000L / Crowd.LARGE)))
        .toList();
  }

  private Result feed(List<String> rows, String source) throws Exception {
    return throng.run(
        "feed", "--dir", DIR, "--source", source, "--part=0/1", Crowd.write(home, rows));
  }

  private JsonNode count(int epoch) throws Exception {
    String from = "--from=" + Crowd.epoch(epoch);
    String to = "--to=" + Crowd.epoch(epoch + 1);
    return throng.ok("count", "--dir", DIR, Crowd.CIRCLE, from, to, "--json").json();
  }
}
