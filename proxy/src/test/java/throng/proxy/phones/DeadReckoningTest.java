package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.Halves.pack;

import java.util.Random;
import org.junit.jupiter.api.Test;
import throng.model.Wgs84;

class DeadReckoningTest {
  @Test
  void aPositionMovesAlongItsVelocityToWithinHalfAPercent() {
    Random random = new Random(1);
    for (int trial = 0; trial < 10_000; trial++) {
      int latitude = random.nextInt(-800_000_000, 800_000_000);
      int longitude = random.nextInt(-1_790_000_000, 1_790_000_000);
      int speed = random.nextInt(50, 15_000);
      int heading = random.nextInt(36_000);
      int millis = random.nextInt(300_000);

      long moved = DeadReckoning.move(pack(latitude, longitude), speed, heading, millis);

      double metres = speed / 100.0 * millis / 1000;
      double north =
          (high(moved) - latitude) / 1e7 * Wgs84.metresPerDegreeOfLatitude(latitude / 1e7);
      double east =
          ((int) moved - longitude) / 1e7 * Wgs84.metresPerDegreeOfLongitude(latitude / 1e7);
      double angle = Math.toRadians(heading / 100.0);
      assertThat(Math.hypot(east - metres * Math.sin(angle), north - metres * Math.cos(angle)))
          .as("trial %d", trial)
          .isLessThan(0.02 + 0.005 * metres);
    }
  }
}
