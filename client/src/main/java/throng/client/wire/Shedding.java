package throng.client.wire;

/**
 * Which phones an overloaded cluster takes. Feeds and proxies work it out alike from a phone's
 * keyed hash, so the phones that are taken are a fair sample of every area.
 *
 * <p>Phones lie evenly on a circle, and an arc of it is admitted. A smaller share is part of every
 * larger one. The arc turns slowly, so that no phone is always left out, while nearly all that are
 * taken in one epoch have a report to carry from the one before.
 */
public final class Shedding {
  /** The share that admits every phone. Shares are in 1/10,000. */
  public static final int ALL = 10_000;

  /** The arc turns once in 2 to the power of this many epochs: 11 hours, at 10 s. */
  private static final int TURN_BITS = 12;

  /** Spreads the admitted phones through their shard's order, which is by their mix. */
  private static final long MULTIPLIER = 0xd6e8feb86659fd93L;

  private Shedding() {}

  public static boolean admits(long phone, long epoch, int admitted) {
    return admitsMixed(Shards.mix(phone), epoch, admitted);
  }

  /** As {@link #admits}, given a phone's {@link Shards#mix}, with or without its shard's bits. */
  public static boolean admitsMixed(long mixed, long epoch, int admitted) {
    long point =
        ((mixed << Shards.BITS) * MULTIPLIER + (epoch << (Long.SIZE - TURN_BITS))) >>> Integer.SIZE;
    return (point * ALL) >>> Integer.SIZE < admitted;
  }
}
