package throng.proxy.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.client.wire.Batch;
import throng.client.wire.Parcel;
import throng.model.Node;
import throng.net.loop.Loop;

/**
 * The parcels that passed over a holder of their phone table, because it was late for a moment, or
 * because their shard is moving. It would otherwise fetch and scan them after the close, while the
 * whole cluster waits. This is a hinted handoff, and no receipt rests on it.
 */
final class OwedCopies {
  /** A holder that is late for longer is slow, and more bytes would not help it. */
  private static final long KEPT_MILLIS = 3000;

  private static final int BATCH_BYTES = 1 << 20;

  private final Loop loop;
  private final Map<Node, Deque<Owed>> byHolder = new LinkedHashMap<>();

  private record Owed(long epoch, Parcel parcel, long since) {}

  OwedCopies(Loop loop) {
    this.loop = loop;
    loop.repeat(KEPT_MILLIS / 3, this::forgetOld);
  }

  void add(Node holder, long epoch, Parcel parcel) {
    byHolder
        .computeIfAbsent(holder, unused -> new ArrayDeque<>())
        .add(new Owed(epoch, parcel, loop.elapsedMillis()));
  }

  List<Node> holders() {
    return List.copyOf(byHolder.keySet());
  }

  /** Takes the oldest that a holder is owed. */
  Optional<Batch> take(Node holder) {
    Deque<Owed> owed = byHolder.get(holder);
    if (owed == null || owed.isEmpty()) {
      return Optional.empty();
    }
    long epoch = owed.element().epoch;
    List<Parcel> parcels = new ArrayList<>();
    int bytes = 0;
    while (bytes < BATCH_BYTES && !owed.isEmpty() && owed.element().epoch == epoch) {
      Parcel parcel = owed.remove().parcel;
      parcels.add(parcel);
      bytes += parcel.length();
    }
    return Optional.of(new Batch(epoch, parcels));
  }

  private void forgetOld() {
    long oldest = loop.elapsedMillis() - KEPT_MILLIS;
    byHolder.values().forEach(owed -> owed.removeIf(each -> each.since < oldest));
    byHolder.values().removeIf(Deque::isEmpty);
  }
}
