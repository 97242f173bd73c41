package throng.index.geometry;

import throng.model.Box;

/** A part of the plane, in units of the grid. Every index and scan measures regions through it. */
public sealed interface Shape permits Rectangle, Outline, Disc {
  /**
   * The {@link Share} of a box. It depends on nothing but the box, and a box within one that is
   * wholly inside or outside is so too: that is what lets an index sum whole subtrees.
   */
  long share(double west, double south, double east, double north);

  default long share(Box box) {
    return share(box.west(), box.south(), box.east(), box.north());
  }

  /** A rectangle that holds the shape. */
  Rectangle envelope();
}
