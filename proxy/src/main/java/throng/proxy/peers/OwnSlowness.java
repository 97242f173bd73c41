package throng.proxy.peers;

/**
 * Whether reports that this proxy passes on now would be late. The others remember a lag for a
 * while, but one that came of this process standing still is over as soon as it runs again.
 */
final class OwnSlowness {
  private static final long MEMORY_MILLIS = Slowness.LASTING_TICKS * PeerClient.HEARTBEAT_MILLIS;

  private long trustedAt;
  private long excusedUntil = Long.MIN_VALUE;
  private boolean slow;

  boolean slow() {
    return slow;
  }

  /** Takes whether most others find this proxy slow, and whether it has just stood still. */
  void tick(long nowMillis, boolean passedOver, boolean stalled) {
    trustedAt = passedOver ? trustedAt : nowMillis;
    excusedUntil = stalled ? nowMillis + MEMORY_MILLIS : excusedUntil;
    slow = passedOver && (nowMillis > excusedUntil || nowMillis - trustedAt > MEMORY_MILLIS);
  }
}
