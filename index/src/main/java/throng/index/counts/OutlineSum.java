package throng.index.counts;

import java.util.List;

/** What an estimate adds up over the tiles that an outline cuts. They are sent in this order. */
public enum OutlineSum {
  /** How many more users are inside than if each object were spread evenly. */
  SHIFT,
  /** Of the shift's error. */
  VARIANCE,
  /** See {@link Neighbours}. */
  LEAN,

  // The numbers of the Spill.

  /** The cut regions' users who were put inside the area. */
  INNER_USERS,
  /** Those who were put outside. */
  OUTER_USERS,
  /** Those of them whose regions have a neighbour wholly outside. */
  OUTER_COMPARED,
  /** How many of those are beyond such neighbours' mean; may be negative. */
  OUTER_EXCESS,
  /**
   * The users beyond the uncut neighbours' mean and beyond chance, in regions that may hold movers.
   * In this and the next three, a region counts most if the outline halves it.
   */
  EXCESS,
  /** The users of the regions from the walkers' narrowest to the riders'. */
  NARROW_USERS,
  /** The excess in those. */
  NARROW_EXCESS,
  /** The users of the riders' narrowest. */
  RIDERS_USERS,

  // The numbers of the OutlineFit: a regression of the cut regions' extra users on their shares.

  FIT_SHARES,
  FIT_SHARE_SQUARES,
  FIT_PRODUCTS,
  FIT_USER_SQUARES,
  /** The same three, of the single cells that released something and are not wholly inside. */
  CELL_SHARE_SQUARES,
  CELL_PRODUCTS,
  CELL_USER_SQUARES,
  /** How many more users are inside if all the extra ones are. */
  FIT_SHIFT;

  public static final List<OutlineSum> ALL = List.of(values());

  /** All that estimators 0 and 1 need, and that nodes of release 0.5.0 know. */
  public static final List<OutlineSum> WITHOUT_SPILLS = List.of(SHIFT, VARIANCE, LEAN);
}
