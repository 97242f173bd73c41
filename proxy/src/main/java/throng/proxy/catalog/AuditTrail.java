package throng.proxy.catalog;

import static throng.model.CatalogPart.AUDIT;

import java.util.ArrayList;
import java.util.List;
import throng.model.Catalog;
import throng.model.OperatorChange;

/** Adds a change to the catalog's audit trail. */
final class AuditTrail {
  private AuditTrail() {}

  /** The next version, with the current trail and one more line, whatever trail was proposed. */
  static Catalog extend(Catalog current, Catalog proposed, OperatorChange change) {
    List<OperatorChange> trail = new ArrayList<>(current.get(AUDIT));
    trail.add(change);
    Catalog next = proposed.with(AUDIT, OperatorChange.kept(trail));
    CatalogValidator.checkRoom(current, next);
    return next;
  }
}
