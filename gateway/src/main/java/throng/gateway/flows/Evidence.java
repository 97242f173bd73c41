package throng.gateway.flows;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import throng.gateway.read.FlowSlot;
import throng.gateway.read.FlowSlot.Carrier;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.flows.FlowPeriod;

/**
 * What the manifests say of a closed period, from before its longest trip until all were known.
 *
 * @param carrier none if it is a gap
 * @param hours the carriers of its hours, which have the places' dwell times
 * @see FlowSlot
 */
record Evidence(
    Optional<Carrier> carrier,
    List<Carrier> hours,
    Coverage everywhere,
    List<EpochTotals> uneven,
    List<EpochTotals> doubts) {

  /** Of each closed period of a window, given the slots from {@link FlowWindow#followedFrom} on. */
  static List<Evidence> of(FlowWindow window, List<FlowSlot> slots, Epochs epochs) {
    NavigableMap<Long, Carrier> hours = carriers(slots, false, epochs);
    NavigableMap<Long, Carrier> carriers = window.isDaily() ? carriers(slots, true, epochs) : hours;
    List<Evidence> all = new ArrayList<>();
    for (FlowCalendar.Period period : window.periods().subList(0, window.closed())) {
      FlowPeriod time = period.time();
      Carrier carrier = period.layout() == null ? null : carriers.get(time.untilSlot());
      if (carrier == null) {
        all.add(new Evidence(Optional.empty(), List.of(), FlowSlot.LACKING, List.of(), List.of()));
        continue;
      }
      int from = (int) (time.fromSlot() - window.followedFrom());
      int until = (int) (time.untilSlot() - window.followedFrom());
      int known = (int) (time.closesMillis(0) / Epochs.SLOT_MILLIS - window.followedFrom());
      List<FlowSlot> followed =
          slots.subList((int) (time.followedFromSlot() - window.followedFrom()), known);
      all.add(
          new Evidence(
              Optional.of(carrier),
              List.copyOf(hours.subMap(time.fromSlot(), false, time.untilSlot(), true).values()),
              followed.stream().map(FlowSlot::everywhere).reduce(Coverage.COMPLETE, Coverage::and),
              followed.stream().flatMap(slot -> slot.uneven().stream()).toList(),
              slots.subList(from, until).stream().flatMap(slot -> slot.doubt().stream()).toList()));
    }
    return all;
  }

  /** By the ends of their periods. */
  private static NavigableMap<Long, Carrier> carriers(
      List<FlowSlot> slots, boolean daily, Epochs epochs) {
    NavigableMap<Long, Carrier> carriers = new TreeMap<>();
    slots.stream()
        .flatMap(slot -> slot.carriers().stream())
        .filter(each -> each.daily() == daily)
        .filter(
            each -> epochs.slot(each.epoch()) < each.untilSlot() + FlowWindow.CARRIED_WITHIN_SLOTS)
        .forEach(each -> carriers.putIfAbsent(each.untilSlot(), each));
    return carriers;
  }
}
