package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.stream.Stream;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowPairs;
import throng.model.flows.LegKind;
import throng.proxy.places.Visits;

/**
 * The visits to flow places that have begun and not ended. Each is its start and place in a long.
 * This is the rule of release 0.7.0, which both holders must apply until {@link Trails} replace it
 * in cluster version 8.
 */
final class OpenVisits {
  private static final int PLACE_BITS = 20;

  /** A place in a map that is about half full, and a small array. */
  private static final int BYTES_A_PHONE = 48;

  private static final long[] NONE = {};

  private final Long2ObjectOpenHashMap<long[]> byPhone = new Long2ObjectOpenHashMap<>();

  private static int place(long visit) {
    return (int) visit & ((1 << PLACE_BITS) - 1);
  }

  /** In ticks from 1970. */
  private static long start(long visit) {
    return visit >> PLACE_BITS;
  }

  /** Takes what an epoch's places have counted, and logs the visits that end. */
  void follow(ShardFlows.Epoch epoch, Visits visits, LegWriter writer) {
    long now = writer.now();
    FlowSchedule schedule = epoch.schedule();
    visits.forEachChange(
        (phone, place, present) -> {
          if (!present) {
            end(phone, place)
                .ifPresent(start -> writer.offer(phone, now, FlowPairs.visit(place), now - start));
          } else if (schedule.followsVisitsTo(place, LegRecord.slot(now))) {
            begin(phone, place, Fix.ticks(epoch.millis() - schedule.minStayMillis(place)));
          }
        });
  }

  /** A trip's visits to its day's flow places, as far as they are open or were logged. */
  List<Visit> during(
      StayRule.Trip trip, FlowSchedule schedule, FlowSchedule.Day day, LegWriter writer) {
    Stream<Visit> open =
        Arrays.stream(byPhone.getOrDefault(trip.phone(), NONE))
            .mapToObj(each -> Visit.ended(place(each), start(each), writer.now()));
    Stream<Visit> ended =
        Stream.of(trip.left(), writer.now())
            .map(time -> schedule.dayAt(LegRecord.slot(time)).calendar())
            .distinct()
            .flatMap(
                calendar ->
                    writer
                        .of(trip.phone(), calendar)
                        .longStream()
                        .boxed()
                        .flatMap(record -> logged(calendar, record)));
    return Stream.concat(open, ended)
        .filter(visit -> visit.until() >= trip.left() && visit.from() <= trip.came())
        .filter(visit -> day.settings().places().contains(visit.place()))
        .toList();
  }

  /** Gives all that it and the log know of the trips under way, and is then empty. */
  Trails handOver(ShardLegs legs, FlowSchedule schedule, long now) {
    Trails trails = new Trails(now);
    legs.days()
        .forEach(
            (day, log) ->
                log.forEach(
                    (phone, record) ->
                        logged(schedule.dayAt(day).calendar(), record)
                            .filter(visit -> now - visit.until() <= StayRule.FORGOTTEN_TICKS)
                            .forEach(visit -> trails.add(phone, visit))));
    byPhone.forEach(
        (phone, visits) -> {
          for (long each : visits) {
            trails.add(
                phone, new Visit(place(each), start(each), start(each), Visit.State.OPEN, true));
          }
        });
    byPhone.clear();
    byPhone.trim();
    return trails;
  }

  private static Stream<Visit> logged(FlowDay day, long record) {
    long pair = LegRecord.pair(record);
    long until = LegRecord.time(day, record);
    int place = FlowPairs.placeId(FlowPairs.destination(pair));
    return LegKind.of(pair) == LegKind.VISIT
        ? Stream.of(Visit.ended(place, until - LegRecord.length(record), until))
        : Stream.empty();
  }

  /** Unless it is there already. */
  private void begin(long phone, int place, long start) {
    long[] visits = byPhone.getOrDefault(phone, NONE);
    if (indexOf(visits, place) < 0) {
      long[] more = Arrays.copyOf(visits, visits.length + 1);
      more[visits.length] = start << PLACE_BITS | place;
      byPhone.put(phone, more);
    }
  }

  /** Gives the visit's start, if there was one. */
  private OptionalLong end(long phone, int place) {
    long[] visits = byPhone.getOrDefault(phone, NONE);
    int at = indexOf(visits, place);
    if (at < 0) {
      return OptionalLong.empty();
    }
    long start = start(visits[at]);
    if (visits.length == 1) {
      byPhone.remove(phone);
    } else {
      visits[at] = visits[visits.length - 1];
      byPhone.put(phone, Arrays.copyOf(visits, visits.length - 1));
    }
    return OptionalLong.of(start);
  }

  private static int indexOf(long[] visits, int place) {
    int at = visits.length - 1;
    while (at >= 0 && place(visits[at]) != place) {
      at--;
    }
    return at;
  }

  long heapBytes() {
    return (long) BYTES_A_PHONE * byPhone.size();
  }

  void write(LongArrayList out) {
    out.add(byPhone.size());
    byPhone.forEach(
        (phone, visits) -> {
          out.add(phone);
          ShardFlows.writeArray(visits, out);
        });
  }

  void read(PrimitiveIterator.OfLong in) {
    for (long left = in.nextLong(); left > 0; left--) {
      long phone = in.nextLong();
      byPhone.put(phone, ShardFlows.readArray(in));
    }
  }
}
