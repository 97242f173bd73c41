package throng.gateway.read;

import throng.model.Epochs;

/**
 * How far the stored epochs reach, as far as this gateway knows.
 *
 * @param newest the epoch of the newest manifest, or {@link Epochs#NONE}
 * @param first the epoch of the history's oldest manifest, or {@link Epochs#NONE} if no server has
 *     that one
 * @param expiredBefore epochs before this one have expired
 */
public record StoredRange(long newest, long first, long expiredBefore) {
  static final StoredRange EMPTY = new StoredRange(Epochs.NONE, Epochs.NONE, Epochs.NONE);

  public boolean isEmpty() {
    return newest == Epochs.NONE;
  }

  /** The oldest epoch that may have data. */
  public long oldest() {
    return Math.max(first, expiredBefore);
  }
}
