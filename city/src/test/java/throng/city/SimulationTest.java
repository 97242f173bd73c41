package throng.city;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Wgs84;

class SimulationTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final long EPOCHS_A_DAY = 8640;
  private static final int PHONES = 100_000;

  private final Fix fix = new Fix();

  @Test
  void aReportDependsOnTheSeedButNotOnWhatWasAskedBefore() {
    Simulation used = halvern(Scenario.RUSH, 1);
    Simulation fresh = halvern(Scenario.RUSH, 1);
    Simulation other = halvern(Scenario.RUSH, 2);
    for (int phone = 0; phone < 1000; phone++) {
      used.report(phone + 1, EPOCHS, 77, fix);
      List<Double> report = report(used, phone, fix);
      assertThat(report).isEqualTo(report(fresh, phone, new Fix()));
      assertThat(report).isNotEqualTo(report(other, phone, fix));
    }
  }

  @ParameterizedTest
  @EnumSource
  void nobodyJumpsOrLeavesTheServiceAreaInTwoDays(City city) {
    Simulation simulation = new Simulation(city, Scenario.STADIUM, 3, PHONES, 0);
    Bounds bounds = city.bounds();
    Fix before = new Fix();
    for (int i = 0; i < 1200; i++) {
      int phone = i < 200 ? 200 * i : i;
      double longestStep = 0;
      boolean inside = true;
      for (long time = 0; time < 2 * 86_400_000L; time += 60_000) {
        simulation.locate(phone, time - 60_000, before);
        simulation.locate(phone, time, fix);
        longestStep = Math.max(longestStep, Math.hypot(east(before, fix), north(before, fix)));
        inside &= fix.longitude() > bounds.west() && fix.longitude() < bounds.east();
        inside &= fix.latitude() > bounds.south() && fix.latitude() < bounds.north();
      }
      assertThat(longestStep).as("metres in a minute, phone %d", phone).isLessThan(60 * 36);
      assertThat(inside).as("phone %d stays inside", phone).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void speedAndHeadingSayWhereAPhoneGoesNext(City city) {
    Simulation simulation = new Simulation(city, Scenario.RUSH, 4, PHONES, 0);
    Fix next = new Fix();
    int moving = 0;
    int wrong = 0;
    for (int phone = 0; phone < PHONES; phone++) {
      simulation.locate(phone, 0, fix);
      simulation.locate(phone, 10, next);
      double heading = Math.toRadians(fix.heading());
      double miss =
          Math.hypot(
              100 * east(fix, next) - fix.speed() * Math.sin(heading),
              100 * north(fix, next) - fix.speed() * Math.cos(heading));
      moving += fix.speed() > 0 ? 1 : 0;
      wrong += miss > 0.02 * fix.speed() ? 1 : 0;
    }
    assertThat(moving).isBetween(PHONES * 15 / 100, PHONES * 25 / 100);
    assertThat(wrong).as("those who turn or stop within the 10 ms").isLessThan(moving / 500);
  }

  @Test
  void aFixIsTakenWithinItsEpoch() {
    Simulation simulation = halvern(Scenario.RUSH, 5);
    for (int phone = 0; phone < PHONES; phone += 7) {
      simulation.report(phone, EPOCHS, 9, fix);
      assertThat(EPOCHS.at(fix.timeMillis())).isEqualTo(9);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HALVERN", "PORT_ANSEL"})
  void theStadiumFillsAndThenEmptiesInTwentyMinutes(City city) {
    Truth match =
        new Truth(
            new Simulation(city, Scenario.STADIUM, 6, PHONES, 0, LocalTime.of(17, 15)), EPOCHS);
    Truth ordinary = new Truth(new Simulation(city, Scenario.RUSH, 6, PHONES, 0), EPOCHS);
    Landmark ground = city.stadium();
    TruthArea district = TruthArea.circle(ground.longitude(), ground.latitude(), 900);
    long fans = PHONES * 60_000L / 4_000_000;

    assertThat(match.present(ground, -3 * 360)).isLessThan(fans / 20);
    assertThat(match.present(ground, -1)).isCloseTo(fans, within(fans / 20));
    assertThat(match.present(ground, 60)).isBetween(fans * 4 / 10, fans * 7 / 10);
    assertThat(match.present(ground, 120)).isLessThan(fans / 10);
    assertThat((double) match.present(district, -1) / ordinary.present(district, 0))
        .isBetween(7.0, 14.0);
  }

  @Test
  void atNightTheOutskirtsAreUnderKAndOneDriverCrossesThem() {
    int phones = 4_000_000;
    Simulation night = new Simulation(City.HALVERN, Scenario.NIGHT, 7, phones, 0);
    Grid grid = Parameters.defaults(City.HALVERN.bounds(), ClockSource.WALL).grid();
    int[] residents = new int[grid.tiles()];
    int moving = 0;
    for (int phone = 0; phone < phones; phone++) {
      night.locate(phone, 0, fix);
      residents[tile(grid)]++;
      moving += fix.speed() > 0 ? 1 : 0;
    }
    Set<Integer> crossed = new HashSet<>();
    for (long time = 0; time < 3_600_000; time += 10_000) {
      night.locate(Simulation.LONE_DRIVER, time, fix);
      crossed.add(tile(grid));
    }

    assertThat(moving).isLessThan(phones / 200);
    assertThat(crossed)
        .hasSizeGreaterThan(20)
        .anyMatch(tile -> residents[tile] < Parameters.DEFAULT_K)
        .anyMatch(tile -> residents[tile] > Parameters.DEFAULT_K);
  }

  @Test
  void tomorrowIsLikeTodayButNotTheSame() {
    Truth truth = new Truth(new Simulation(City.HALVERN, Scenario.RUSH, 8, 400_000, 0), EPOCHS);
    Landmark station = City.HALVERN.station();
    Truth.Visitors today = truth.visitors(station, 0, 12);
    Truth.Visitors tomorrow = truth.visitors(station, EPOCHS_A_DAY, EPOCHS_A_DAY + 12);

    assertThat(tomorrow.present()).isNotEqualTo(today.present());
    assertThat(tomorrow.different()).isCloseTo(today.different(), within(today.different() / 5));
    assertThat(today.different()).isGreaterThan(today.present()[0]);
  }

  @ParameterizedTest
  @EnumSource
  void skippingDistantPhonesChangesNoTruth(City city) {
    Truth truth = new Truth(new Simulation(city, Scenario.STADIUM, 10, 20_000, 0), EPOCHS);
    Landmark ground = city.stadium();
    for (TruthArea area :
        List.of(city.station(), TruthArea.circle(ground.longitude(), ground.latitude(), 2000))) {
      assertThat(truth.visitors(area, 0, 90))
          .usingRecursiveComparison()
          .isEqualTo(truth.visitors(area::contains, 0, 90));
    }
  }

  @Test
  void gpsErrorOnABoundaryMakesNoVisits() {
    Simulation night = halvern(Scenario.NIGHT, 9);
    Truth.Visitors east = new Truth(night, EPOCHS).visitors((lon, lat) -> lon > 10, 0, 30);
    long there = 0;
    for (int phone = 0; phone < PHONES; phone++) {
      night.locate(phone, 0, fix);
      there += fix.longitude() > 10 ? 1 : 0;
    }

    assertThat(east.visits()).isCloseTo(there, within(3L));
    assertThat(east.different()).isGreaterThan(there + 20);
  }

  @Test
  void theExampleFileHoldsHalvernsLandmarks() throws IOException {
    var features =
        Json.MAPPER
            .readTree(Files.readAllBytes(Path.of("../examples/halvern-places.geojson")))
            .get("features");
    List<Landmark> landmarks = List.of(City.HALVERN.station(), City.HALVERN.stadium());

    assertThat(features).hasSameSizeAs(landmarks);
    for (int i = 0; i < landmarks.size(); i++) {
      assertThat(features.get(i).at("/properties/name").asText())
          .isEqualTo(landmarks.get(i).name());
      assertThat(features.get(i).at("/geometry/coordinates/0").toString())
          .isEqualTo(Json.MAPPER.writeValueAsString(landmarks.get(i).ring()));
    }
  }

  private static Simulation halvern(Scenario scenario, long seed) {
    return new Simulation(City.HALVERN, scenario, seed, PHONES, 0);
  }

  private static List<Double> report(Simulation simulation, int phone, Fix into) {
    simulation.report(phone, EPOCHS, 5, into);
    return List.of(into.longitude(), into.latitude(), into.speed(), into.heading());
  }

  private int tile(Grid grid) {
    long cell = grid.cellAt((int) (fix.longitude() * 1e7), (int) (fix.latitude() * 1e7));
    return grid.tileOfCell(cell);
  }

  private static double east(Fix from, Fix to) {
    return (to.longitude() - from.longitude()) * Wgs84.metresPerDegreeOfLongitude(from.latitude());
  }

  private static double north(Fix from, Fix to) {
    return (to.latitude() - from.latitude()) * Wgs84.metresPerDegreeOfLatitude(from.latitude());
  }
}
