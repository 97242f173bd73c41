package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.ManifestId;
import throng.storage.StorageService;
import throng.testkit.SimDisk;
import throng.testkit.SimMachine;

/** An hour that every server has lost is named, and once declared is a gap wherever it is asked. */
class DeclaredGapTest {
  private static final Bounds MOST = new Bounds(10.0101, 45.0101, 10.1901, 45.1301);
  private static final int HOUR = 360;
  private static final int HOURS = 4;
  private static final int EPOCHS = 3;
  private static final String ALL =
      question(MOST, START, START + (HOURS - 1) * HOUR + EPOCHS, ",'step':'1h'");

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private JsonNode whole;

  /** Gateway 0 is left with every answer in its caches. */
  @BeforeEach
  void publishSomeHours() {
    for (int hour = 0; hour < HOURS; hour++) {
      cluster.publisher.publish(first(hour), first(hour) + EPOCHS);
    }
    cluster.world.runFor(10_000);
    for (int i = 0; i < 5; i++) {
      whole = cluster.count(ALL).json();
      cluster.world.runFor(1000);
    }
  }

  @ParameterizedTest(name = "hour {0} loses {1}")
  @CsvSource({"0,*", "1,*.segment", "1,*", "2,manifests", "3,block-log"})
  void aLostHourIsNamedAndThenIsAGapForGood(int hour, String files) throws IOException {
    List<SimDisk> before = cluster.servers.stream().map(at -> at.disk().snapshot()).toList();
    cluster.servers.forEach(SimMachine::crash);
    for (SimMachine<StorageService> server : cluster.servers) {
      delete(server.disk().folder(), first(hour) / HOUR + "." + files);
    }
    cluster.servers.forEach(SimMachine::start);
    cluster.gateways.get(1).restart();
    cluster.world.runFor(15_000);

    GatewayCluster.Reply refused = cluster.count(1, ALL);
    assertThat(refused.status()).isEqualTo(503);
    assertThat(refused.text()).contains("the hour from " + time(first(hour)));
    assertThat(problems()).anyMatch(problem -> problem.contains(time(first(hour))));

    cluster.publisher.declareGap(first(hour), first(hour) + EPOCHS);
    cluster.world.runFor(15_000);
    JsonNode withGap = cluster.count(1, ALL).json();
    checkGap(withGap, hour);
    checkEverywhere(withGap);

    // Servers in turn get all the rest from the others, across the gap.
    for (SimMachine<StorageService> server : cluster.servers.subList(0, 4)) {
      server.crash();
      server.disk().wipe();
      server.start();
      cluster.world.runUntil(() -> problems().isEmpty(), 60_000);
    }
    checkEverywhere(withGap);

    for (int i = 0; i < 2; i++) {
      cluster.servers.get(i).crash();
      cluster.servers.get(i).disk().restore(before.get(i));
      cluster.servers.get(i).start();
    }
    cluster.world.runFor(15_000);
    cluster.gateways.get(1).restart();
    cluster.world.runFor(5000);
    checkEverywhere(withGap);
  }

  @Test
  void theRestOfAnHourWithAGapIsStillCountedAndCopied() {
    int hour = HOURS - 1;
    cluster.publisher.declareGap(first(hour) + 1, first(hour) + 2);
    cluster.publisher.publish(first(hour) + EPOCHS);
    cluster.publisher.publish(first(hour + 1));
    for (SimMachine<StorageService> server : cluster.servers) {
      server.disk().wipe();
      cluster.world.runUntil(() -> problems().isEmpty(), 60_000);
    }

    String epochs = question(MOST, first(hour), first(hour) + EPOCHS + 1, ",'step':'10s'");
    assertThat(cluster.count(epochs).json().get("series").findValues("count"))
        .map(JsonNode::isNull)
        .containsExactly(false, true, false, false);
    assertThat(cluster.count(1, epochs).text()).isEqualTo(cluster.count(epochs).text());
  }

  @Test
  void aGapOfAHistoryThatARestoreGaveUpKeepsNoServerFromRefilling() {
    List<SimDisk> backup = cluster.servers.stream().map(at -> at.disk().snapshot()).toList();
    ManifestId backedUp = cluster.publisher.head();
    cluster.publisher.publish(first(HOURS), first(HOURS) + EPOCHS);
    cluster.servers.forEach(SimMachine::crash);
    Streams.forEachPair(
        cluster.servers.stream(), backup.stream(), (server, disk) -> server.disk().restore(disk));
    cluster.servers.forEach(SimMachine::start);
    cluster.world.runFor(10_000);
    cluster.publisher.declareGap(first(HOURS) + 1, first(HOURS) + EPOCHS);
    cluster.publisher.resumeFrom(backedUp);
    cluster.publisher.publish(first(HOURS + 1));

    for (SimMachine<StorageService> server : cluster.servers) {
      server.crash();
      server.disk().wipe();
      server.start();
      cluster.world.runUntil(() -> problems().isEmpty(), 60_000);
    }

    cluster.gateways.get(1).restart();
    cluster.world.runFor(5000);
    assertThat(cluster.count(1, ALL).json().get("series")).isEqualTo(whole.get("series"));
  }

  @Test
  void aGatewayWhoseNewestManifestWasLostWhileItWasPausedGoesOn() throws IOException {
    int hour = HOURS - 1;
    cluster.gateways.get(0).pause();
    cluster.world.runFor(5000);
    cluster.publisher.publish(first(hour) + EPOCHS);
    cluster.publisher.publish(first(HOURS), first(HOURS) + EPOCHS);
    cluster.servers.forEach(SimMachine::crash);
    for (SimMachine<StorageService> server : cluster.servers) {
      delete(server.disk().folder(), first(hour) / HOUR + ".*");
    }
    cluster.servers.forEach(SimMachine::start);
    cluster.world.runFor(10_000);
    cluster.publisher.declareGap(first(hour), first(hour) + EPOCHS + 1);

    cluster.gateways.get(0).resume();
    cluster.world.runFor(15_000);

    String later = question(MOST, first(HOURS), first(HOURS) + EPOCHS, "");
    assertThat(cluster.count(0, later).status()).isEqualTo(200);
    assertThat(cluster.count(0, later).text()).isEqualTo(cluster.count(1, later).text());
  }

  private void checkGap(JsonNode answer, int lost) {
    for (int hour = 0; hour < HOURS; hour++) {
      JsonNode point = answer.get("series").get(hour);
      if (hour == lost) {
        assertThat(point.get("count").isNull()).as("%s", point).isTrue();
      } else {
        assertThat(point).isEqualTo(whole.get("series").get(hour));
      }
    }
  }

  private void checkEverywhere(JsonNode expected) {
    assertThat(problems()).isEmpty();
    assertThat(cluster.count(0, ALL).json()).isEqualTo(expected);
    assertThat(cluster.count(1, ALL).json()).isEqualTo(expected);
  }

  private List<String> problems() {
    return cluster.servers.stream()
        .flatMap(at -> at.service().status().problems().stream())
        .toList();
  }

  static void delete(Path folder, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  private static long first(int hour) {
    return START + (long) hour * HOUR;
  }
}
