package throng.proxy.intake;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.client.PhoneSet;
import throng.net.loop.Loop;

/**
 * The opt-out lists that feeds have had time to fetch. That time is given only for a change that
 * this proxy saw happen. After a lapse nobody knows how old a change is, so it holds at once.
 */
final class SettledLists {
  /** Feeds have so long to hear of a new reading, fetch it, and deliver what they had packed. */
  private static final long GRACE_MILLIS = 3000;

  private final Loop loop;
  private @Nullable List<PhoneSet> settled;
  private @Nullable List<PhoneSet> next;
  private long nextFrom;

  SettledLists(Loop loop) {
    this.loop = loop;
  }

  /** Takes the lists that are in force, or nothing in a lapse. */
  void follow(Optional<List<PhoneSet>> inForce) {
    if (settled == null || inForce.isEmpty()) {
      settled = inForce.orElse(null);
      next = null;
    } else if (next != null && loop.elapsedMillis() >= nextFrom) {
      settled = next;
      next = null;
    } else if (next == null && !inForce.get().equals(settled)) {
      next = inForce.get();
      nextFrom = loop.elapsedMillis() + GRACE_MILLIS;
    }
  }

  List<PhoneSet> lists() {
    return settled == null ? List.of() : settled;
  }

  /** A version that a fetch may still be asking for. */
  Optional<PhoneSet> find(long version) {
    return lists().stream().filter(each -> each.digest() == version).findFirst();
  }
}
