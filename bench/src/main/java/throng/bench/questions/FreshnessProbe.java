package throng.bench.questions;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import throng.city.City;
import throng.cluster.partner.GatewayClient;
import throng.model.Epochs;

/** Finds when an epoch becomes countable, the way a partner would: by asking until it is. */
public final class FreshnessProbe {
  private static final long PAUSE_MILLIS = 10;

  private final Epochs epochs;
  private final JsonNode question;

  public FreshnessProbe(City city, Epochs epochs) {
    this.epochs = epochs;
    question = Shapes.about(Shapes.polygon(city.station().ring()));
  }

  /**
   * Returns the wall-clock time of the first answer from an epoch or a later one.
   *
   * @throws IOException if there is none by the deadline
   */
  public long await(GatewayClient gateway, long epoch, long deadlineMillis)
      throws IOException, InterruptedException {
    String obstacle;
    do {
      try {
        Instant newest = Instant.parse(gateway.count(question).path("from").asText());
        if (epochs.at(newest.toEpochMilli()) >= epoch) {
          return System.currentTimeMillis();
        }
        obstacle = "the newest is " + newest;
      } catch (IOException e) {
        obstacle = String.valueOf(e.getMessage());
      }
      Thread.sleep(PAUSE_MILLIS);
    } while (System.currentTimeMillis() < deadlineMillis);
    throw new IOException(
        "epoch %s did not become countable: %s".formatted(epochs.start(epoch), obstacle));
  }
}
