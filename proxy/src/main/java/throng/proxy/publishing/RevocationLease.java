package throng.proxy.publishing;

import static throng.protocol.AdminProtocol.REVOCATION_LEASE_MILLIS;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import throng.net.loop.Loop;

/** Whether the ledger, or most of storage, has lately had the chance to say who is revoked. */
final class RevocationLease {
  /** After a pause, a ledger member may take this long to notice that it is behind. */
  private static final long WAKING_MILLIS = 5000;

  private final Loop loop;

  /** When each server was asked the last question that it answered. */
  private final Map<String, Long> askedAt = new HashMap<>();

  private long ledgerUpAt;
  private long polledAt;
  private long wakingUntil;

  RevocationLease(Loop loop) {
    this.loop = loop;
    ledgerUpAt = loop.elapsedMillis();
    polledAt = ledgerUpAt;
  }

  /** Takes the ledger's word on itself, and returns whether this proxy has just slept past it. */
  boolean poll(boolean ledgerUp) {
    long now = loop.elapsedMillis();
    boolean slept = now - polledAt > REVOCATION_LEASE_MILLIS;
    polledAt = now;
    if (slept) {
      wakingUntil = now + WAKING_MILLIS;
    }
    if (ledgerUp && !isWaking()) {
      ledgerUpAt = now;
    }
    return slept;
  }

  /**
   * Whether only storage can renew the lease, since the ledger's word may be from before a pause.
   */
  boolean isWaking() {
    return loop.elapsedMillis() < wakingUntil;
  }

  void noteAnswer(String server, long askedMillis) {
    askedAt.merge(server, askedMillis, Math::max);
  }

  boolean holds(Predicate<Set<String>> majority) {
    long since = loop.elapsedMillis() - REVOCATION_LEASE_MILLIS;
    return ledgerUpAt >= since
        || majority.test(Maps.filterValues(askedAt, at -> at >= since).keySet());
  }
}
