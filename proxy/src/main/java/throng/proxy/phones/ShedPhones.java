package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.WORDS;

import java.util.BitSet;
import java.util.function.Consumer;
import throng.proxy.places.WatchedPhone;

/**
 * The phones that a {@link Draft} sheds, and that have had no row in it. They leave the counts at
 * once, but their entries stay as they are until the draft is final. So there is nothing to undo,
 * and a proxy that is full can still shed.
 */
final class ShedPhones {
  private final PhoneEntries entries;
  private final BitSet all;

  /** Those that named places remember. */
  private final BitSet watched = new BitSet(0);

  ShedPhones(PhoneEntries entries) {
    this.entries = entries;
    all = entries.uncounted();
  }

  int size() {
    return all.cardinality();
  }

  boolean has(int slot) {
    return all.get(slot);
  }

  /** Takes a batch of phones, as the last table has them, out of the counts, and empties it. */
  void add(PhoneBatch batch, PhoneRule rule, CountChanges changes, Standing.Totals totals) {
    batch.noteCounted();
    settle(batch, rule);
    changes.add(batch);
    for (int i = 0; i < batch.size; i++) {
      totals.change(batch.oldStandings[i], batch.entries[i * WORDS + STANDING]);
      all.set(batch.slots[i]);
      if (WatchedPhone.watched(batch.entries[i * WORDS]) == 1) {
        watched.set(batch.slots[i]);
      }
    }
    batch.size = 0;
  }

  /** Takes them out of the named places' counts. */
  void leave(PhoneRule rule, PlaceSteps counting, PhoneBatch batch) {
    for (int from = 0; from >= 0; ) {
      from = read(watched, from, batch);
      settle(batch, rule);
      for (int i = 0; i < batch.size; i++) {
        batch.ranks[i] = WatchedPhone.phone(batch.entries[i * WORDS]);
      }
      counting.fetchToCount(batch);
      step(batch, counting);
    }
  }

  /**
   * Settles them once more, and gives each batch of new entries to be written.
   *
   * @param uncounted a second step among the named places, whose counts are thrown away
   */
  void finish(PhoneRule rule, PlaceSteps uncounted, PhoneBatch batch, Consumer<PhoneBatch> write) {
    uncounted.startCounting();
    for (int from = 0; from >= 0; ) {
      from = read(all, from, batch);
      settle(batch, rule);
      step(batch, uncounted);
      write.accept(batch);
    }
    clear();
  }

  void clear() {
    all.clear();
    watched.clear();
  }

  /** Fills a batch from some slot on, and gives the next slot, or -1. */
  private int read(BitSet slots, int from, PhoneBatch batch) {
    int slot = slots.nextSetBit(from);
    for (batch.size = 0; slot >= 0 && batch.size < PhoneBatch.SIZE; batch.size++) {
      batch.slots[batch.size] = slot;
      slot = slots.nextSetBit(slot + 1);
    }
    entries.fetch(batch.slots, batch.size);
    for (int i = 0; i < batch.size; i++) {
      entries.read(batch.slots[i], batch.entries, i * WORDS);
    }
    return slot;
  }

  private static void settle(PhoneBatch batch, PhoneRule rule) {
    for (int i = 0; i < batch.size; i++) {
      batch.firstRows[i] = 0;
      batch.endRows[i] = 0;
    }
    rule.settle(batch);
  }

  private void step(PhoneBatch batch, PlaceSteps steps) {
    for (int i = 0; i < batch.size; i++) {
      if (watched.get(batch.slots[i])) {
        batch.sleeps[i] = Math.min(batch.sleeps[i], steps.take(batch, i));
      }
    }
  }
}
