package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;

/**
 * The visits to flow places that have begun and not ended. Each is its start and place in a long.
 */
final class OpenVisits {
  private static final int PLACE_BITS = 20;

  /** A place in a map that is about half full, and a small array. */
  private static final int BYTES_A_PHONE = 48;

  private static final long[] NONE = {};

  private final Long2ObjectOpenHashMap<long[]> byPhone = new Long2ObjectOpenHashMap<>();

  static int place(long visit) {
    return (int) visit & ((1 << PLACE_BITS) - 1);
  }

  /** In ticks from 1970. */
  static long start(long visit) {
    return visit >> PLACE_BITS;
  }

  LongStream of(long phone) {
    return Arrays.stream(byPhone.getOrDefault(phone, NONE));
  }

  /** Unless it is there already. */
  void begin(long phone, int place, long start) {
    long[] visits = byPhone.getOrDefault(phone, NONE);
    if (indexOf(visits, place) < 0) {
      long[] more = Arrays.copyOf(visits, visits.length + 1);
      more[visits.length] = start << PLACE_BITS | place;
      byPhone.put(phone, more);
    }
  }

  /** Gives the visit's start, if there was one. */
  OptionalLong end(long phone, int place) {
    long[] visits = byPhone.getOrDefault(phone, NONE);
    int at = indexOf(visits, place);
    if (at < 0) {
      return OptionalLong.empty();
    }
    long start = start(visits[at]);
    if (visits.length == 1) {
      byPhone.remove(phone);
    } else {
      visits[at] = visits[visits.length - 1];
      byPhone.put(phone, Arrays.copyOf(visits, visits.length - 1));
    }
    return OptionalLong.of(start);
  }

  private static int indexOf(long[] visits, int place) {
    int at = visits.length - 1;
    while (at >= 0 && place(visits[at]) != place) {
      at--;
    }
    return at;
  }

  long heapBytes() {
    return (long) BYTES_A_PHONE * byPhone.size();
  }

  void write(LongArrayList out) {
    out.add(byPhone.size());
    byPhone.forEach(
        (phone, visits) -> {
          out.add(phone);
          ShardFlows.writeArray(visits, out);
        });
  }

  void read(PrimitiveIterator.OfLong in) {
    for (long left = in.nextLong(); left > 0; left--) {
      long phone = in.nextLong();
      byPhone.put(phone, ShardFlows.readArray(in));
    }
  }
}
