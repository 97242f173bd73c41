package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.city.City;
import throng.city.Landmark;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.city.Truth;
import throng.model.Epochs;

/** The commands that run simulated phones. */
class SimulatedPhonesIT {
  @TempDir static Path home;
  private static Installed throng;

  @BeforeAll
  static void install() throws Exception {
    throng = new Installed(home);
  }

  @Test
  void simulateSendsEachPhoneOnceFromSeveralProcessesAndTheTruthIsWithinTheBounds()
      throws Exception {
    Instant start = Instant.parse("2027-01-05T17:14:00Z");
    Path places = Path.of("../examples/halvern-places.geojson").toAbsolutePath();
    Landmark stadium = City.HALVERN.stadium();
    throng.ok("up", "--dir", "fed", "--clock", "feed", "--places", places);
    try {
      JsonNode totals =
          run(
              "simulate --dir fed --scenario stadium --phones 100000 --processes 3 --seed 7"
                  + " --duration 30s --json --start "
                  + start);
      JsonNode people =
          throng
              .ok("count", "--dir", "fed", "--place", stadium.name(), "--from", start, "--json")
              .json()
              .get("people");
      Epochs epochs = new Epochs(10_000);
      Simulation phones =
          new Simulation(City.HALVERN, Scenario.STADIUM, 7, 100_000, start.toEpochMilli());

      assertThat(totals.get("counted").asLong() + totals.at("/reasons/sparse").asLong())
          .isEqualTo(300_000);
      assertThat(new Truth(phones, epochs).present(stadium, epochs.at(start.toEpochMilli())))
          .isBetween(people.get("min").asLong(), people.get("max").asLong());
      assertThat(run("source list --dir fed --json").at("/0/parts").asInt()).isEqualTo(3);
      assertThat(throng.refused("simulate", "--dir", "fed", "--start", start)).contains("past");
    } finally {
      throng.ok("down", "--dir", "fed");
    }
  }

  @Test
  void benchChecksAndMetersARunningCluster() throws Exception {
    throng.ok("up", "--dir", "live", "--epoch", "2s");
    throng.ok("count", "--dir", "live", "--circle=10,45,500");
    try {
      JsonNode result =
          run(
              "bench --dir live --phones 20000 --counts-per-second 10"
                  + " --warmup 6s --duration 6s --json");

      assertThat(result.get("correct").asBoolean()).isTrue();
      assertThat(result.at("/reports/offered").asLong()).isEqualTo(60_000);
      assertThat(result.at("/checked/epochs").asInt()).isEqualTo(6);
      assertThat(result.at("/checked/answers").asInt())
          .isPositive()
          .isEqualTo(result.at("/count_ms/all/n").asInt() - result.get("counts_failed").asInt());
      assertThat(result.at("/roles/storage/total_mb").asInt()).isPositive();
      assertThat(result.get("server_cores").asDouble()).isPositive();
    } finally {
      throng.ok("down", "--dir", "live");
    }
  }

  @Test
  void nearlyAllRoughPhonesAreCountedInEveryEpoch() throws Exception {
    throng.ok("up", "--dir", "rough");
    try {
      JsonNode result =
          run(
              "bench --dir rough --rough --phones 20000 --counts-per-second 10"
                  + " --warmup 30s --duration 20s --json");

      assertThat(result.get("correct").asBoolean()).isTrue();
      assertThat(result.get("served_share").asDouble()).isGreaterThan(0.995);
      assertThat(result.at("/reports/duplicate").asLong()).isPositive();
      assertThat(result.at("/reports/reasons/inaccurate").asLong()).isZero();
      assertThat(result.at("/phones_counted_share/worst").asDouble()).isBetween(0.99, 1.005);
    } finally {
      throng.ok("down", "--dir", "rough");
    }
  }

  @Test
  void demoAnswersItsQuestionsBesideTheTruth() throws Exception {
    assertThat(throng.ok("demo", "--exit", "--phones", 20_000).out())
        .contains("inside Quay Station between 17:00 and 17:20?", "in the next 15 minutes?")
        .containsPattern("different people +[1-9][\\d,]* +[\\d,]+ to [\\d,]+ +[1-9]")
        .containsPattern("Map: http://\\S+#key=\\S+&zone=UTC\\S+&events=")
        .contains("And at Stadium Station", "&view=board&")
        .containsPattern("crowd go\\?[^?]+at most 518\n");
  }

  private static JsonNode run(String line) throws Exception {
    return throng.ok(Splitter.on(' ').splitToList(line).toArray()).json();
  }
}
