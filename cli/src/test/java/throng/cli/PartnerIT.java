package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static throng.cli.Reference.range;
import static throng.cli.Reference.value;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  static final int HORIZON = 15 * EPOCHS_A_MINUTE;

  @TempDir static Path home;
  static Installed throng;
  static String url;
  static String key;
  static Reference reference;

  /** The epoch after the newest. */
  static int now;

  @BeforeAll
  static void up() throws Exception {
    throng = new Installed(home);
    String square = Crowd.SQUARE.replace("\"Café Square\"", Json.MAPPER.writeValueAsString(PLACE));
    Path places = Files.writeString(home.resolve("places.geojson"), square);
    throng.ok("up", "--dir", DIR, "--clock", "feed", "--places", places);
    url = throng.ok("status", "--dir", DIR, "--json").json().get("url").asText();
    key = Files.readString(home.resolve(DIR).resolve("partner.key")).strip();
    reference =
        new Reference(url, throng.ok("key", "create", "reference", "--dir", DIR).out().strip());
    throng.ok("set", "scale=3", "--dir", DIR);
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
      rows.addAll(Crowd.rows(Crowd.LARGE, now, now + 1));
      for (int seat = 0; seat < Crowd.LARGE; seat++) {
        rows.add("bus%d,%s,44.9,9.8,10,90".formatted(seat, Crowd.epoch(now).plusSeconds(9)));
      }
    }
    throng.ok("feed", "--dir", DIR, Crowd.write(home, rows));
  }

  /** The time of day at which an epoch starts, as the page shows it. */
  static String clock(int epoch) {
    return Crowd.epoch(epoch).toString().substring(11, 19);
  }

  /** What the page must say of the place in an epoch. */
  static String present(int epoch) throws Exception {
    return value(reference.place(epoch, epoch + 1, "").get("people")) + " phones present";
  }

  /** And of its peak so far. */
  static String pastPeak() throws Exception {
    return "Peak " + value(reference.place(0, now, "10s").get("peak"));
  }

  /** And of the newest epoch's objects, which are the crowd's, the bus's and the rest. */
  static String regionsNote() throws Exception {
    List<String> objects =
        throng
            .ok("dump", "--dir", DIR, "--from", Crowd.epoch(now - 1))
            .out()
            .lines()
            .skip(1)
            .toList();
    long moving = objects.stream().filter(line -> line.contains(",12,0,")).count();
    assertThat(moving).isBetween(1L, objects.size() - 1L);
    return "%d in view, %d moving".formatted(objects.size(), moving);
  }

  @Nested
  class MapPage extends ControlRoomChecks {
    @Test
    void withAScaleTheBoardIsInPeopleAndALimitMeansTheSameCrowdInPhones() throws Exception {
      int phones = reference.place(now - 1, now, "").at("/peak/estimate/value").asInt();
      browser.open(url + "/#view=board&scaled=1&key=" + key);
      browser.awaitText("#cards .now", String.format(Locale.ROOT, "%,d", 3 * phones));
      browser.find("#limit").sendKeys(Integer.toString(2 * phones));
      browser.awaitText("#board", "Limit for all, in people", "Over the limit");

      browser.choose("#unit", "Phones");

      browser.awaitText("#cards .now", String.format(Locale.ROOT, "%,d", phones));
      browser.awaitText("#board", "Limit for all, in people", "Over the limit");
      assertThat(Double.parseDouble(browser.find("#cards .limit").getDomAttribute("placeholder")))
          .isCloseTo(2.0 * phones / 3, within(0.1));
    }

    @Test
    void andALimitInPhonesMeansTheSameCrowdInPeople() throws Exception {
      int phones = reference.place(now - 1, now, "").at("/peak/estimate/value").asInt();
      browser.open(url + "/#view=board&scaled=1&limit=" + 2 * phones + "&key=" + key);
      browser.awaitText("#board", "Limit for all, in phones", "Under the limit");

      browser.choose("#unit", "People");

      browser.awaitText("#cards .now", String.format(Locale.ROOT, "%,d", 3 * phones));
      browser.awaitText("#board", "Limit for all, in phones", "Under the limit");
    }

    @Test
    void excludedGroundIsNamedAndNotShownAsEmpty() throws Exception {
      alterAnswers(
          "Response.json((all => ({...all, excluded: 1, cells: all.cells"
              + " && {...all.cells, excluded: all.cells.count.map(row => row.map(() => 1))}}))"
              + "(await response.json()))");

      assertThat(browser.awaitText("#moment", "Excluded")).doesNotContain("present");
      browser.find(".heat-excluded" + DRAWN);
    }
  }

  @Nested
  class Examples {
    @Test
    void curlCallsEveryRoute() throws Exception {
      JsonNode present = reference.place(now - 1, now, "").get("people");
      JsonNode next = reference.place(now, now + HORIZON, "1m").at("/series/0");

      Result result = run(key, "sh", "curl.sh", PLACE);

      assertThat(result.code()).as(result.out()).isZero();
      assertThat(result.out())
          .contains(
              "\"service_area\"",
              "\"FeatureCollection\"",
              "\"people\":" + present,
              "time,count,min,max",
              Stream.of("time", "count", "min", "max", "peak", "predicted", "forecast")
                  .map(name -> next.get(name).asText())
                  .collect(Collectors.joining(",")),
              "\"cells\":{");
    }

    @Test
    void pythonTellsACrowdFromCalmAndFromWhatIsWithheld() throws Exception {
      JsonNode present = reference.circle(now - 1, now, "").get("people");

      assertThat(alert(key, "10.2004", 200).out())
          .contains(Crowd.epoch(now - 1) + "  CROWD: about %s phones".formatted(value(present)));
      assertThat(alert(key, "10.2004", present.at("/estimate/high").asInt() - 1).out())
          .contains("UNKNOWN: up to ");
      assertThat(alert(key, "10.2004", 10_000).out()).contains("CALM");
      assertThat(alert(key, "9.7", 5).out()).contains("WITHHELD");
      assertThat(alert(key, "10.379", 1000).out())
          .as("partly outside")
          .contains("UNKNOWN: phones may be missing");
    }

    @Test
    void theCommandReachesBatchesHeatMapsAndWatches() throws Exception {
      JsonNode people = reference.place(now - 1, now, "").at("/people/estimate");
      String range = "(%s to %s)".formatted(people.get("low"), people.get("high"));

      assertThat(throng.ok("count", "--dir", DIR, "--place", PLACE).out())
          .startsWith("About %s phones present %s".formatted(people.get("value"), range));
      assertThat(throng.ok("count", "--dir", DIR, "--places", "*", "--usual").out())
          .contains("USUAL", PLACE + "  " + people.get("value") + " " + range);
      assertThat(
              throng
                  .ok(
                      "count",
                      "--dir",
                      DIR,
                      "--grid",
                      "--cell=25600",
                      "--from=-1m",
                      "--to=now",
                      "--time-zone=Asia/Tokyo")
                  .out())
          .startsWith("west,south")
          .contains("+09:00,");

      Result watched =
          run(
              key,
              "sh",
              "-c",
              "\"$0\" count --url \"$THRONG_URL\" --places '*' --after \"$1\" | head -n 2",
              throng.shipped("bin/throng").toString(),
              Crowd.epoch(0).toString());
      assertThat(watched.out())
          .contains(Crowd.epoch(1) + "  " + PLACE + "  About ", Crowd.epoch(2) + "  ");

      Process alerts =
          throng
              .command("count", "--dir", DIR, "--place", PLACE, "--to=+15m", "--above=50")
              .start();
      try {
        assertThat(alerts.inputReader(UTF_8).readLine())
            .contains(
                "now above 50: about %s %s; forecast above 50"
                    .formatted(people.get("value"), range));
      } finally {
        alerts.destroyForcibly();
      }
    }

    @Test
    void gdalReadsLiveLayersWithTheKeyInAHeader() throws Exception {
      assumeTrue(
          "true".equals(System.getenv("CI"))
              || run(key, "sh", "-c", "command -v ogrinfo").code() == 0);
      JsonNode mean = reference.place(now - 1, now, "").at("/mean/estimate/value");
      String steps = "&from=-1m&to=now&step=30s&format=geojson";

      assertThat(
              layer(
                  "GDAL_HTTP_HEADERS=Authorization: Bearer " + key,
                  "counts?places=*&format=geojson"))
          .contains("Feature Count: 1", "estimate (Integer) = " + mean, "POLYGON ((");
      assertThat(layer("GDAL_HTTP_USERPWD=any:" + key, "counts?places=*&flat=true" + steps))
          .contains("Feature Count: 2", "time: DateTime", "to: DateTime", "unit (String) = phones");
      assertThat(layer("GDAL_HTTP_USERPWD=any:" + key, "grid?cell=25600" + steps))
          .contains("time: DateTime", "to: DateTime", "estimate: Integer");
    }

    private String layer(String setting, String address) throws Exception {
      return run(key, "env", setting, "ogrinfo", "-ro", "-al", url + "/v1/" + address).out();
    }

    @Test
    void camaraGetsATokenAndCallsBothApis() throws Exception {
      String devices = value(reference.circle(now - 1, now, "").get("people"));

      Result result = run(key, "sh", "camara.sh", "first", "45.1", "10.2004");

      assertThat(result.code()).as(result.out()).isZero();
      assertThat(result.out())
          .contains(
              "{\"status\":\"SUPPORTED_AREA\",\"count\":" + devices + "}", "DENSITY_ESTIMATION");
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

    @Test
    void pythonIsCalmOnlyIfBothStatesAreBelow() throws Exception {
      String program =
          """
          from crowd_alert import verdict
          for now, ahead in ("excluded", "below"), ("below", "excluded"), ("below", "below"):
              alert = {"present": {"state": now}, "forecast": {"state": ahead}}
              print(verdict({"alert": alert}).partition(":")[0])
          """;

      assertThat(run(key, "python3", "-B", "-c", program).out().lines())
          .containsExactly("UNKNOWN", "UNKNOWN", "CALM");
    }

    @Test
    void pythonSaysWhatIsExpectedPossibleOrUnknown() throws Exception {
      String program =
          """
          from crowd_alert import verdict
          for ahead in "above", "possible", "unknown":
              forecast = {"state": ahead, "estimate": {"value": 2100, "high": 2500}}
              print(verdict({"alert": {"present": {"state": "below"}, "forecast": forecast}}))
          """;

      assertThat(run(key, "python3", "-B", "-c", program).out().lines())
          .containsExactly(
              "CROWD: about 2,100 phones are expected",
              "UNKNOWN: up to 2,500 phones may come",
              "UNKNOWN: there is no estimate");
    }

    private Result alert(String key, String longitude, int over) throws Exception {
      return run(
          key,
          "python3",
          "crowd_alert.py",
          "--once",
          "--lon=" + longitude,
          "--lat=45.1",
          "--over=" + over);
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
