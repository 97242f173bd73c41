package throng.proxy.sources;

import static throng.proxy.sources.Patches.PAGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Predicate;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;

/** A number for each of some patches. That of any other is 0. */
final class PatchSums {
  private final Patches patches;
  private final BitSet listed = new BitSet();
  private final double[][] values;

  /** Makes one number of another. */
  interface Term {
    double of(PatchId key, double value);
  }

  PatchSums(Patches patches) {
    this.patches = patches;
    values = new double[patches.pages()][];
  }

  void addUpwards(PatchId key, double phones) {
    for (PatchId each = key; each.index > 0; each = each.parent()) {
      addTo(each, phones);
    }
    addTo(Patches.WHOLE, phones);
  }

  /** Adds to one patch, and leaves its parents as they are. */
  void addTo(PatchId key, double phones) {
    listedPage(key)[key.index % PAGE] += phones;
  }

  void put(PatchId key, double value) {
    listedPage(key)[key.index % PAGE] = value;
  }

  private double[] listedPage(PatchId key) {
    if (!listed.get(key.index)) {
      listed.set(key.index);
      if (values[key.index / PAGE] == null) {
        values[key.index / PAGE] = new double[PAGE];
      }
    }
    return values[key.index / PAGE];
  }

  void remove(PatchId key) {
    put(key, 0);
    listed.clear(key.index);
  }

  double of(PatchId key) {
    double[] page = values[key.index / PAGE];
    return page == null ? 0 : page[key.index % PAGE];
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
      action.accept(patches.at(at), values[at / PAGE][at % PAGE]);
    }
  }

  /** The same, before its parent. */
  void forEachUpwards(ObjDoubleConsumer<PatchId> action) {
    for (int at = listed.length() - 1; at >= 0; at = listed.previousSetBit(at - 1)) {
      action.accept(patches.at(at), values[at / PAGE][at % PAGE]);
    }
  }

  /** Those of its patches that pass a test, each after its parent. */
  List<PatchId> those(Predicate<PatchId> test) {
    return those(0, Integer.MAX_VALUE, test);
  }

  /** Those of a level. */
  List<PatchId> at(PatchLevel level) {
    return at(level, key -> true);
  }

  List<PatchId> at(PatchLevel level, Predicate<PatchId> test) {
    return those(patches.first(level), patches.end(level), test);
  }

  private List<PatchId> those(int first, int end, Predicate<PatchId> test) {
    List<PatchId> some = new ArrayList<>();
    for (int at = listed.nextSetBit(first); at >= 0 && at < end; at = listed.nextSetBit(at + 1)) {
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
    Arrays.setAll(copy.values, page -> values[page] == null ? null : values[page].clone());
    copy.listed.or(listed);
    return copy;
  }
}
