package throng.model.flows;

import java.util.AbstractSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Places' ids, at a bit each, since every change to flows has a set of its own. It is immutable.
 */
final class PlaceIds extends AbstractSet<Integer> {
  private final BitSet ids;

  private PlaceIds(BitSet ids) {
    this.ids = ids;
  }

  static PlaceIds of(Collection<Integer> some) {
    if (some instanceof PlaceIds same) {
      return same;
    }
    BitSet ids = new BitSet();
    some.forEach(ids::set);
    return new PlaceIds(ids);
  }

  /** Takes the first id of each run, and then the one after its last. */
  PlaceIds toggled(List<Integer> runs) {
    BitSet next = (BitSet) ids.clone();
    for (int at = 0; at < runs.size(); at += 2) {
      next.flip(runs.get(at), runs.get(at + 1));
    }
    return new PlaceIds(next);
  }

  /** What {@link #toggled} needs to give another set. */
  List<Integer> runsTo(PlaceIds other) {
    BitSet differing = (BitSet) ids.clone();
    differing.xor(other.ids);
    return IntStream.rangeClosed(1, differing.length())
        .filter(id -> differing.get(id) != differing.get(id - 1))
        .boxed()
        .toList();
  }

  @Override
  public boolean contains(Object id) {
    return id instanceof Integer number && number >= 0 && ids.get(number);
  }

  @Override
  public Iterator<Integer> iterator() {
    return ids.stream().iterator();
  }

  @Override
  public int size() {
    return ids.cardinality();
  }
}
