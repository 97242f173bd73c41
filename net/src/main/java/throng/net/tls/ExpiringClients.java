package throng.net.tls;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.model.Role;

/**
 * The clients that call a node with a certificate that is about to expire. Nodes warn of their own.
 */
public final class ExpiringClients {
  /** A client that has not called for this long has stopped, or been renewed. */
  private static final Duration IN_USE = Duration.ofMinutes(10);

  private static final Set<Role> CLIENTS = Set.of(Role.FEED, Role.OPERATOR, Role.MONITOR);

  private final Map<Identity, Instant> lastCalls = new HashMap<>();

  public synchronized void called(Identity caller, Instant now) {
    if (CLIENTS.contains(caller.role()) && caller.isDueAt(now)) {
      lastCalls.put(caller, now);
    }
  }

  /** Clears a name's older certificates, until another machine calls with one of them. */
  public synchronized void connected(Identity caller) {
    lastCalls
        .keySet()
        .removeIf(old -> old.isSameHolder(caller) && old.expiry().isBefore(caller.expiry()));
  }

  /** Those in use, and those that were in use until they expired, from the earliest. */
  synchronized List<Identity> at(Instant now) {
    lastCalls
        .entrySet()
        .removeIf(
            call -> {
              Instant unused = call.getValue().plus(IN_USE);
              return unused.isBefore(now) && !call.getKey().hasExpiredAt(unused);
            });
    return lastCalls.keySet().stream()
        .sorted(Comparator.comparing(Identity::expiry).thenComparing(Identity::name))
        .toList();
  }
}
