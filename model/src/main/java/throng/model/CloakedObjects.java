package throng.model;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;

/**
 * Cloaked objects of one epoch, in canonical order: by region number, then motion class. Each
 * stands for {@link #weight} users who all got its region and vector.
 */
public record CloakedObjects(ImmutableLongArray keys, ImmutableIntArray weights) {
  public static final CloakedObjects NONE = new Builder().build();

  /** One number for a region and a motion class, which sorts in canonical order. */
  public static long key(long region, int motion) {
    return region << Motions.BITS | motion;
  }

  public int size() {
    return keys.length();
  }

  public long region(int i) {
    return keys.get(i) >>> Motions.BITS;
  }

  public int motion(int i) {
    return (int) keys.get(i) & ((1 << Motions.BITS) - 1);
  }

  public int weight(int i) {
    return weights.get(i);
  }

  /** Collects objects that are added in canonical order. */
  public static final class Builder {
    private final ImmutableLongArray.Builder keys = ImmutableLongArray.builder();
    private final ImmutableIntArray.Builder weights = ImmutableIntArray.builder();
    private long last = -1;

    public void add(long key, int weight) {
      if (key <= last || weight <= 0) {
        throw new IllegalArgumentException("objects must be in order, and not empty");
      }
      last = key;
      keys.add(key);
      weights.add(weight);
    }

    public CloakedObjects build() {
      return new CloakedObjects(keys.build(), weights.build());
    }
  }
}
