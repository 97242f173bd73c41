package throng.index.estimate;

import java.util.List;

/**
 * What {@link TileEstimator} adds up over the tiles that an outline cuts. They are sent in this
 * order.
 */
public enum OutlineSum {
  /** How many more users are inside than if each object were spread evenly. */
  SHIFT,
  /** Of the shift's error. */
  VARIANCE,
  /** See {@link Leans}. */
  LEAN,

  /** The three numbers of the {@link Spill} that was put outside the area. */
  OUTER_USERS,
  OUTER_COMPARED,
  OUTER_EXCESS,

  /** Those of the one that was put inside. */
  INNER_USERS,
  INNER_COMPARED,
  INNER_EXCESS;

  public static final List<OutlineSum> ALL = List.of(values());

  /** All that estimators 0 and 1 need, and that nodes of release 0.5.0 know. */
  public static final List<OutlineSum> WITHOUT_SPILLS = List.of(SHIFT, VARIANCE, LEAN);
}
