package throng.client;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** An immutable set of phones' hashes, at little over 9 bytes each. */
public final class PhoneSet {
  private static final int MEAN_BUCKET = 16;

  /** In buckets by their high bits, which are evenly spread, and in order within each. */
  private final long[] phones;

  private final int[] starts;

  /** Eight bits for each phone, of which it sets three. Only one stranger in 25 needs a search. */
  private final long[] filter;

  private final long digest;

  /** Takes batches, in which a phone may come more than once. */
  PhoneSet(List<long[]> batches) {
    phones = new long[batches.stream().mapToInt(batch -> batch.length).sum()];
    starts = new int[phones.length / MEAN_BUCKET + 2];
    for (long[] batch : batches) {
      for (long phone : batch) {
        starts[bucket(phone)]++;
      }
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    for (long[] batch : batches) {
      for (long phone : batch) {
        phones[--starts[bucket(phone)]] = phone;
      }
    }
    for (int bucket = 0; bucket + 1 < starts.length; bucket++) {
      Arrays.sort(phones, starts[bucket], starts[bucket + 1]);
    }
    filter = new long[phones.length / Long.BYTES + 1];
    for (long phone : phones) {
      filter[spread(phone, filter.length)] |= bits(phone);
    }
    digest = Arrays.stream(phones).sum() | Long.MIN_VALUE;
  }

  /** Tells sets apart, since their hashes are as good as random. It is negative. */
  public long digest() {
    return digest;
  }

  /** Up to so many of its phones, from a place on. */
  public long[] slice(int from, int most) {
    int start = Math.max(0, Math.min(from, phones.length));
    return Arrays.copyOfRange(phones, start, start + Math.min(most, phones.length - start));
  }

  public boolean contains(long phone) {
    return placeOf(phone) >= 0;
  }

  public static boolean anyContains(List<PhoneSet> sets, long phone) {
    for (int set = 0; set < sets.size(); set++) {
      if (sets.get(set).contains(phone)) {
        return true;
      }
    }
    return false;
  }

  /** A number under {@link #places} that is this phone's alone; negative if it is not here. */
  int placeOf(long phone) {
    if ((~filter[spread(phone, filter.length)] & bits(phone)) != 0) {
      return -1;
    }
    int bucket = bucket(phone);
    return Arrays.binarySearch(phones, starts[bucket], starts[bucket + 1], phone);
  }

  public int places() {
    return phones.length;
  }

  long at(int place) {
    return phones[place];
  }

  long size() {
    return distinct().count();
  }

  /** Each of its phones that another lacks, once. */
  long[] without(PhoneSet other) {
    return distinct().mapToLong(i -> phones[i]).filter(phone -> !other.contains(phone)).toArray();
  }

  PhoneSet with(long[] more) {
    return more.length == 0 ? this : new PhoneSet(List.of(phones, more));
  }

  private IntStream distinct() {
    return IntStream.range(0, phones.length).filter(i -> i == 0 || phones[i] != phones[i - 1]);
  }

  /** A shift goes by the low six bits of its distance. */
  private static long bits(long phone) {
    return 1L << phone | 1L << (phone >>> 6) | 1L << (phone >>> 12);
  }

  private int bucket(long phone) {
    return spread(phone, starts.length - 1);
  }

  private static int spread(long phone, int places) {
    return (int) (((phone >>> Integer.SIZE) * places) >>> Integer.SIZE);
  }
}
