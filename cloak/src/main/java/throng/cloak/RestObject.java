package throng.cloak;

import com.google.common.base.Preconditions;

/**
 * The object that holds every phone which is in no region: held back, in a sparse tile, or nowhere.
 * With it the stored total is the number of phones, which depends on nobody's position.
 *
 * @param weight 0 if there is none, and otherwise at least k
 * @param takeBack whether that includes a group which the first partition with any weight must
 *     {@linkplain CloakedPartition#takeBack give up}
 */
public record RestObject(int weight, boolean takeBack) {
  /**
   * An epoch's rest.
   *
   * @param phones all of them, those that are nowhere too
   * @param released the weight of all partitions, before any group is taken back
   */
  public static RestObject of(int k, long phones, long released) {
    Preconditions.checkArgument(
        released <= phones, "more weight was released than there are phones");
    int left = Math.toIntExact(phones - released);
    if (left == 0 || phones < k) {
      return new RestObject(0, false);
    }
    return left < k ? new RestObject(left + k, true) : new RestObject(left, false);
  }
}
