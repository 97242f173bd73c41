package throng.model.flows;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Set;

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

  public FlowSettings with(FlowChange change) {
    return new FlowSettings(
        requireNonNullElse(change.on(), on),
        requireNonNullElse(change.zoning(), zoning),
        change.places() == null ? places : Set.copyOf(change.places()));
  }
}
