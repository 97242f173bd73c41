package throng.gateway.partner;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Bounds the audit log's lines for requests that were not let in, which no key's limit does. Each
 * key has its own allowance, and all requests with no known key share one.
 */
public final class RefusalLimit {
  static final int LINES_PER_SECOND = 5;

  private final Map<Optional<String>, TokenBucket> byKey = new HashMap<>();

  /** Whether a refusal may have a line of its own. */
  public boolean take(Optional<String> key, long nowMillis) {
    TokenBucket lines = byKey.computeIfAbsent(key, name -> new TokenBucket());
    if (lines.secondsToWait(LINES_PER_SECOND, nowMillis) > 0) {
      return false;
    }
    lines.charge(1);
    return true;
  }
}
