package throng.cluster.admin;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.locationtech.jts.geom.Geometry;
import throng.index.area.ExcludedCells;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Exclusion;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Role;
import throng.proxy.catalog.ExclusionValidator;

/** Excluded ground. A change holds from a slot that has not begun, so no closed answer changes. */
public final class ExclusionAdmin {
  private final AdminClient admin;
  private final Random ids = new SecureRandom();

  private interface Edit {
    /** Changes the list of all exclusions, and gives those that it changed. */
    List<Exclusion> apply(List<Exclusion> all, long firstFreeSlot);
  }

  public ExclusionAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /**
   * Adds all of these shapes in degrees, given by {@link Place#normalName}, or none. They are
   * widened first, since storage sees the catalog and need not learn which building was meant.
   */
  public List<Exclusion> add(Map<String, Geometry> shapes) throws IOException {
    Parameters parameters = admin.parameters();
    ExclusionValidator.checkOutlines(parameters, List.copyOf(shapes.values()));
    Grid grid = parameters.grid(admin.catalog().rulesAt(parameters, Long.MAX_VALUE));
    Map<String, String> widened = new LinkedHashMap<>();
    shapes.forEach((name, shape) -> widened.put(name, ExcludedCells.widen(grid, shape).toText()));
    return change(
        (all, slot) -> {
          for (Exclusion old : all) {
            if (old.stands() && widened.containsKey(old.name())) {
              throw new IllegalArgumentException(
                  "'%s' is excluded already; to redraw it, add the new shape under another name, and then remove this one"
                      .formatted(old.name()));
            }
          }
          int before = all.size();
          widened.forEach(
              (name, shape) ->
                  all.add(new Exclusion(ids.nextLong(), name, shape, slot, Place.FOREVER)));
          return all.subList(before, all.size());
        });
  }

  /** Counts phones there again. The time for which it was excluded stays so. */
  public List<Exclusion> remove(String name) throws IOException {
    return change(
        (all, slot) -> {
          List<Exclusion> ended = new ArrayList<>();
          for (int i = 0; i < all.size(); i++) {
            Exclusion old = all.get(i);
            if (old.stands() && old.name().equals(Place.normalName(name))) {
              all.set(i, old.withSlots(old.fromSlot(), Math.max(old.fromSlot(), slot)));
              ended.add(all.get(i));
            }
          }
          if (ended.isEmpty()) {
            throw new IllegalArgumentException(
                "no exclusion that is not yet removed is named '%s'; see 'throng exclusion list'"
                    .formatted(name));
          }
          return ended;
        });
  }

  private List<Exclusion> change(Edit edit) throws IOException {
    List<Exclusion> changed = new ArrayList<>();
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              List<Exclusion> all = new ArrayList<>(draft.get(CatalogPart.EXCLUSIONS));
              changed.clear();
              changed.addAll(edit.apply(all, Math.max(Place.ALWAYS, current.firstFreeSlot())));
              draft.set(CatalogPart.EXCLUSIONS, List.copyOf(all));
              return draft;
            });
    admin.awaitSpread(catalog, List.of(Role.PROXY, Role.GATEWAY));
    return changed;
  }
}
