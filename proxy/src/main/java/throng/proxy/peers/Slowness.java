package throng.proxy.peers;

import com.google.common.primitives.Ints;

/**
 * Whether one peer is slow: much slower than the others, now or lately. A thin link drains as soon
 * as it is spared, so a lag that lasts is remembered for a while.
 */
final class Slowness {
  /** Sealing and verdicts take about eight round trips to a holder, and have 4 s. */
  static final long LAG_MILLIS = 300;

  /** With this share of a lag, an election and a dozen round trips through it are too slow. */
  private static final double TOO_FAR = 2.0 / 3;

  private static final int TOO_FAR_TICKS = 25;

  /** It stays too far while the others are slow too, for so long. */
  private static final int BUSY_TICKS = 5;

  /** When all are slow the cause is load or distance, and passing one over would not help. */
  private static final int TIMES_SLOWER = 3;

  /** A tick with a lag is remembered for this many without. */
  private static final int REMEMBERED_TICKS = 5;

  /** A collection or a restart shows in one or two ticks, which are not held against a peer. */
  private static final int FORGIVEN_TICKS = 2 * REMEMBERED_TICKS;

  private static final int MAX_TICKS = 50;

  /** The longest that one lag is remembered. */
  static final int LASTING_TICKS = FORGIVEN_TICKS + MAX_TICKS;

  private boolean lagging;
  private int owedTicks;
  private int slowTicks;
  private int farTicks;

  boolean slow() {
    return lagging || remembered();
  }

  /** Whether it has lagged for more than a moment. */
  boolean remembered() {
    return owedTicks > FORGIVEN_TICKS;
  }

  /**
   * Whether it has been slow for longer than one lag is remembered, or steadily too slow to stand
   * in for another.
   */
  boolean lasting() {
    return slowTicks > LASTING_TICKS || farTicks > TOO_FAR_TICKS;
  }

  /** Takes the peer's round trip, that of most peers, and the least that counts as a lag. */
  void tick(long lagMillis, long usualMillis, long limitMillis) {
    boolean slower = lagMillis > TIMES_SLOWER * usualMillis;
    lagging = slower && lagMillis >= limitMillis;
    boolean far = slower && lagMillis >= TOO_FAR * limitMillis;
    farTicks = Ints.constrainToRange(farTicks + (far ? 1 : -1), 0, TOO_FAR_TICKS + BUSY_TICKS);
    owedTicks =
        lagging
            ? Math.min(owedTicks + REMEMBERED_TICKS, LASTING_TICKS)
            : Math.max(owedTicks - 1, 0);
    slowTicks = slow() ? slowTicks + 1 : 0;
  }
}
