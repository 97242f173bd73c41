package throng.gateway.watch;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import throng.net.http.BodySink;

/**
 * Bounds the memory of events that their clients have yet to take. Many that wait for the same
 * event hold it once. To make room, the key that holds most loses its longest wait.
 */
final class UnsentEvents {
  private static final class Share {
    /** The oldest first. */
    final Map<BodySink, byte[]> waiting = new LinkedHashMap<>();

    /** Arrays are equal only to themselves. */
    final Multiset<Object> texts = HashMultiset.create();

    long bytes;
  }

  private final long maxBytes;
  private final Map<String, Share> shares = new TreeMap<>();
  private long bytes;

  UnsentEvents(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  CompletableFuture<Void> write(String keyHash, BodySink sink, byte[] text) {
    Share share = shares.computeIfAbsent(keyHash, hash -> new Share());
    if (!share.texts.contains(text)) {
      makeRoom(text.length);
      share.bytes += text.length;
      bytes += text.length;
    }
    share.texts.add(text);
    share.waiting.put(sink, text);
    return sink.write(text).whenComplete((taken, failure) -> release(share, sink));
  }

  private void makeRoom(int more) {
    while (bytes > 0 && bytes + more > maxBytes) {
      Share largest =
          Collections.max(shares.values(), Comparator.comparingLong(share -> share.bytes));
      BodySink slowest = largest.waiting.keySet().iterator().next();
      release(largest, slowest);
      slowest.abort();
    }
  }

  private void release(Share share, BodySink sink) {
    byte[] text = share.waiting.remove(sink);
    if (text != null && share.texts.remove(text, 1) == 1) {
      share.bytes -= text.length;
      bytes -= text.length;
    }
  }
}
