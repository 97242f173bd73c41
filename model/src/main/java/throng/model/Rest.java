package throng.model;

/**
 * The still object that pools the phones which are in no other.
 *
 * @param box the service area; in version 1, the box around all tiles with k or more users
 */
public record Rest(Box box, int weight) {}
