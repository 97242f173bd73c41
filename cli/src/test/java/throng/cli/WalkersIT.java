package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small crowd that walks every way inside a named place, under the default holdback. */
class WalkersIT {
  private static final String DIR = "cluster";
  private static final int WALKERS = 150;

  /** Five deviations of the holdback, whose secret is new in each run. */
  private static final int NOISE = 60;

  @Test
  void walkersInsideAPlaceAreCounted(@TempDir Path home) throws Exception {
    Installed throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed");
    try {
      throng.ok("feed", "--dir", DIR, walk(home, Crowd.epoch(0), Crowd.epoch(1)));
      Path square = Files.writeString(home.resolve("square.json"), Crowd.SQUARE);
      JsonNode added = throng.ok("place", "add", square, "--dir", DIR, "--json").json().get(0);
      Instant from = Instant.parse(added.get("from").asText());
      throng.ok("feed", "--dir", DIR, walk(home, Crowd.epoch(1), from.plusSeconds(20)));

      JsonNode people =
          throng
              .ok("count", "--dir", DIR, "--place", "Café Square", "--from", from, "--json")
              .json()
              .get("people");

      assertThat(people.get("estimate").get("value").asInt())
          .isBetween(WALKERS - NOISE, WALKERS + NOISE);
      assertThat(WALKERS).isBetween(people.get("min").asInt() + 1, people.get("max").asInt());
    } finally {
      throng.ok("down", "--dir", DIR);
    }
  }

  /** Each paces 14 m to and fro, on one of eight headings. */
  private static Path walk(Path home, Instant from, Instant to) throws Exception {
    List<String> rows = new ArrayList<>();
    for (Instant time = from; time.isBefore(to); time = time.plusSeconds(10)) {
      int back = (int) (time.getEpochSecond() / 10 % 2);
      for (int phone = 0; phone < WALKERS; phone++) {
        double heading = Math.toRadians(phone % 8 * 45);
        double latitude = 45.1 + phone / 15 * 0.0002 + back * 0.000126 * Math.cos(heading);
        double longitude = 10.2 + phone % 15 * 0.0002 + back * 0.000178 * Math.sin(heading);
        rows.add(
            "p%d,%s,%s,%s,1.4,%d"
                .formatted(phone, time, latitude, longitude, (phone * 45 + back * 180) % 360));
      }
    }
    return Crowd.write(home, rows);
  }
}
