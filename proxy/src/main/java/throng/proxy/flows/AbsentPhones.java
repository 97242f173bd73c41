package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.PrimitiveIterator;

/**
 * The stays and pauses of phones whose entries are gone. When an entry goes depends on how many
 * other phones there are, and a phone's trips must not: see {@code journal/flows-privacy.md}.
 */
public final class AbsentPhones {
  /** Two longs, in a map that is about half full. */
  private static final int BYTES_EACH = 32;

  private final Long2LongOpenHashMap stays = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap pauses = new Long2LongOpenHashMap();

  /** A pause that is not still decides nothing, so it is not kept. */
  void put(long phone, long stay, long pause) {
    if (stay != Fix.NONE) {
      stays.put(phone, stay);
    }
    if (Fix.isMarked(pause)) {
      pauses.put(phone, pause);
    }
  }

  /** Gives a phone's stay up, or {@link Fix#NONE}. */
  public long takeStay(long phone) {
    return stays.remove(phone);
  }

  public long takePause(long phone) {
    return pauses.remove(phone);
  }

  /** Drops what a rule would, if it were given it. */
  void forget(StayRule rule) {
    for (Long2LongOpenHashMap fixes : List.of(stays, pauses)) {
      fixes.values().removeIf(rule::isForgotten);
      fixes.trim();
    }
  }

  long heapBytes() {
    return (long) BYTES_EACH * (stays.size() + pauses.size());
  }

  void write(LongArrayList out) {
    for (Long2LongOpenHashMap fixes : List.of(stays, pauses)) {
      out.add(fixes.size());
      for (Long2LongMap.Entry each : Long2LongMaps.fastIterable(fixes)) {
        out.add(each.getLongKey());
        out.add(each.getLongValue());
      }
    }
  }

  void read(PrimitiveIterator.OfLong in) {
    for (Long2LongOpenHashMap fixes : List.of(stays, pauses)) {
      int size = Math.toIntExact(in.nextLong());
      // Keys in another map's order would collide in one that grows.
      fixes.ensureCapacity(size);
      for (int i = 0; i < size; i++) {
        fixes.put(in.nextLong(), in.nextLong());
      }
    }
  }
}
