package throng.proxy.holding;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;

/** What this holder has seen of the sealers that are at work on the next decision. */
public final class SealerActivity {
  private final Loop loop;
  private final Set<String> freezing = new HashSet<>();
  private final Set<String> tallying = new HashSet<>();
  private CompletableFuture<Void> nextTally = new CompletableFuture<>();
  private int tasks;
  private long lastAt;

  SealerActivity(Loop loop) {
    this.loop = loop;
  }

  /** The sealers that have asked what it holds. */
  public Set<String> freezing() {
    return Collections.unmodifiableSet(freezing);
  }

  /** The sealers that have gone on to ask for a tally. */
  public Set<String> tallying() {
    return Collections.unmodifiableSet(tallying);
  }

  /** Completes when this process is next asked for a tally. */
  public CompletableFuture<Void> nextTally() {
    return nextTally.copy();
  }

  public boolean isWorking() {
    return tasks > 0;
  }

  /** When it last worked for one, by {@link Loop#elapsedMillis}. */
  public long lastAt() {
    return isWorking() ? loop.elapsedMillis() : lastAt;
  }

  /** A sealer that only freezes again and again is waiting for something, and not working. */
  void onFreeze(String sealer) {
    if (freezing.add(sealer)) {
      lastAt = loop.elapsedMillis();
    }
  }

  <T> CompletableFuture<T> onTally(String sealer, CompletableFuture<T> work) {
    tallying.add(sealer);
    CompletableFuture<T> counted = during(work);
    CompletableFuture<Void> asked = nextTally;
    nextTally = new CompletableFuture<>();
    asked.complete(null);
    return counted;
  }

  /** Takes any work for a sealer. */
  public <T> CompletableFuture<T> during(CompletableFuture<T> work) {
    tasks++;
    return work.whenComplete(
        (result, failure) -> {
          tasks--;
          lastAt = loop.elapsedMillis();
        });
  }

  void onDecided() {
    freezing.clear();
    tallying.clear();
  }
}
