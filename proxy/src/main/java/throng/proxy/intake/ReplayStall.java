package throng.proxy.intake;

import java.util.Optional;
import throng.net.loop.Loop;

/**
 * Notices that a replay stands still for want of memory. The feed clock sheds nothing, and waits
 * for the very reports that there is no room for, so nothing else shows it.
 */
final class ReplayStall {
  /** A sound replay gets its room back with the next epoch that is sealed. */
  private static final long LASTING_MILLIS = 10_000;

  private final Loop loop;
  private boolean refusing;
  private long firstAt;
  private long lastAt;

  ReplayStall(Loop loop) {
    this.loop = loop;
  }

  /** Notes whether a batch that time waits for was refused. */
  void note(boolean refused) {
    long now = loop.runningMillis();
    firstAt = refusing && now - lastAt < LASTING_MILLIS ? firstAt : now;
    lastAt = now;
    refusing = refused;
  }

  Optional<String> problem() {
    return refusing
            && lastAt - firstAt >= LASTING_MILLIS
            && loop.runningMillis() - lastAt < LASTING_MILLIS
        ? Optional.of(
            "has no memory for more reports, so the replay waits; give the proxies more heap, or set a shorter carry")
        : Optional.empty();
  }
}
