package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator turns flows on in a cluster that runs, and later restores it from a backup. */
class FlowOperationsIT {
  private static final String DIR = "--dir=cluster";
  private static final Instant MIDNIGHT = Instant.parse("2027-01-06T00:00:00Z");
  private static final int PHONES = 400;
  private static final double HOME = 10.01;
  private static final double QUAY = 10.03;

  @TempDir Path home;
  private Installed throng;
  private int minute = -120;

  @AfterEach
  void down() throws Exception {
    throng.ok("down", DIR);
  }

  @Test
  void flowsBeginAtMidnightAndARestoreKeepsThemAndGivesNoSecondRation() throws Exception {
    throng = new Installed(home);
    throng.ok("up", DIR, "--clock=feed", "--epoch=5m");
    stayUntil(-110, HOME);
    turnOn();
    String key = "--key=" + throng.ok("key", "create", "transit", "--flows", DIR).out().strip();

    stayUntil(10, HOME);
    stayUntil(190, QUAY);

    JsonNode first = flows(key, 0);
    assertThat(first.path("rows")).hasSize(1);
    JsonNode row = first.path("rows").get(0);
    assertThat(row.toString()).contains("\"west\"", "\"east\"");
    assertThat(row.at("/trips/count").asInt()).isBetween(PHONES - 220, PHONES - 1);
    assertThat(dump("--epochs", -65, -55).lines().skip(1).map(line -> line.split(",", -1)[7]))
        .as("the holdback")
        .containsExactly("1", "1.1");
    String stored = dump("--flows", 0, 190);
    assertThat(stored).contains(",group,trip,west,east,", ",group,to_place,west,Quay,");

    throng.ok("backup", "backup", DIR);
    throng.ok("down", DIR);
    for (Path node : MoreFiles.listFiles(home.resolve("cluster/nodes"))) {
      MoreFiles.deleteRecursively(node.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    throng.ok("restore", "backup", DIR);
    throng.ok("up", DIR);
    throng.ok("reopen", "--after", time(minute), DIR);
    minute += 5;
    stayUntil(250, QUAY);
    stayUntil(340, HOME);

    assertThat(flows(key, 0)).isEqualTo(first);
    assertThat(dump("--flows", 0, 340)).isEqualTo(stored);
    JsonNode later = flows(key, 240);
    assertThat(later.path("closed").asBoolean()).isTrue();
    assertThat(later.path("gaps")).hasSize(1);
  }

  private void turnOn() throws Exception {
    Path crossed = write(square("id", "west", HOME, 0.01), square("id", "east", HOME, 0.01));
    assertThat(throng.refused("zone", "add", crossed, DIR)).contains("zone 'west'", "overlaps");
    throng.ok(
        "zone",
        "add",
        write(square("id", "west", HOME, 0.01), square("id", "east", QUAY, 0.01)),
        DIR);
    assertThat(throng.ok("zone", "list", DIR).out()).containsPattern("west +west +west");

    throng.ok("place", "add", write(square("name", "Quay", QUAY, 0.001)), "--flows", DIR);
    throng.ok("place", "retire", "Quay", DIR);
    throng.ok("place", "add", write(square("name", "Quay", QUAY, 0.002)), DIR);
    assertThat(throng.ok("place", "list", "--json", DIR).json().at("/1/flows").asBoolean())
        .as("a flow place that is drawn anew stays one")
        .isTrue();

    assertThat(throng.ok("set", "flows=on", DIR).out()).contains("From " + MIDNIGHT + ": flows=on");
    assertThat(throng.ok("status", DIR).out()).contains("from " + MIDNIGHT + ": flows=on, 2 zones");
  }

  private void stayUntil(int end, double longitude) throws Exception {
    List<String> rows = new ArrayList<>(List.of("phone,time,lat,lon"));
    for (; minute < end; minute += 5) {
      for (int phone = 0; phone < PHONES; phone++) {
        rows.add("p%d,%s,45,%s".formatted(phone, time(minute + 2), longitude));
      }
    }
    throng.ok("feed", DIR, Files.write(home.resolve("reports.csv"), rows));
  }

  private JsonNode flows(String key, int from) throws Exception {
    return throng
        .ok("flows", DIR, key, "--json", "--from", time(from), "--to", time(from + 60))
        .json();
  }

  private String dump(String what, int from, int to) throws Exception {
    return throng.ok("dump", DIR, what, "--from", time(from), "--to", time(to)).out();
  }

  private static Instant time(int minute) {
    return MIDNIGHT.plusSeconds(60L * minute);
  }

  private Path write(String... features) throws IOException {
    return Files.writeString(
        home.resolve("shapes.geojson"),
        "{\"type\": \"FeatureCollection\", \"features\": [%s]}"
            .formatted(String.join(",", features)));
  }

  private static String square(String property, String value, double longitude, double half) {
    return """
        {"type": "Feature", "properties": {"%5$s": "%6$s"}, "geometry": {"type": "Polygon",
         "coordinates": [[[%1$s, %3$s], [%2$s, %3$s], [%2$s, %4$s], [%1$s, %4$s], [%1$s, %3$s]]]}}
        """
        .formatted(longitude - half, longitude + half, 45 - half, 45 + half, property, value);
  }
}
