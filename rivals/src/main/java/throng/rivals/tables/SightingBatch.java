package throng.rivals.tables;

import throng.proxy.places.Visits;

/**
 * Some of a scan's phones, held so that all can be looked up among the places at once. Each lookup
 * misses the processor's cache, and in a tight loop the misses overlap.
 */
final class SightingBatch {
  private static final int SIZE = 256;

  private final long[] phones = new long[SIZE];
  private final int[] longitudes = new int[SIZE];
  private final int[] latitudes = new int[SIZE];
  private final boolean[] moving = new boolean[SIZE];
  private final boolean[] fresh = new boolean[SIZE];
  private final boolean[] near = new boolean[SIZE];
  private int size;

  interface Watcher {
    void watch(
        long phone, int longitudeE7, int latitudeE7, boolean moving, boolean fresh, boolean near);
  }

  /** True if the batch is now full. */
  boolean add(long phone, int longitudeE7, int latitudeE7, boolean moves, boolean isFresh) {
    phones[size] = phone;
    longitudes[size] = longitudeE7;
    latitudes[size] = latitudeE7;
    moving[size] = moves;
    fresh[size] = isFresh;
    return ++size == SIZE;
  }

  /** Hands the phones over in order, each with whether it is in or near a place. */
  void drain(Visits.Step step, Watcher watcher) {
    for (int i = 0; i < size; i++) {
      near[i] = step.isNear(longitudes[i], latitudes[i]);
    }
    for (int i = 0; i < size; i++) {
      watcher.watch(phones[i], longitudes[i], latitudes[i], moving[i], fresh[i], near[i]);
    }
    size = 0;
  }
}
