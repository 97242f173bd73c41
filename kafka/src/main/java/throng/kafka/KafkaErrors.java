package throng.kafka;

import com.google.common.base.Throwables;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.stream.Collectors;

/** Puts the exceptions of Kafka's client into words. */
final class KafkaErrors {
  private KafkaErrors() {}

  /** The client wraps a cause, such as a wrong password for a key store, in several others. */
  static String describe(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .map(
            cause ->
                cause instanceof NoSuchFileException
                    ? "no such file"
                    : Objects.requireNonNullElse(cause.getMessage(), cause.toString()))
        .distinct()
        .collect(Collectors.joining(": "));
  }
}
