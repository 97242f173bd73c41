package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.ClockSource;

/** Gateway 0 is busy, and so holds the last hour. Gateway 1 is not, and asks storage. */
class RecentTest {
  private final GatewayCluster cluster = new GatewayCluster(3, ClockSource.FEED);
  private final RandomGenerator random = cluster.world.random();
  private int fanOuts;

  @BeforeEach
  void becomeBusy() {
    cluster.publisher.publish(START - 10, START - 4);
    cluster.publisher.publish(START - 2, START + 2);
    askMany(120);
    cluster.world.runFor(5000);
    cluster.world.tap(delivery -> fanOuts += CountCalls.of(delivery).isPresent() ? 1 : 0);
  }

  @Test
  void recentWindowsNeedNoCallsAndKeepUpWithNewEpochs() {
    askMany(10);
    for (long epoch = START + 2; epoch < START + 8; epoch++) {
      if (epoch == START + 4) {
        cluster.publisher.publishGap(epoch);
      } else {
        cluster.publisher.publish(epoch);
      }
      cluster.world.runFor(1000);
      askMany(10);
    }

    assertThat(fanOuts).isZero();
  }

  @Test
  void bothWaysGiveTheSameBytes() {
    for (int i = 0; i < 20; i++) {
      String body =
          question(PublishedScan.randomBox(random), START - i, START + 2, ",'step':'30s'");

      assertThat(cluster.count(0, body).text()).isEqualTo(cluster.count(1, body).text());
    }
    assertThat(fanOuts).isPositive();
  }

  /** They slide out of the hour before, over a gap, and over epochs that came late. */
  @Test
  void soDoWindowsThatSlideOverOneArea() {
    String area = GatewayCluster.polygon(PublishedScan.randomBox(random));
    List<String> windows =
        Arrays.asList(
            "'from':'-1m','to':'now','step':'10s'",
            "'from':'-20s','to':'now'",
            "'from':'-50s','to':'-20s'",
            "'from':'-10s','to':'+1m'");
    for (long epoch = START + 2; epoch < START + 14; epoch++) {
      if (epoch == START + 6) {
        cluster.publisher.publishGap(epoch);
      } else if (epoch == START + 9) {
        cluster.gateways.get(0).pause();
        cluster.publisher.publish(epoch++);
        cluster.publisher.publish(epoch);
        cluster.gateways.get(0).resume();
      } else {
        cluster.publisher.publish(epoch);
      }
      cluster.world.runFor(2000);

      Collections.shuffle(windows, new Random(epoch));
      for (String window : windows) {
        String body = "{'area':%s,%s}".formatted(area, window);
        assertThat(cluster.count(0, body).text()).isEqualTo(cluster.count(1, body).text());
      }
    }
  }

  @Test
  void epochsThatWereMissedAreAskedForAndThenFetched() {
    cluster.gateways.get(0).pause();
    cluster.publisher.publish(START + 2, START + 6);
    cluster.gateways.get(0).resume();

    askMany(30);
    cluster.world.runFor(5000);
    assertThat(fanOuts).isPositive();
    fanOuts = 0;
    askMany(30);

    assertThat(fanOuts).isZero();
  }

  @Test
  void anIdleGatewayLetsGo() {
    cluster.world.runFor(601_000);
    cluster.publisher.publish(START + 2);

    askMany(5);

    assertThat(fanOuts).isPositive();
  }

  @Test
  void aRepeatedQuestionIsCountedAgainOnlyOnceItsEpochsHaveChanged() {
    Bounds box = PublishedScan.randomBox(random);
    String body = question(box, START, START + 4, ",'step':'10s'");
    for (long next = START + 2; next < START + 6; next++) {
      for (int i = 0; i < 4; i++) {
        fanOuts = 0;
        JsonNode answer = cluster.count(1, body).json();

        new PublishedScan(cluster, box).check(answer, START, START + 4, 1);
        assertThat(answer.path("as_of").asText())
            .isEqualTo(next < START + 4 ? GatewayCluster.time(next - 1) : "");
      }
      assertThat(fanOuts).isZero();
      cluster.publisher.publish(next);
    }
  }

  private void askMany(int questions) {
    long end = cluster.publisher.newest() + 1;
    for (int i = 0; i < questions; i++) {
      Bounds box = PublishedScan.randomBox(random);
      long first = end - random.nextInt(1, 15);
      new PublishedScan(cluster, box)
          .check(cluster.count(question(box, first, end, ",'step':'10s'")).json(), first, end, 1);
    }
  }
}
