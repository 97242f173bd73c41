package throng.proxy.sources;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Predicate;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.wire.TileCounts;

/** A number for each of some patches. That of any other is 0. */
final class PatchSums {
  private final Patches patches;
  private final BitSet listed = new BitSet();
  private double[] values = {};

  /** Makes one number of another. */
  interface Term {
    double of(PatchId key, double value);
  }

  PatchSums(Patches patches) {
    this.patches = patches;
  }

  /** Adds to each tile, and to the patches that hold it. */
  void add(TileCounts counts) {
    for (int i = 0; i < counts.tiles().length; i++) {
      addUpwards(patches.tile(counts.tiles()[i]), counts.counts()[i]);
    }
  }

  void addUpwards(PatchId key, double phones) {
    for (PatchId each = key; each.index > 0; each = each.parent()) {
      addTo(each, phones);
    }
    addTo(Patches.WHOLE, phones);
  }

  /** Adds to one patch, and leaves its parents as they are. */
  void addTo(PatchId key, double phones) {
    put(key, of(key) + phones);
  }

  void put(PatchId key, double value) {
    if (key.index >= values.length) {
      values = Arrays.copyOf(values, Math.max(patches.size(), 2 * values.length));
    }
    values[key.index] = value;
    listed.set(key.index);
  }

  void remove(PatchId key) {
    put(key, 0);
    listed.clear(key.index);
  }

  double of(PatchId key) {
    return key.index < values.length ? values[key.index] : 0;
  }

  boolean has(PatchId key) {
    return listed.get(key.index);
  }

  boolean isEmpty() {
    return listed.isEmpty();
  }

  /** Visits each patch that it has, after its parent. */
  void forEach(ObjDoubleConsumer<PatchId> action) {
    for (int at = listed.nextSetBit(0); at >= 0; at = listed.nextSetBit(at + 1)) {
      action.accept(patches.at(at), values[at]);
    }
  }

  /** The same, before its parent. */
  void forEachUpwards(ObjDoubleConsumer<PatchId> action) {
    for (int at = listed.length() - 1; at >= 0; at = listed.previousSetBit(at - 1)) {
      action.accept(patches.at(at), values[at]);
    }
  }

  /** Those of its patches that pass a test, each after its parent. */
  List<PatchId> those(Predicate<PatchId> test) {
    return those(listed, test);
  }

  /** Those of a level. */
  List<PatchId> at(PatchLevel level) {
    return at(level, key -> true);
  }

  List<PatchId> at(PatchLevel level, Predicate<PatchId> test) {
    BitSet both = (BitSet) listed.clone();
    both.and(patches.indexes(level));
    return those(both, test);
  }

  private List<PatchId> those(BitSet indexes, Predicate<PatchId> test) {
    List<PatchId> some = new ArrayList<>(indexes.cardinality());
    for (int at = indexes.nextSetBit(0); at >= 0; at = indexes.nextSetBit(at + 1)) {
      if (test.test(patches.at(at))) {
        some.add(patches.at(at));
      }
    }
    return some;
  }

  boolean any(Predicate<PatchId> test) {
    return listed.stream().anyMatch(at -> test.test(patches.at(at)));
  }

  /** For each patch, a sum over those of its children that this has. */
  PatchSums ofChildren(Term term) {
    PatchSums sums = patches.empty();
    forEach(
        (key, value) -> {
          if (key.index > 0) {
            sums.addTo(key.parent(), term.of(key, value));
          }
        });
    return sums;
  }

  PatchSums copy() {
    PatchSums copy = patches.empty();
    copy.values = values.clone();
    copy.listed.or(listed);
    return copy;
  }
}
