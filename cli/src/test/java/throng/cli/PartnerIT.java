package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cli.Installed.Result;
import throng.model.Json;

/**
 * What a partner is given, on one real cluster: the map page and the examples. A crowd stands in a
 * named square, a bus drives east far from it, and the rest of the city is blank. The newest minute
 * has data, the one before it is a gap, and the eight before that have data.
 */
class PartnerIT {
  static final String DIR = "cluster";
  static final String PLACE = "<img src=x> \"Café\" & Co";
  static final int EPOCHS_A_MINUTE = 6;

  @TempDir static Path home;
  static Installed throng;
  static String url;
  static String key;

  /** The epoch after the newest. */
  static int now;

  @BeforeAll
  static void up() throws Exception {
    throng = new Installed(home);
    String square = Crowd.SQUARE.replace("\"Café Square\"", Json.MAPPER.writeValueAsString(PLACE));
    Path places = Files.writeString(home.resolve("places.geojson"), square);
    throng.ok("up", "--dir", DIR, "--clock", "feed", "--places", places, "--holdback", "0");
    url = throng.ok("status", "--dir", DIR, "--json").json().get("url").asText();
    key = Files.readString(home.resolve(DIR).resolve("partner.key")).strip();
    feed(8 * EPOCHS_A_MINUTE);
    now += EPOCHS_A_MINUTE;
    feed(EPOCHS_A_MINUTE);
  }

  @AfterAll
  static void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  static void feed(int epochs) throws Exception {
    List<String> rows = new ArrayList<>();
    for (int end = now + epochs; now < end; now++) {
      rows.addAll(Crowd.rows(now, now + 1));
      for (int seat = 0; seat < Crowd.SIZE; seat++) {
        rows.add("bus%d,%s,44.9,9.8,10,90".formatted(seat, Crowd.epoch(now).plusSeconds(9)));
      }
    }
    throng.ok("feed", "--dir", DIR, Crowd.write(home, rows));
  }

  /** The time of day at which an epoch starts, as the page shows it. */
  static String clock(int epoch) {
    return Crowd.epoch(epoch).toString().substring(11, 19);
  }

  @Nested
  class MapPage extends MapPageChecks {}

  @Nested
  class Examples {
    @Test
    void curlCallsEveryRoute() throws Exception {
      Result result = run(key, "sh", "curl.sh", PLACE);

      assertThat(result.code()).as(result.out()).isZero();
      assertThat(result.out())
          .contains(
              "\"service_area\"",
              "\"FeatureCollection\"",
              "\"people\":{\"count\":40,",
              "time,count,min,max",
              Crowd.epoch(now) + ",40,40,40,40,true,40",
              "\"cells\":{");
    }

    @Test
    void pythonTellsACrowdFromCalmAndFromWhatIsWithheld() throws Exception {
      assertThat(alert(key, "10.2004", 30).out())
          .contains("counted    40 (40 to 40)", "predicted  40 (", "CROWD: about 40 people");
      assertThat(alert(key, "10.2004", 1000).out()).contains("CALM");
      assertThat(alert(key, "9.7", 5).out()).contains("predicted  withheld");
      assertThat(alert(key, "10.2004", 41).out()).contains("UNKNOWN: up to");
      assertThat(alert(key, "10.379", 1000).out()).contains("UNKNOWN: part of the circle");
    }

    @Test
    void pythonCallsNothingCalmIfReportsWereLost() throws Exception {
      String verdict =
          "from crowd_alert import verdict; print(verdict({'coverage': 0.75, 'clipped': False,"
              + " 'withheld_at_most': 0, 'peak': {'count': 30, 'estimate': {'value': 30}}}, 35))";

      assertThat(run(key, "python3", "-B", "-c", verdict).out())
          .startsWith("UNKNOWN: some reports");
      assertThat(run(key, "python3", "-B", "-c", verdict.replace("0.75", "None")).out())
          .startsWith("UNKNOWN: some reports");
    }

    @Test
    void camaraGetsATokenAndCallsBothApis() throws Exception {
      Result result = run(key, "sh", "camara.sh", "first", "45.1", "10.2004");

      assertThat(result.code()).as(result.out()).isZero();
      assertThat(result.out())
          .contains("{\"status\":\"SUPPORTED_AREA\",\"count\":40}", "DENSITY_ESTIMATION");
    }

    @Test
    void allFailInTheGatewaysWords() throws Exception {
      Result camara = run(key, "sh", "camara.sh", "second", "45.1", "10.2004");
      assertThat(camara.code()).isNotZero();
      assertThat(camara.out()).contains("invalid_client").doesNotContain("How many");

      Result curl = run(key, "sh", "curl.sh", "Nowhere");
      assertThat(curl.code()).isNotZero();
      assertThat(curl.out()).contains("no place is called");

      Result python = alert("wrong", "10.2004", 30);
      assertThat(python.code()).isNotZero();
      assertThat(python.out()).startsWith("HTTP 401: ").doesNotContain("Traceback");
    }

    private Result alert(String key, String longitude, int over) throws Exception {
      return run(
          key, "python3", "crowd_alert.py", "--lon=" + longitude, "--lat=45.1", "--over=" + over);
    }

    /** Runs an example from the release archive. Its errors are in the result's {@code out}. */
    private Result run(String key, String... command) throws Exception {
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .directory(throng.shipped("examples").toFile())
              .redirectErrorStream(true);
      builder.environment().putAll(Map.of("THRONG_URL", url, "THRONG_KEY", key));
      Process process = builder.start();
      String out = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Result(process.waitFor(), out, "");
    }
  }
}
