package throng.proxy.sources;

import java.util.HashSet;
import java.util.Set;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import throng.model.Bounds;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.proxy.sources.Patches.PatchId;

/**
 * The ground that has been served for less than a carry. Reports from there that would still stand
 * were refused or never sent, so its phones are missing until they report again.
 */
final class NewGround {
  private NewGround() {}

  static Set<PatchId> in(EpochFacts facts, Patches patches) {
    Epochs epochs = facts.parameters().epochs();
    long oldest = epochs.at(epochs.referenceMillis(facts.epoch()) - facts.rules().carryMillis());
    Set<PatchId> ground = new HashSet<>();
    for (Exclusion each : facts.catalog().get(CatalogPart.EXCLUSIONS)) {
      if (each.untilSlot() <= epochs.slot(facts.epoch())
          && each.untilSlot() > Math.max(each.fromSlot(), epochs.slot(oldest))) {
        ground.addAll(DeclaredArea.footprint(each.shape(), patches));
      }
    }
    Bounds now = facts.rules().bounds();
    Bounds then = facts.catalog().rulesAt(facts.parameters(), oldest).bounds();
    if (!now.equals(then)) {
      ground.addAll(DeclaredArea.footprint(outline(now).difference(outline(then)), patches));
    }
    return ground;
  }

  private static Geometry outline(Bounds bounds) {
    return new GeometryFactory()
        .toGeometry(new Envelope(bounds.west(), bounds.east(), bounds.south(), bounds.north()));
  }
}
