package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.model.flows.FlowPairs;
import throng.proxy.flows.Visit.State;
import throng.proxy.places.Sightings.Kind;
import throng.proxy.places.Sightings.Sighting;

/**
 * Each phone's visits to flow places since it left its last stay. They are apart from the log and
 * from the places' counts, so no ration, midnight or change of places moves a leg to another place.
 */
final class Trails {
  /** A silent phone's visit goes on if it is seen there again within so long. */
  static final int RESUMED_TICKS = StayRule.LONGEST_TRIP_TICKS;

  /** A trip's last place may be entered so long after its stay began, which is 200 m wide. */
  private static final int WALK_TICKS = 3 * 60_000 / Fix.TICK_MILLIS;

  /** A place in a map that is about half full, and an array's header. */
  private static final int BYTES_A_PHONE = 40;

  private final Long2ObjectOpenHashMap<long[]> byPhone = new Long2ObjectOpenHashMap<>();

  /** In ticks from 1970. A visit whose start was not seen is taken to have begun then. */
  private final long since;

  private long visits;

  Trails(long since) {
    this.since = since;
  }

  /** Takes over a visit that is known already. */
  void add(long phone, Visit visit) {
    List<Visit> trail = of(phone);
    trail.add(visit);
    set(phone, trail);
  }

  /** Takes what an epoch saw, and logs the visits that end. */
  void take(Sighting seen, FlowSchedule schedule, LegWriter writer) {
    long now = writer.now();
    boolean followed = schedule.followsAnyDrawingOf(seen.place(), LegRecord.slot(now));
    if (seen.kind() == Kind.CAME) {
      if (followed) {
        come(seen, schedule, now);
      }
      return;
    }
    List<Visit> trail = of(seen.phone());
    int at = 0;
    while (at < trail.size()
        && !(trail.get(at).isOpen() && trail.get(at).place() == seen.place())) {
      at++;
    }
    if (at == trail.size() && !followed) {
      return;
    }
    Visit open =
        at < trail.size()
            ? trail.remove(at)
            : new Visit(seen.place(), since, since, State.OPEN, false);
    long until = Math.max(open.from(), now - seen.silentSeconds() / (Fix.TICK_MILLIS / 1000));
    boolean proved =
        open.proved() || seen.proved() || schedule.spansDrawing(seen.place(), open.from(), until);
    Visit gone = new Visit(open.place(), open.from(), until, State.SILENT, proved);
    // A place that is retired may be redrawn around its crowd.
    boolean left = seen.kind() == Kind.LEFT && schedule.isDrawn(seen.place(), LegRecord.slot(now));
    Visit kept = left ? end(seen.phone(), gone, schedule, writer) : gone;
    if (kept != null) {
      trail.add(kept);
    }
    set(seen.phone(), trail);
  }

  private void come(Sighting seen, FlowSchedule schedule, long now) {
    List<Visit> trail = of(seen.phone());
    Visit begun = new Visit(seen.place(), now, now, State.OPEN, false);
    for (int at = trail.size() - 1; at >= 0; at--) {
      Visit old = trail.get(at);
      if ((old.isOpen() || (old.isSilent() && now - old.until() <= RESUMED_TICKS))
          && schedule.areOnePlace(old.place(), seen.place())) {
        begun = new Visit(seen.place(), old.from(), old.from(), State.OPEN, old.proved());
        trail.remove(at);
      }
    }
    trail.add(begun);
    set(seen.phone(), trail);
  }

  /**
   * Takes a phone that has a position, and so is not where it fell silent.
   *
   * @param left no trip of it can yet use a visit that ended before then
   */
  void noteSeen(long phone, long left, FlowSchedule schedule, LegWriter writer) {
    if (byPhone.containsKey(phone)) {
      change(
          phone,
          visit -> {
            Visit known = visit.isSilent() ? end(phone, visit, schedule, writer) : visit;
            return known == null || (!known.isOpen() && known.until() < left) ? null : known;
          });
    }
  }

  /** Logs the silent visits that can't wait so much longer, and drops those that are too old. */
  void tidy(long millis, FlowSchedule schedule, LegWriter writer) {
    for (long phone : byPhone.keySet().toLongArray()) {
      change(
          phone,
          visit -> {
            if (visit.state() == State.SILENT && writer.closesWithin(visit.until(), millis)) {
              log(phone, visit, schedule, writer);
              return visit.in(State.SILENT_AND_LOGGED);
            }
            boolean old = writer.now() - visit.until() > StayRule.FORGOTTEN_TICKS;
            return old && !visit.isOpen() ? null : visit;
          });
    }
    byPhone.trim();
  }

  /**
   * A trip's visits, each to its day's place of the same id. The trip counts to a place that it has
   * ended in whatever the {@code min_stay}, since its hour can't wait for that.
   */
  List<Visit> during(StayRule.Trip trip, FlowSchedule schedule, FlowSchedule.Day day, long now) {
    List<Visit> found = new ArrayList<>();
    for (Visit visit : of(trip.phone())) {
      long until = visit.isOpen() ? now : visit.until();
      if (until >= trip.left() && visit.from() <= trip.came() + (visit.isOpen() ? WALK_TICKS : 0)) {
        schedule
            .countedAs(visit.place(), day)
            .ifPresent(place -> found.add(Visit.ended(place, visit.from(), until)));
      }
    }
    return found;
  }

  /** Nothing is left of one that was too short. */
  private static @Nullable Visit end(
      long phone, Visit visit, FlowSchedule schedule, LegWriter writer) {
    if (visit.state() == State.SILENT) {
      log(phone, visit, schedule, writer);
    }
    return visit.proved() ? visit.in(State.ENDED) : null;
  }

  private static void log(long phone, Visit visit, FlowSchedule schedule, LegWriter writer) {
    if (visit.proved()) {
      schedule
          .countedAs(visit.place(), schedule.dayAt(LegRecord.slot(visit.until())))
          .ifPresent(
              place ->
                  writer.offer(
                      phone, visit.until(), FlowPairs.visit(place), visit.until() - visit.from()));
    }
  }

  private void change(long phone, Function<Visit, @Nullable Visit> each) {
    List<Visit> next = new ArrayList<>();
    for (Visit visit : of(phone)) {
      Visit changed = each.apply(visit);
      if (changed != null) {
        next.add(changed);
      }
    }
    set(phone, next);
  }

  private List<Visit> of(long phone) {
    List<Visit> trail = new ArrayList<>();
    for (long packed : byPhone.getOrDefault(phone, LongArrays.EMPTY_ARRAY)) {
      trail.add(Visit.unpack(packed));
    }
    return trail;
  }

  private void set(long phone, List<Visit> trail) {
    long[] packed = new long[trail.size()];
    Arrays.setAll(packed, at -> trail.get(at).pack());
    put(phone, packed);
  }

  private void put(long phone, long[] packed) {
    long[] old = packed.length == 0 ? byPhone.remove(phone) : byPhone.put(phone, packed);
    visits += packed.length - (old == null ? 0 : old.length);
  }

  long heapBytes() {
    return (long) BYTES_A_PHONE * byPhone.size() + Long.BYTES * visits;
  }

  void write(LongArrayList out) {
    out.add(since);
    out.add(byPhone.size());
    byPhone.forEach(
        (phone, trail) -> {
          out.add(phone);
          ShardFlows.writeArray(trail, out);
        });
  }

  static Trails read(PrimitiveIterator.OfLong in) {
    Trails trails = new Trails(in.nextLong());
    int size = Math.toIntExact(in.nextLong());
    // Keys in another map's order would collide in one that grows.
    trails.byPhone.ensureCapacity(size);
    for (int i = 0; i < size; i++) {
      trails.put(in.nextLong(), ShardFlows.readArray(in));
    }
    return trails;
  }
}
