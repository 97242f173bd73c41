package throng.bench.questions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.HdrHistogram.Histogram;
import throng.bench.figures.Figures;
import throng.cluster.partner.GatewayClient;
import throng.model.Json;

/** Times a control room's question: every place's last 20 minutes, next 15, and usual level. */
public final class Board {
  private static final JsonNode QUESTION =
      Json.MAPPER
          .createObjectNode()
          .put("places", "*")
          .put("from", "-20m")
          .put("to", "+15m")
          .put("step", "5m")
          .put("usual", true);

  private final Histogram micros = Figures.histogram();
  private double firstMillis = Double.NaN;

  /** Asks once. It throws if the answer is a refusal. */
  public void ask(GatewayClient gateway, boolean measured) throws IOException {
    long began = System.nanoTime();
    gateway.export("/v1/counts", "json", QUESTION);
    long took = (System.nanoTime() - began) / 1000;
    if (Double.isNaN(firstMillis)) {
      firstMillis = took / 1e3;
    } else if (measured) {
      micros.recordValue(took);
    }
  }

  /** In milliseconds. The very first, which learns every place's earlier days, is apart. */
  public ObjectNode json() {
    return Figures.spread(micros).put("first", Figures.round(firstMillis, 0));
  }
}
