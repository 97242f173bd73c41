package throng.checker.promise;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.math.Quantiles;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import throng.checker.evidence.Itineraries;
import throng.checker.evidence.Itineraries.Stop;
import throng.model.Catalog;
import throng.model.Parameters;
import throng.model.Zone;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowRow;
import throng.model.flows.ZoneTree;

/**
 * Holds the stored tables of flows to the trips and visits of {@link Itineraries}, by the manual's
 * rules. With no holdback each number must be exact, so a fault can change none.
 */
public final class FlowCheck {
  private static final int TOKENS = 12;
  private static final int SLOT_MINUTES = 5;

  /** A sweep sees a phone once a minute, and a median is stored to within 6%. */
  private static final double TIME_ERROR_SECONDS = 60;

  private static final double BIN_ERROR = 0.07;

  /** One number of a table. A visit has no origin. The period is given by its first minute. */
  private record TableCell(FlowLevel level, long from, String origin, String destination) {}

  /** An end's ids as a zone, a group and a region. */
  private record End(String zone, String group, String region) {
    static final End NONE = of("");

    static End of(Zone zone) {
      return new End(zone.id(), zone.group(), zone.region());
    }

    static End of(String place) {
      return new End(place, place, place);
    }

    String at(FlowLevel level) {
      return level == FlowLevel.ZONE ? zone : level == FlowLevel.GROUP ? group : region;
    }
  }

  private record Leg(int phone, int minutes) {}

  private final Parameters parameters;
  private final long startMinute;
  private final Findings findings;
  private final ListMultimap<TableCell, Leg> truth = ArrayListMultimap.create();

  /** The cluster's time zone must be UTC. The start is in minutes from 1970. */
  public FlowCheck(Parameters parameters, Itineraries script, long startMinute, Findings findings) {
    this.parameters = parameters;
    this.startMinute = startMinute;
    this.findings = findings;
    for (int phone = 0; phone < script.phones().size(); phone++) {
      new Day(phone).add(script.phones().get(phone));
    }
  }

  /** One phone's legs, and what it has spent of its rations. */
  private final class Day {
    private final int phone;
    private final Multiset<TableCell> shares = HashMultiset.create();
    private final Multiset<String> spent = HashMultiset.create();

    Day(int phone) {
      this.phone = phone;
    }

    void add(List<Stop> stops) {
      int origin = 0;
      for (int i = 0; i < stops.size(); i++) {
        Stop stop = stops.get(i);
        if (stop.site() == stops.get(origin).site()) {
          // To come back to a stay is no trip, however brief the stop.
          origin = i;
        } else if (stop.isStay()) {
          trip(stops.subList(origin, i + 1));
          origin = i;
        }
        if (stop.isAtPlace() && stop.until() < Itineraries.MINUTES) {
          leg(
              "visits",
              End.NONE,
              End.of(stop.place()),
              stop.until(),
              stop.until() - stop.from(),
              FlowLevel.GROUP);
        }
      }
    }

    private void trip(List<Stop> stops) {
      Stop from = stops.get(0);
      Stop to = Iterables.getLast(stops);
      End origin = End.of(from.zone());
      leg(
          "trips",
          origin,
          End.of(to.zone()),
          to.from(),
          to.from() - from.until(),
          FlowLevel.values());
      List<Stop> visits = stops.stream().filter(Stop::isAtPlace).toList();
      if (visits.isEmpty()) {
        return;
      }
      Stop first = visits.get(0);
      Stop last = Iterables.getLast(visits);
      if (!first.equals(from)) {
        leg("places", origin, End.of(first.place()), to.from(), 0, FlowLevel.values());
      }
      if (last.site() != first.site()) {
        leg("places", origin, End.of(last.place()), to.from(), 0, FlowLevel.values());
        leg(
            "places",
            End.of(first.place()),
            End.of(last.place()),
            to.from(),
            last.from() - first.until(),
            FlowLevel.ZONE,
            FlowLevel.GROUP);
      }
    }

    private void leg(String kind, End from, End to, int minute, int minutes, FlowLevel... levels) {
      long time = startMinute + minute;
      long day = time - time % (24 * 60);
      List<TableCell> numbers =
          Arrays.stream(levels)
              .map(
                  level ->
                      new TableCell(
                          level,
                          level == FlowLevel.ZONE ? day : time - time % 60,
                          from.at(level),
                          to.at(level)))
              .toList();
      int before = numbers.stream().mapToInt(shares::count).max().orElseThrow();
      int cost = before == 0 ? 1 : 3;
      if (before < 2 && spent.count(kind + day) + cost <= TOKENS) {
        spent.add(kind + day, cost);
        shares.addAll(numbers);
        numbers.forEach(number -> truth.put(number, new Leg(phone, minutes)));
      } else {
        findings.count("flow_legs_rationed", 1);
      }
    }
  }

  /**
   * Takes all that storage holds. Every period that ends by some minute must have been released.
   */
  public void check(Catalog catalog, List<FlowBlock> blocks, long releasedUntilMinute) {
    ZoneTree zones = new ZoneTree(Itineraries.zoning());
    Set<TableCell> stored = new HashSet<>();
    for (FlowBlock block : blocks) {
      long from = block.period().fromSlot() * SLOT_MINUTES;
      for (FlowRow row : block.rows()) {
        TableCell number =
            new TableCell(
                row.level(),
                from,
                id(catalog, zones, row.level(), FlowPairs.origin(row.pair())),
                id(catalog, zones, row.level(), FlowPairs.destination(row.pair())));
        stored.add(number);
        check(number, row);
      }
      // No trip that began before the script did is known.
      if (block.partialShards() == 0) {
        findings.add(Promise.P3, "%s is said to be whole", block.period());
      }
    }
    for (TableCell number : Sets.difference(truth.keySet(), stored)) {
      long until = number.from + (number.level == FlowLevel.ZONE ? 24 * 60 : 60);
      int legs = truth.get(number).size();
      if (until <= releasedUntilMinute) {
        findings.count("flow_blanks_checked", 1);
        if (legs >= mostHeldBack(number) + 2L * parameters.k()) {
          findings.add(Promise.P3, "%s has %d legs, and is not stored", number, legs);
        }
      }
    }
  }

  private void check(TableCell number, FlowRow row) {
    List<Leg> legs = truth.get(number);
    findings.count("flow_numbers_checked", 1);
    long phones = legs.stream().mapToInt(Leg::phone).distinct().count();
    if (phones < parameters.k()) {
      findings.add(Promise.P5, "%s is stored, and has %d phones", number, phones);
    }
    if (row.stored() > legs.size() || row.stored() < legs.size() - mostHeldBack(number)) {
      findings.add(
          Promise.P3, "%s is stored as %d, and has %d legs", number, row.stored(), legs.size());
    } else if (parameters.holdback() == 0 && row.median() != DurationBins.NONE) {
      double median = 60 * Quantiles.median().compute(Lists.transform(legs, Leg::minutes));
      long stated = DurationBins.seconds(row.median());
      findings.count("flow_medians_checked", 1);
      if (Math.abs(stated - median) > TIME_ERROR_SECONDS + BIN_ERROR * median) {
        findings.add(Promise.P3, "%s has a median of %d s, not %.0f", number, stated, median);
      }
    }
  }

  private long mostHeldBack(TableCell number) {
    return Math.round((number.destination.startsWith("place") ? 330 : 220) * parameters.holdback());
  }

  private static String id(Catalog catalog, ZoneTree zones, FlowLevel level, int end) {
    if (FlowPairs.isZone(end)) {
      return zones.ids(level).get(end);
    }
    return end == FlowPairs.NO_ORIGIN
        ? ""
        : catalog.places().get(FlowPairs.placeId(end) - 1).name();
  }
}
