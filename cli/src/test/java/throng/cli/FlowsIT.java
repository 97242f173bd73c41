package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Flows from reports to a partner's commands and page, on one real cluster. Riders from the west
 * and the north wait ten minutes at a station, and then go to work in the centre.
 */
class FlowsIT {
  private static final String DIR = "cluster";
  private static final String STATION = "<img src=x> & Co";
  private static final Instant START = Instant.parse("2027-01-05T07:40:00Z");
  private static final int FROM_WEST = 900;
  private static final int FROM_NORTH = 450;
  private static final Object[] HOUR = {"--dir", DIR, "--from", "2027-01-05 08:00"};

  @TempDir static Path home;
  private static Installed throng;

  @BeforeAll
  static void commute() throws Exception {
    throng = new Installed(home);
    Path stops =
        Files.writeString(
            home.resolve("stops.csv"), "id,name,lat,lon,radius\nquay," + STATION + ",45,10,200\n");
    Path zones = throng.shipped("examples/halvern-zones.geojson");
    throng.ok(
        "up",
        "--dir",
        DIR,
        "--clock",
        "feed",
        "--epoch",
        "1m",
        "--flows",
        "--zones",
        zones,
        "--places",
        stops);
    List<String> rows = new ArrayList<>();
    for (int minute = 0; minute < 115; minute++) {
      for (int phone = 0; phone < FROM_WEST + FROM_NORTH; phone++) {
        String lives = phone < FROM_WEST ? "45,9.8" : "45.2,10";
        String at = minute < 25 ? lives : minute < 35 ? "45,10" : "45.02,10.02";
        rows.add("p%d,%s,%s,0,0".formatted(phone, START.plusSeconds(60L * minute + 30), at));
      }
    }
    throng.ok("feed", "--dir", DIR, Crowd.write(home, rows), "--accuracy", 10);
    Installed.await(
        "the hour to close", () -> ask("dwell", "--json").json().get("closed").asBoolean());
  }

  @AfterAll
  static void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  void theCommandsSayWhereRidersCameFromWhereTheyWentAndHowLongTheyWaited() throws Exception {
    JsonNode came = ask("flows", "--destination", "quay", "--json").json().get("rows");
    assertThat(came.findValuesAsText("origin")).containsExactly("West", "North");
    assertThat(FROM_WEST)
        .isBetween(came.at("/0/trips/min").asInt(), came.at("/0/trips/max").asInt());
    assertThat(ask("flows", "--origins", "North,South", "--destinations", "Centre").out())
        .containsPattern("North +Centre +\\d+ \\(\\d+ to \\d+\\) +\\d+\\.\\d min +not complete")
        .containsPattern("South +Centre +at most 259");
    JsonNode waited = ask("dwell", "--place", STATION, "--json").json();
    assertThat(waited.at("/rows/0/median_seconds").asInt()).isBetween(500, 720);
    assertThat(ask("dwell", "--format", "csv").out().lines()).hasSize(2);

    String key = throng.ok("key", "create", "plain", "--dir", DIR).out().strip();
    assertThat(throng.refused("flows", "--dir", DIR, "--key", key)).contains("--flows");
  }

  @Test
  void thePageShowsWhereAPlacesVisitorsCameFrom() throws Exception {
    String url = throng.ok("status", "--dir", DIR, "--json").json().get("url").asText();
    String key =
        throng
            .ok("key", "create", "page", "--dir", DIR, "--flows", "--places", "quay")
            .out()
            .strip();
    int trips =
        ask("flows", "--destination", "quay", "--json")
            .json()
            .at("/rows/0/trips/estimate/value")
            .asInt();
    try (Browser browser = new Browser()) {
      browser.open(url + "/#key=" + key);
      browser.awaitText("#area-name", STATION);
      browser.find("#show-flows").click();
      browser.awaitText("#flow-rows", "West\t" + trips, "North");
      browser.awaitText(
          "#flow-notes", "Half lasted under about ", "07:00 to 09:00", "Not complete");
      browser.find(".flow-line");
      browser.awaitText("#flow-notes", "white on the map");
      browser.run("document.body.classList.add('stalled')");
      assertThat(browser.find("#flow-map .leaflet-overlay-pane > svg").getCssValue("filter"))
          .as("closed hours do not go stale")
          .isEqualTo("none");
      assertThat(browser.complaints()).isEmpty();

      browser.choose("#flow-span", "From and to…");
      browser.awaitText("#flow-rows", "West\t" + trips);
      String from = browser.address().replaceFirst(".*flow-from=([^&]*).*", "$1");
      String typed = browser.find("#flow-from").getDomProperty("value");
      String elsewhere = browser.address().replaceFirst("zone=[^&]*", "zone=Asia/Tokyo");
      browser.open("about:blank");
      browser.open(elsewhere + "&key=" + key);
      browser.awaitText("#flow-rows", "West\t" + trips);
      assertThat(browser.address()).contains("flow-from=" + from);
      assertThat(browser.find("#flow-from").getDomProperty("value")).isNotEqualTo(typed);

      browser.run("document.getElementById('flow-to').value = '2027-01-07T23:59'");
      browser.choose("#flow-level", "Regions");
      browser.choose("#flow-level", "Groups of zones");
      browser.awaitText("#flow-rows", "West\t" + trips);

      browser.run(
          """
          const real = fetch;
          fetch = (path, request) => path.endsWith('csv') ? Promise.reject() : real(path, request);""");
      browser.find("#flow-csv").click();
      browser.awaitText("#flow-csv-problem", "not saved");

      browser.choose("#flow-end", "Centre");
      browser.awaitText("#flow-notes", "Your key does not allow this");

      browser.open("about:blank");
      browser.open(
          url
              + "/#view=flows&flow-end=zone:North&flow-way=out&flow-span=last&key="
              + Files.readString(home.resolve(DIR).resolve("partner.key")).strip());
      assertThat(browser.awaitText("#flow-rows", "Centre", "min")).doesNotContain("West");
      browser.choose("#flow-level", "Zones, by day");
      browser.choose("#flow-span", "Last 6 hours");
      browser.awaitText("#flow-notes", "None of this time has closed yet");
    }
  }

  @Test
  void aBackupBringsFlowsBack() throws Exception {
    String before = ask("flows", "--json").out();
    throng.ok("backup", "saved", "--dir", DIR);
    throng.ok("down", "--dir", DIR);
    for (Path node : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
      MoreFiles.deleteRecursively(node.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    throng.ok("restore", "saved", "--dir", DIR);
    throng.ok("up", "--dir", DIR);

    assertThat(ask("flows", "--json").out()).isEqualTo(before).contains("West");
  }

  private static Installed.Result ask(Object... command) throws Exception {
    return throng.ok(ObjectArrays.concat(command, HOUR, Object.class));
  }
}
