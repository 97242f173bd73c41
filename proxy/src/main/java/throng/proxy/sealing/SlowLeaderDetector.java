package throng.proxy.sealing;

/**
 * Says when a leader's links are so much slower than another voter's that it should hand over.
 * Sealing and publishing take a dozen round trips, and a slow leader adds its delay to each, though
 * it may never be silent for long enough to lose an election.
 */
final class SlowLeaderDetector {
  /** Round trips under this cost too little to be worth a change of leader. */
  private static final long SLOW_MILLIS = 80;

  private static final int TIMES_SLOWER = 3;

  /** Round trips over this weigh by their square, since they soon make an epoch late. */
  private static final long GRAVE_MILLIS = 200;

  /**
   * The slower it is, the sooner it goes: the weight of its round trips times how long they last.
   * So 200 ms are borne for about 3 s, and 500 ms for half a second.
   */
  private static final long BORNE = 650_000;

  /** The same burden fades in 30 s, since a thin link may be slow only while it seals. */
  private static final long RELIEF_MILLIS = 20;

  /** One look stands for at most this long, so that a pause of the process adds little. */
  private static final long LOOK_MILLIS = 200;

  /** Its successor may be as slow, and hand the lead back. */
  private static final long AGAIN_MILLIS = 10_000;

  private long lookedAt;
  private long burden;
  private long handedOverAt = Long.MIN_VALUE / 2;

  SlowLeaderDetector(long now) {
    lookedAt = now;
  }

  /**
   * To be called several times a second, with this proxy's round trip, the best of the rest, and
   * whether they find it slow. One that is slow as an attempt to seal fails has no time to bear it.
   */
  boolean shouldHandOver(
      long now,
      boolean leading,
      long ownMillis,
      long bestMillis,
      boolean passedOver,
      boolean attemptFailed) {
    boolean slow = ownMillis >= SLOW_MILLIS && ownMillis / TIMES_SLOWER > bestMillis;
    long passed = Math.min(now - lookedAt, LOOK_MILLIS);
    lookedAt = now;
    long weight = ownMillis * Math.max(ownMillis, GRAVE_MILLIS) / GRAVE_MILLIS;
    burden = Math.min(BORNE, Math.max(0, burden + passed * (slow ? weight : -RELIEF_MILLIS)));
    boolean unfit = passedOver || burden == BORNE || (slow && attemptFailed);
    boolean due = leading && unfit && now - handedOverAt >= AGAIN_MILLIS;
    handedOverAt = due ? now : handedOverAt;
    return due;
  }
}
