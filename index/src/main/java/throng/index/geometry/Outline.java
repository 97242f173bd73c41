package throng.index.geometry;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

/**
 * Any polygons, with holes. By Green's theorem, the area that they cover in a box is the area under
 * their north-facing edges less the area under their south-facing ones. A box is partly inside
 * exactly when an edge passes through its interior.
 *
 * <p>Neighbouring {@linkplain MonotoneChain chains} are grouped into a tree of stretches. A stretch
 * that stays north of a box adds an area that depends only on where it starts and ends, so a box
 * costs the logarithm of the outline's length plus the edges that come near it.
 */
public final class Outline implements Shape {
  private static final int FAN_OUT = 6;

  /**
   * One chain, several that follow each other, or several whole rings.
   *
   * @param size the stretches in this one's subtree, itself included
   */
  private record Stretch(
      double west,
      double south,
      double east,
      double north,
      double startX,
      double endX,
      int size,
      List<Stretch> parts,
      @Nullable MonotoneChain chain) {
    static Stretch of(MonotoneChain chain) {
      double startX = chain.sign > 0 ? chain.east : chain.west;
      double endX = chain.sign > 0 ? chain.west : chain.east;
      return new Stretch(
          chain.west, chain.south, chain.east, chain.north, startX, endX, 1, List.of(), chain);
    }

    static Stretch join(List<Stretch> parts, boolean closed) {
      Envelope around = new Envelope();
      int size = 1;
      for (Stretch part : parts) {
        around.expandToInclude(part.west, part.south);
        around.expandToInclude(part.east, part.north);
        size += part.size;
      }
      return new Stretch(
          around.getMinX(),
          around.getMinY(),
          around.getMaxX(),
          around.getMaxY(),
          closed ? 0 : parts.get(0).startX,
          closed ? 0 : parts.get(parts.size() - 1).endX,
          size,
          parts,
          null);
    }
  }

  /** The tree in preorder, without its root. */
  private final Stretch[] stretches;

  private final Rectangle envelope;

  /** Takes closed rings that do not cross, each with the inside on its left. */
  public Outline(List<Coordinate[]> rings) {
    List<Stretch> trees = new ArrayList<>();
    for (Coordinate[] ring : rings) {
      trees.add(tree(Lists.transform(MonotoneChain.split(ring), Stretch::of), false));
    }
    Stretch root = tree(trees, true);
    List<Stretch> preorder = new ArrayList<>(root.size);
    flatten(root, preorder);
    stretches = preorder.toArray(new Stretch[0]);
    envelope = new Rectangle(root.west, root.south, root.east, root.north);
  }

  @Override
  public long share(double w, double s, double e, double n) {
    double widthUnder = 0;
    double areaUnder = 0;
    boolean crossed = false;
    int i = 0;
    while (i < stretches.length) {
      Stretch stretch = stretches[i];
      if (stretch.east <= w || stretch.west >= e || stretch.north <= s) {
        i += stretch.size;
      } else if (stretch.south >= n) {
        widthUnder += within(stretch.startX, w, e) - within(stretch.endX, w, e);
        i += stretch.size;
      } else {
        i++;
        MonotoneChain chain = stretch.chain;
        if (chain != null) {
          double from = Math.max(w, stretch.west);
          double to = Math.min(e, stretch.east);
          double under = from == to ? 0 : chain.areaUnder(from, s, to, n);
          if (under == MonotoneChain.ABOVE) {
            widthUnder += chain.sign * (to - from);
          } else if (under != MonotoneChain.BELOW) {
            areaUnder += chain.sign * under;
            crossed = true;
          }
        }
      }
    }
    if (crossed) {
      return Share.partly(widthUnder * (n - s) + areaUnder, (e - w) * (n - s));
    }
    return widthUnder > (e - w) / 2 ? Share.WHOLE : Share.OUTSIDE;
  }

  @Override
  public Rectangle envelope() {
    return envelope;
  }

  /** Gives a gate the boundary that lies in a box. */
  public void addEdges(double w, double s, double e, double n, BoundaryFlux flux) {
    int i = 0;
    while (i < stretches.length) {
      Stretch stretch = stretches[i];
      boolean near =
          stretch.east >= w && stretch.west <= e && stretch.north >= s && stretch.south <= n;
      if (near && stretch.chain != null) {
        stretch.chain.addEdges(w, s, e, n, flux);
      }
      i += near ? 1 : stretch.size;
    }
  }

  private static double within(double x, double w, double e) {
    return Math.max(w, Math.min(e, x));
  }

  private static Stretch tree(List<Stretch> leaves, boolean closed) {
    List<Stretch> level = List.copyOf(leaves);
    while (level.size() > 1) {
      level =
          List.copyOf(
              Lists.transform(
                  Lists.partition(level, FAN_OUT), parts -> Stretch.join(parts, closed)));
    }
    return level.get(0);
  }

  private static void flatten(Stretch parent, List<Stretch> preorder) {
    for (Stretch part : parent.parts) {
      preorder.add(part);
      flatten(part, preorder);
    }
  }
}
