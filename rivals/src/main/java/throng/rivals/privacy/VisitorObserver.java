package throng.rivals.privacy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recovers one visitor from a named place's counts. It knows every other visit, so it works out the
 * counts with the visitor and without, and wins whenever they differ in any number. It tells a
 * return from two different visitors in the same way. No observer of these counts can do better.
 *
 * <p>The places are the busiest 200 m regions of the night.
 */
final class VisitorObserver implements Observer {
  private static final int PLACES = 100;
  private static final int PLACE_LEVEL = 1;
  private static final int SLOTS_AWAY = 2;

  /** Other visits are taken from every tenth epoch, since the same people stay all night. */
  private static final int EPOCHS_APART = 10;

  private static final long VISITOR = -1;
  private static final long STRANGER = -2;

  /** Each place's visitors, by slot. */
  private final Map<Integer, List<LongSet>> places = new HashMap<>();

  VisitorObserver(Night night) {
    int perSlot = night.phones.epochs.perSlot();
    int slots = night.epochs / perSlot;
    Multiset<Integer> residents = HashMultiset.create();
    night
        .crowd
        .get(0)
        .forEach((key, users) -> residents.add(night.phones.region(key, PLACE_LEVEL), users));
    Multisets.copyHighestCountFirst(residents).elementSet().stream()
        .limit(PLACES)
        .forEach(
            region ->
                places.put(
                    region, Stream.<LongSet>generate(LongOpenHashSet::new).limit(slots).toList()));
    for (int epoch = 0; epoch < slots * perSlot; epoch += EPOCHS_APART) {
      int[] keys = night.phones.keys(night.residents, epoch);
      for (int i = 0; i < keys.length; i++) {
        List<LongSet> place =
            keys[i] < 0 ? null : places.get(night.phones.region(keys[i], PLACE_LEVEL));
        if (place != null) {
          place.get(epoch / perSlot).add(night.residents[i]);
        }
      }
    }
  }

  @Override
  public void observe(Scheme scheme, Release opening, Scores scores) {
    for (List<LongSet> slots : places.values()) {
      for (int slot = SLOTS_AWAY; slot < slots.size(); slot++) {
        List<LongSet> visited = with(slots, slot, VISITOR);
        List<LongSet> returned = with(visited, slot - SLOTS_AWAY, VISITOR);
        List<LongSet> strangers = with(visited, slot - SLOTS_AWAY, STRANGER);
        scores.add(PrivacyMeasure.VISITOR, differ(scheme, slots, visited, slot));
        scores.add(PrivacyMeasure.RETURN, differ(scheme, returned, strangers, slot));
      }
    }
  }

  /** Whether two histories give different counts in any slot from {@code first} on. */
  private static boolean differ(Scheme scheme, List<LongSet> one, List<LongSet> other, int first) {
    return IntStream.rangeClosed(first + 1, one.size())
        .anyMatch(
            end ->
                !scheme
                    .newSince(one.subList(0, end))
                    .equals(scheme.newSince(other.subList(0, end))));
  }

  private static List<LongSet> with(List<LongSet> slots, int slot, long phone) {
    List<LongSet> copy = new ArrayList<>(slots);
    copy.set(slot, new LongOpenHashSet(slots.get(slot)));
    copy.get(slot).add(phone);
    return copy;
  }
}
