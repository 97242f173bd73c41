package throng.proxy.catalog;

import static throng.model.CatalogPart.AUDIT;

import java.util.ArrayList;
import java.util.List;
import throng.model.Catalog;
import throng.model.OperatorChange;

/** Adds a change to the catalog's audit trail. */
final class AuditTrail {
  private AuditTrail() {}

  /**
   * The next version, with the current trail and one more line, whatever trail was proposed. In a
   * full catalog with no reserve, only a change that needs no room of its own, such as revoking a
   * key, may push old lines out.
   */
  static Catalog extend(Catalog current, Catalog proposed, OperatorChange change) {
    List<OperatorChange> trail = new ArrayList<>(current.get(AUDIT));
    Catalog next = proposed.with(AUDIT, current.get(AUDIT));
    boolean grows = next.withVersion(current.version()).encode().length > current.encode().length;
    trail.add(change);
    next = next.with(AUDIT, OperatorChange.keptIn(current, trail));
    while (!grows
        && !CatalogValidator.hasReserve(next)
        && next.get(AUDIT).size() > 1
        && next.encode().length >= CatalogValidator.MAX_BYTES) {
      next = next.with(AUDIT, OperatorChange.oneFewer(next));
    }
    CatalogValidator.checkRoom(current, next);
    return next;
  }
}
