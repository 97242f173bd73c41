package throng.gateway.partner;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Bounds the audit log's lines for requests that were not let in, which no key's limit does. Each
 * key has its own allowance, and all requests with no known key share one.
 */
public final class RefusalLimit {
  static final int LINES_PER_SECOND = 5;

  private static final class Allowance {
    final TokenBucket lines = new TokenBucket();
    long unlogged;
  }

  private final Map<Optional<String>, Allowance> byKey = new HashMap<>();

  /** If a refusal may have a line, how many since the last such line had none. */
  public OptionalLong take(Optional<String> key, long nowMillis) {
    Allowance allowance = byKey.computeIfAbsent(key, name -> new Allowance());
    if (allowance.lines.secondsToWait(LINES_PER_SECOND, nowMillis) > 0) {
      allowance.unlogged++;
      return OptionalLong.empty();
    }
    allowance.lines.charge(1);
    long unlogged = allowance.unlogged;
    allowance.unlogged = 0;
    return OptionalLong.of(unlogged);
  }
}
