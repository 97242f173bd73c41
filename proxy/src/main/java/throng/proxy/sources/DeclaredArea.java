package throng.proxy.sources;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import throng.model.Box;
import throng.model.Grid;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;

/** The ground that the operator has said a source serves. */
final class DeclaredArea {
  private DeclaredArea() {}

  /** The largest patches that together are the tiles which an outline touches. */
  static Set<PatchId> footprint(String wellKnownText, Patches patches) {
    return footprint(parse(wellKnownText), patches);
  }

  static Set<PatchId> footprint(Geometry inDegrees, Patches patches) {
    PreparedGeometry outline = PreparedGeometryFactory.prepare(inDegrees);
    Grid grid = patches.grid();
    Set<PatchId> found = new HashSet<>();
    Deque<PatchId> left = new ArrayDeque<>(List.of(Patches.WHOLE));
    while (!left.isEmpty()) {
      PatchId key = left.pop();
      Box box = patches.box(key);
      Envelope degrees =
          new Envelope(
              grid.longitude(box.west()),
              grid.longitude(box.east()),
              grid.latitude(box.south()),
              grid.latitude(box.north()));
      Geometry patch = outline.getGeometry().getFactory().toGeometry(degrees);
      if (!outline.intersects(patch)) {
        continue;
      }
      if (key.level() == PatchLevel.TILE || outline.covers(patch)) {
        found.add(key);
      } else {
        left.addAll(patches.children(key));
      }
    }
    return found;
  }

  private static Geometry parse(String wellKnownText) {
    try {
      return new WKTReader().read(wellKnownText);
    } catch (ParseException e) {
      throw new IllegalStateException("the catalog holds a source's area that is no area", e);
    }
  }
}
