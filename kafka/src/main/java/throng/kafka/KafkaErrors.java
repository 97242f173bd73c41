package throng.kafka;

import com.google.common.base.Throwables;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Puts the exceptions of Kafka's client into words. */
final class KafkaErrors {
  /** Java's login gives a plug-in's failure as a stack trace in a message, with no cause. */
  private static final Pattern STACK_FRAMES = Pattern.compile("\\R\\t.*");

  private static final Pattern NETWORK_FAILURE =
      Pattern.compile(
          "java\\.net\\.(Connect|NoRouteToHost|PortUnreachable|Socket|SocketTimeout|UnknownHost)Exception");

  private KafkaErrors() {}

  /**
   * Whether a consumer could not be made because a service that it calls is down: DNS, a token
   * endpoint or a Kerberos server.
   */
  static boolean isOutage(Throwable failure) {
    String trace = Throwables.getStackTraceAsString(failure);
    boolean tokenWithheld =
        trace.contains("HttpJwtRetriever.retrieve")
            && !trace.contains("UnretryableException")
            && !trace.contains("ValidatorException");
    return tokenWithheld
        || trace.contains("No resolvable bootstrap urls")
        || NETWORK_FAILURE.matcher(trace).find();
  }

  /** The client wraps a cause, such as a wrong password for a key store, in several others. */
  static String describe(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .map(
            cause ->
                cause instanceof NoSuchFileException
                    ? "no such file"
                    : Objects.requireNonNullElse(cause.getMessage(), cause.toString()))
        .map(message -> STACK_FRAMES.matcher(message).replaceAll(""))
        .flatMap(String::lines)
        .distinct()
        .collect(Collectors.joining(": "));
  }
}
