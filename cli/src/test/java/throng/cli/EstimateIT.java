package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a newcomer sees at the default settings, with a small crowd and then a large one. */
class EstimateIT {
  private static final String DIR = "cluster";
  private static final String AROUND = "--circle=10.2004,45.1004,300";

  @TempDir Path home;

  @Test
  void fiftyPhonesAreExplainedAndAThousandAreEstimated() throws Exception {
    Installed throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed");
    try {
      throng.ok("feed", "--dir", DIR, crowd(50, 0, 1));
      assertThat(throng.ok("count", "--dir", DIR, AROUND).out())
          .contains("no estimate", "held back", "--holdback 0");

      // The last minute comes after the carry in which the source settles.
      throng.ok("feed", "--dir", DIR, crowd(1000, 1, 11));
      assertThat(throng.ok("count", "--dir", DIR, AROUND).out())
          .containsPattern("people +about \\d");
      JsonNode answer =
          throng
              .ok("count", "--dir", DIR, AROUND, "--from=-1m", "--to=+1m", "--step=1m", "--json")
              .json();
      assertThat(answer.at("/series/0/count").asDouble()).isLessThan(1000);
      for (String figure : List.of("/series/0", "/series/1", "/mean", "/peak")) {
        assertThat(answer.at(figure + "/estimate/value").asInt()).as(figure).isBetween(900, 1000);
        assertThat(answer.at(figure + "/estimate/high").asInt()).as(figure).isBetween(950, 1200);
      }
    } finally {
      throng.ok("down", "--dir", DIR);
    }
  }

  private Path crowd(int phones, int from, int to) throws Exception {
    List<String> rows = new ArrayList<>();
    for (int epoch = from; epoch < to; epoch++) {
      int each = epoch;
      IntStream.range(0, phones)
          .forEach(phone -> rows.add(Crowd.row("p" + phone, Crowd.epoch(each))));
    }
    return Crowd.write(home, rows);
  }
}
