package throng.bench.questions;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Locale;
import throng.model.Epochs;

/** The windows that the benchmark asks about. */
public enum WindowKind {
  /** The last 20 minutes, by the minute. */
  PAST,
  /** The newest epoch. */
  NOW,
  /** The next 15 minutes, by five minutes. */
  FUTURE;

  /** Adds the window to a question, and returns it. */
  ObjectNode window(ObjectNode question) {
    return switch (this) {
      case PAST -> question.put("from", "-20m").put("to", "now").put("step", "1m");
      case NOW -> question;
      case FUTURE -> question.put("from", "now").put("to", "+15m").put("step", "5m");
    };
  }

  /** The length of the window. */
  long millis(Epochs epochs) {
    return switch (this) {
      case PAST -> Duration.ofMinutes(20).toMillis();
      case NOW -> epochs.lengthMillis();
      case FUTURE -> Duration.ofMinutes(15).toMillis();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
