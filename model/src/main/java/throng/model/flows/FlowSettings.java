package throng.model.flows;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Set;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.FlowChange;
import throng.model.Place;
import throng.model.Zoning;

/**
 * What some changes add up to. Flows are off by default, since they release more: turn them on
 * where partners need trips and dwell times. See {@code journal/flows.md}.
 *
 * @param places the ids of the flow places
 */
public record FlowSettings(boolean on, Zoning zoning, Set<Integer> places) {
  public static final FlowSettings OFF = new FlowSettings(false, Zoning.of(List.of()), Set.of());

  /** After the changes up to a slot. Those of its first slot hold for a whole day. */
  public static FlowSettings at(List<FlowChange> changes, long slot) {
    FlowSettings settings = OFF;
    for (FlowChange change : changes) {
      settings = change.fromSlot() <= slot ? settings.with(change) : settings;
    }
    return settings;
  }

  /** Once every change has begun. */
  public static FlowSettings newest(Catalog catalog) {
    return at(catalog.get(CatalogPart.FLOWS), Place.FOREVER);
  }

  public FlowSettings withPlaces(Set<Integer> others) {
    return new FlowSettings(on, zoning, PlaceIds.of(others));
  }

  /** As {@link #changeTo}, from cluster version 8. It lists only the places that differ. */
  public FlowChange shortChangeTo(FlowSettings next, long fromSlot) {
    FlowChange change = changeTo(next.withPlaces(places), fromSlot);
    return places.equals(next.places)
        ? change
        : change.toggling(PlaceIds.of(places).runsTo(PlaceIds.of(next.places)));
  }

  /** A change that states only what differs. */
  public FlowChange changeTo(FlowSettings next, long fromSlot) {
    return new FlowChange(
        fromSlot,
        on == next.on ? null : next.on,
        zoning.equals(next.zoning) ? null : next.zoning,
        places.equals(next.places) ? null : next.places.stream().sorted().toList());
  }

  /** Such as {@code flows=on, 12 zones, 3 flow places}. */
  public String text() {
    return "flows=%s, %s, %d flow place%s"
        .formatted(on ? "on" : "off", zoning.text(), places.size(), places.size() == 1 ? "" : "s");
  }

  public FlowSettings with(FlowChange change) {
    Set<Integer> stated = change.places() == null ? places : PlaceIds.of(change.places());
    return new FlowSettings(
        requireNonNullElse(change.on(), on),
        requireNonNullElse(change.zoning(), zoning),
        change.toggled() == null ? stated : PlaceIds.of(stated).toggled(change.toggled()));
  }
}
