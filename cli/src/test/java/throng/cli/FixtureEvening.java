package throng.cli;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.admin.CatalogDraft;
import throng.model.CatalogPart;
import throng.model.Json;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.PlaceSheets;
import throng.model.Role;
import throng.model.ZoneChange;
import throng.model.ZoneRulesUpdate;
import throng.protocol.sheets.SheetFolder;

/**
 * An evening that a {@link Fixture} has three days before its other epochs, with what version 7
 * added: flows, zones, scales, sheets of places and rules of time zones. A crowd waits in the west,
 * stops at the ferry and at the pier, and stays in the east.
 */
record FixtureEvening(Installed throng, LocalCluster cluster, Path dir, Path home) {
  /** The last hour of a day in Paris. */
  private static final Instant HOUR = Instant.parse("2027-01-02T22:00:00Z");

  /** Enough for a visit's 90th percentile. */
  private static final int PHONES = 3_600;

  private static final double WEST = 9.70;
  private static final double FERRY = 9.71;
  private static final double PIER = 9.72;
  private static final double EAST = 9.73;

  /** It needs 17 bits. So do the ids of all later places, which go into sheets too. */
  private static final int PIER_ID = 70_000;

  /** Each is a path and a question, in which %1$s is the evening and %2$s the later epochs. */
  private static final String QUESTIONS =
      """
      [["/v1/flows", {%1$s}],
       ["/v1/flows", {%1$s, "level": "zone", "unit": "people"}],
       ["/v1/flows", {%1$s, "level": "region"}],
       ["/v1/flows", {%1$s, "origins": ["shore"], "destinations": ["place:*"]}],
       ["/v1/flows?format=csv", {%1$s, "origins": ["Ferry"], "destinations": ["Pier"]}],
       ["/v1/dwell", {%1$s}],
       ["/v1/dwell?format=csv", {%1$s, "unit": "people"}],
       ["/v1/count", {%1$s, "place": "Pier", "unit": "people", "arrivals": true}],
       ["/v1/count", {%1$s, "place": "Ferry", "time_zone": "Asia/Tokyo", "step": "15m"}],
       ["/v1/counts?format=csv", {%1$s, "places": "*", "step": "1w", "people": true}],
       ["/v1/counts?format=geojson", {%2$s, "places": ["Pier", "Ferry"]}],
       ["/v1/count", {%2$s, "place": "Café Square", "unit": "people", "step": "1m"}],
       ["/v1/count", {%2$s, "place": "Café Square", "estimate": false, "step": "4m", "columns": true}],
       ["/v1/count", {%2$s, "area": {"type": "Circle", "center": [10.1, 45.05], "radius": 15000},
         "unit": "people"}],
       ["/v1/grid", {%2$s, "cell": 12800, "step": "5m", "unit": "people"}]]
      """
          .formatted(
              "\"from\": \"%s\", \"to\": \"%s\"".formatted(HOUR, minute(60)),
              "\"from\": \"%s\", \"to\": \"%s\"".formatted(Crowd.epoch(-60), Fixture.TO));

  /** In the form of {@link Fixture#bodies}, with no bodies yet. */
  static List<JsonNode> questions() throws IOException {
    List<JsonNode> all = new ArrayList<>();
    for (JsonNode each : Json.MAPPER.readTree(QUESTIONS)) {
      all.add(
          Json.MAPPER
              .createObjectNode()
              .put("path", each.get(0).asText())
              .set("question", each.get(1)));
    }
    return all;
  }

  static void requireEveryNumber(JsonNode bodies) {
    assertThat(String.join("", bodies.findValuesAsText("body")))
        .containsPattern("\"median_seconds\":\\d")
        .containsPattern("\"p90_seconds\":\\d")
        .contains("\"scale\":2.5", "\"scales\"", "+10:00")
        .doesNotContain("about:blank");
  }

  void write() throws Exception {
    operate("place", "add", features(square("\"name\": \"Ferry\"", FERRY, 45, 0.001)));
    addThePierInASheet();
    moveTokyosClocks();
    operate("place", "flows", "Ferry", "Pier");
    operate(
        "zone",
        "add",
        features(
            square("\"id\": \"west\", \"group\": \"shore\", \"region\": \"sea\"", WEST, 45, 0.004),
            square(
                "\"id\": \"east\", \"group\": \"hill\", \"region\": \"land\"", EAST, 45, 0.004)));
    operate("set", "flows=on", "scale=2.5");
    feed(minute(10), minute(50));
    // This releases the hour and its day.
    feed(minute(81), minute(82));
    loseTheLedger();
    operate("place", "retire", "Ferry");
    operate("place", "retire", "Pier");
    operate("set", "flows=off");
    scaleByZone(2, 3);
  }

  /** Its log of the evening would double the fixture's size. The new one goes on from storage. */
  private void loseTheLedger() throws Exception {
    cluster.stop();
    for (NodeProcess proxy : cluster.nodes(Role.PROXY)) {
      MoreFiles.deleteRecursively(proxy.data(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    cluster.start(progress -> {});
    operate("reopen", "--after", minute(82));
  }

  /** From its second call, the catalog has the new factors alone. */
  void scaleByZone(int atTheSquare, int elsewhere) throws Exception {
    Path zones =
        features(
            square("\"scale\": " + atTheSquare, 10.2, 45.1, 0.03),
            square("\"scale\": " + elsewhere, 10, 45, 0.5));
    operate("set", "scale=" + zones);
  }

  /** A command would make the first sheet only for a MiB of outlines. */
  private void addThePierInASheet() throws IOException {
    String shape = "POLYGON((9.719 44.999,9.721 44.999,9.721 45.001,9.719 45.001,9.719 44.999))";
    LongFunction<Place> pier =
        slot -> new Place(PIER_ID, "Pier", shape, slot, Place.FOREVER, 0, "");
    List<byte[]> files = PlaceSheet.encode(List.of(pier.apply(Place.ALWAYS)));
    for (NodeProcess proxy : cluster.nodes(Role.PROXY)) {
      SheetFolder.in(proxy.data()).write(files.get(0));
    }
    change(CatalogPart.PLACE_SHEETS, slot -> PlaceSheets.NONE.plus(files, pier.apply(slot)));
  }

  /** By made-up rules, since no Java has newer ones than this release. */
  private void moveTokyosClocks() throws IOException {
    ZoneRulesUpdate.Schedule tokyo =
        new ZoneRulesUpdate.Schedule(
            List.of("Asia/Tokyo"), ImmutableSortedMap.of(HOUR.getEpochSecond(), 10 * 3600));
    ZoneRulesUpdate rules = new ZoneRulesUpdate("2026f", List.of(tokyo));
    change(CatalogPart.ZONE_CHANGES, slot -> List.of(new ZoneChange(slot, "Europe/Paris", rules)));
  }

  private <T> void change(CatalogPart<T> part, LongFunction<T> fromSlot) throws IOException {
    cluster
        .admin()
        .change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              draft.set(part, fromSlot.apply(current.firstFreeSlot()));
              return draft;
            });
  }

  private void feed(Instant from, Instant to) throws Exception {
    List<String> rows = new ArrayList<>(List.of("phone,time,lat,lon,accuracy"));
    for (Instant time = from; time.isBefore(to); time = time.plusSeconds(10)) {
      for (int phone = 0; phone < PHONES; phone++) {
        rows.add("rider%s,%s,45,%s,5".formatted(phone, time, longitudeAt(time)));
      }
    }
    operate("feed", "--from", from, "--to", to, Files.write(home.resolve("evening.csv"), rows));
  }

  private static double longitudeAt(Instant time) {
    if (time.isBefore(minute(27))) {
      return WEST;
    }
    return time.isBefore(minute(29)) ? FERRY : time.isBefore(minute(32)) ? PIER : EAST;
  }

  private static Instant minute(int n) {
    return HOUR.plus(ofMinutes(n));
  }

  private void operate(Object... words) throws Exception {
    List<Object> all = new ArrayList<>(List.of(words));
    all.add("--dir=" + dir);
    throng.ok(all.toArray());
  }

  private Path features(String... features) throws IOException {
    return Files.writeString(home.resolve("shapes.json"), "[" + String.join(",", features) + "]");
  }

  private static String square(String properties, double lon, double lat, double half) {
    return """
        {"type": "Feature", "properties": {%5$s}, "geometry": {"type": "Polygon",
         "coordinates": [[[%1$s, %3$s], [%2$s, %3$s], [%2$s, %4$s], [%1$s, %4$s], [%1$s, %3$s]]]}}
        """
        .formatted(lon - half, lon + half, lat - half, lat + half, properties);
  }
}
