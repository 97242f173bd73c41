package throng.bench.phones;

import throng.client.FeedSource;

/**
 * Every {@code stride}th phone from {@code first} on, so that each slice's timers cover the epoch.
 *
 * @param seed is in the phones' names, so that runs with different seeds are different people
 * @param phones the number in the whole city
 */
public record PhoneSlice(long seed, int phones, int first, int stride) {
  public static PhoneSlice all(long seed, int phones) {
    return new PhoneSlice(seed, phones, 0, 1);
  }

  /** One of {@code parts} slices that together are this one. */
  public PhoneSlice part(int index, int parts) {
    return new PhoneSlice(seed, phones, first + index * stride, Math.multiplyExact(stride, parts));
  }

  /** The part of a source that sends this slice. */
  public FeedSource partOf(FeedSource source) {
    return source.part(first, stride);
  }

  public int size() {
    return first < phones ? (phones - first - 1) / stride + 1 : 0;
  }

  int phone(int index) {
    return first + index * stride;
  }

  String name(int index) {
    return "sim-" + seed + "-" + phone(index);
  }
}
