package throng.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import throng.bench.phones.PhoneDriver;
import throng.bench.phones.SimulationSpec;
import throng.bench.servers.ScratchCluster;
import throng.city.City;
import throng.city.HalvernPlan;
import throng.city.Scenario;
import throng.cluster.admin.ParameterAdmin;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Place;

/**
 * What the demo's board needs beside today's counts: stations, their limits, roads, and a past. An
 * ordinary evening a week ago gives the usual levels, and an earlier match teaches the forecast and
 * has flows.
 */
record DemoBoard(LocalDate today, Epochs epochs, long seed, int phones, boolean rough) {
  /** By then nearly every phone has got a report through. */
  static final Duration LEAD_IN = Duration.ofSeconds(30);

  private static final LocalTime KICK_OFF = LocalTime.of(15, 30);
  private static final LocalTime WHISTLE = LocalTime.of(17, 15);
  private static final LocalTime FIRST_SAMPLE = LocalTime.of(17, 0);
  private static final LocalTime LAST_SAMPLE = LocalTime.of(17, 50);

  // Flows need a stay at the match, and then 21 minutes after the last hour of trips.
  private static final LocalTime SEATED = LocalTime.of(16, 55);
  private static final LocalTime LAST_ARRIVAL = LocalTime.of(19, 0);
  private static final LocalTime ALL_HOME = LocalTime.of(19, 30);

  private static final int MATCH_DAYS_AGO = 3;

  // Limits are shares of the city's phones, so that they suit a demo of any size.
  private static final double STADIUM_STATION_LIMIT = 0.001;
  private static final double STADIUM_LIMIT = 0.02;
  private static final double OTHER_LIMITS = 0.003;

  static List<Place> places() {
    return Streams.mapWithIndex(
            HalvernPlan.landmarks().stream(), (place, i) -> place.toPlace((int) i + 1))
        .toList();
  }

  static void addRoads(ScratchCluster scratch) throws IOException {
    Path file = scratch.dir().resolve("roads.geojson");
    Json.MAPPER.writeValue(file.toFile(), HalvernPlan.roads());
    new ParameterAdmin(scratch.cluster().admin()).setBaseMap(file.toString());
  }

  SimulationSpec evening(LocalDate day, Scenario scenario) {
    return new SimulationSpec(
        City.HALVERN,
        scenario,
        seed,
        phones,
        at(day, FIRST_SAMPLE).toEpochMilli(),
        FIRST_SAMPLE.toSecondOfDay(),
        rough,
        null);
  }

  /**
   * An epoch's usual level needs the same epoch of last week, so from {@code live} none is skipped.
   */
  void replayThePast(PhoneDriver driver, LocalTime live) {
    LocalDate lastWeek = today.minusWeeks(1);
    sample(driver, lastWeek, Scenario.RUSH, FIRST_SAMPLE, live);
    long last = epochs.at(at(lastWeek, LAST_SAMPLE).toEpochMilli());
    for (long epoch = epochs.at(at(lastWeek, live).toEpochMilli()); epoch < last; epoch++) {
      driver.replay();
    }
    sample(driver, today.minusDays(MATCH_DAYS_AGO), Scenario.STADIUM, SEATED, ALL_HOME);
  }

  /** Where the earlier match's crowd went. */
  ObjectNode flowsFromTheMatch() {
    LocalDate day = today.minusDays(MATCH_DAYS_AGO);
    return Json.MAPPER
        .createObjectNode()
        .put("origins", HalvernPlan.STADIUM_ZONE)
        .put("from", at(day, FIRST_SAMPLE).toString())
        .put("to", at(day, LAST_ARRIVAL).toString());
  }

  /** The members of the page's address that show the same. */
  String flowsAddress() {
    LocalDate day = today.minusDays(MATCH_DAYS_AGO);
    return "view=flows&flow-end=zone:%s&flow-way=out&flow-span=fixed&flow-from=%s&flow-to=%s"
        .formatted(
            URLEncoder.encode(HalvernPlan.STADIUM_ZONE, UTF_8),
            day.atTime(FIRST_SAMPLE),
            day.atTime(LAST_ARRIVAL));
  }

  /** Forecasts and flows can do with the first epoch of each slot, so the rest are skipped. */
  private void sample(
      PhoneDriver driver, LocalDate day, Scenario scenario, LocalTime from, LocalTime through) {
    SimulationSpec city = evening(day, scenario);
    long end = at(day, through).toEpochMilli();
    for (long slot = at(day, from).toEpochMilli(); slot <= end; slot += Epochs.SLOT_MILLIS) {
      long first = epochs.at(slot - LEAD_IN.toMillis());
      driver.start(city, first);
      for (long epoch = first; epoch <= epochs.at(slot); epoch++) {
        driver.replay();
      }
    }
  }

  /** Both matches, as a question takes them. */
  List<Map<String, String>> events() {
    return List.of(match(today.minusDays(MATCH_DAYS_AGO)), match(today));
  }

  /** The members of the page's address, but for the key. */
  String address() throws IOException {
    Map<String, Long> limits =
        Map.of(
            HalvernPlan.stadiumStation().name(), Math.round(phones * STADIUM_STATION_LIMIT),
            City.HALVERN.stadium().name(), Math.round(phones * STADIUM_LIMIT));
    return "zone=UTC&limit=%d&limits=%s&events=%s"
        .formatted(Math.round(phones * OTHER_LIMITS), encode(limits), encode(events()));
  }

  private static String encode(Object value) throws IOException {
    return URLEncoder.encode(Json.MAPPER.writeValueAsString(value), UTF_8);
  }

  private static Map<String, String> match(LocalDate day) {
    return Map.of("start", at(day, KICK_OFF).toString(), "end", at(day, WHISTLE).toString());
  }

  private static Instant at(LocalDate day, LocalTime time) {
    return day.atTime(time).toInstant(ZoneOffset.UTC);
  }
}
