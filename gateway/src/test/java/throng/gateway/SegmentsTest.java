package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Partitions;
import throng.model.Placement;

/** Gateway 0 is asked about an old hour again and again, and so comes to hold its segments. */
class SegmentsTest {
  private final GatewayCluster cluster = new GatewayCluster(5, ClockSource.FEED);
  private final RandomGenerator random = cluster.world.random();
  private int fanOuts;

  @BeforeEach
  void compactAnHour() {
    cluster.publisher.publish(START - 12, START - 8);
    cluster.publisher.publishGap(START - 8);
    cluster.publisher.publish(START - 6, START);
    cluster.publisher.publish(START + 1000);
    cluster.world.runFor(10_000);
    cluster.world.tap(delivery -> fanOuts += CountCalls.of(delivery).isPresent() ? 1 : 0);
  }

  @Test
  void countsAreExactWithNoneSomeOrAllOfTheSegmentsAndThenNeedNoCalls() {
    askUntilNoCallsAreNeeded();

    String body = question(PublishedScan.randomBox(random), START - 14, START, ",'step':'30s'");
    assertThat(cluster.count(0, body).text()).isEqualTo(cluster.count(1, body).text());
  }

  @Test
  void aDamagedSegmentIsTakenFromAnotherServer() throws IOException {
    Placement placement =
        new Placement(cluster.world.catalog(), cluster.world.parameters().epochs());
    long span = placement.span(START - 1);
    for (int partition : Partitions.cells(cluster.publisher.grid())) {
      List<Node> homes = placement.rank(partition, span);
      for (Node home : homes.subList(0, Placement.COPIES - 1)) {
        Path folder = cluster.world.machine(home.name()).disk().folder();
        Path file = folder.resolve(span + "." + partition + ".segment");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 6] ^= 1;
        Files.write(file, bytes);
      }
    }

    askUntilNoCallsAreNeeded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"zeroed", "cut short", "deleted"})
  void aCopyThatCannotBeReadIsCountedByStorageAndFetchedAgain(String harm) throws IOException {
    Path copy = fetchOneCopy();
    switch (harm) {
      case "zeroed" -> Files.write(copy, new byte[(int) Files.size(copy)]);
      case "cut short" -> Files.write(copy, Arrays.copyOf(Files.readAllBytes(copy), 100));
      default -> Files.delete(copy);
    }

    ask(GatewayCluster.BOUNDS);
    cluster.world.runFor(100);

    assertThat(copy).doesNotExist();
    askUntilNoCallsAreNeeded();
  }

  @Test
  void aGatewayThatCannotWriteCopiesStillAnswers() throws IOException {
    Files.createFile(folder());

    for (int i = 0; i < 5; i++) {
      fanOuts = 0;
      ask(GatewayCluster.BOUNDS);
      assertThat(fanOuts).isPositive();
      cluster.world.runFor(5000);
    }
  }

  @Test
  void copiesGoWhenTheirHourExpiresAndNoSooner() throws IOException {
    Path copy = fetchOneCopy();

    cluster.publisher.expiredBefore = START - 1;
    cluster.publisher.publish(START + 1001);
    cluster.world.runFor(1000);
    assertThat(copy).exists();

    cluster.publisher.expiredBefore = START;
    cluster.publisher.publish(START + 1002);
    cluster.world.runFor(1000);
    assertThat(folder()).isEmptyDirectory();
  }

  @Test
  void aGatewayStartsWithNoCopies() throws IOException {
    fetchOneCopy();

    cluster.gateways.get(0).restart();
    cluster.world.runFor(1000);

    assertThat(folder()).isEmptyDirectory();
  }

  @Test
  void aCopyWhoseReadHangsIsCountedByStorage() throws IOException {
    cluster.gateways.get(0).disk().hangReadsOf(fetchOneCopy());

    ask(GatewayCluster.BOUNDS);
    cluster.world.runFor(4000);
    assertThat(cluster.gateways.get(0).service().status().problems())
        .anyMatch(problem -> problem.startsWith("its disk does not answer"));
  }

  /** The copy has yet to be read. */
  private Path fetchOneCopy() throws IOException {
    ask(GatewayCluster.BOUNDS);
    cluster.world.runFor(1000);
    assertThat(folder()).doesNotExist();
    ask(GatewayCluster.BOUNDS);
    cluster.world.runFor(1000);
    return Iterables.getOnlyElement(MoreFiles.listFiles(folder()));
  }

  private Path folder() {
    return cluster.gateways.get(0).context().data().resolve("segments");
  }

  private void askUntilNoCallsAreNeeded() {
    for (int i = 0; i < 80; i++) {
      ask(i % 2 == 0 ? GatewayCluster.BOUNDS : PublishedScan.randomBox(random));
      cluster.world.runFor(100); // A fetch may take three servers in turn.
    }
    assertThat(fanOuts).isPositive();

    fanOuts = 0;
    for (int i = 0; i < 10; i++) {
      ask(PublishedScan.randomBox(random));
    }
    assertThat(fanOuts).isZero();
  }

  private void ask(Bounds box) {
    long first = START - random.nextInt(1, 15);
    new PublishedScan(cluster, box)
        .check(cluster.count(question(box, first, START, ",'step':'10s'")).json(), first, START, 1);
  }
}
