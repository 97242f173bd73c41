package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.cloak.flows.BlindSpell;
import throng.proxy.flows.ShardLegs.OtherBytes;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.PairRun;
import throng.proxy.places.Visits;

/**
 * What flows remember of one shard, besides each phone's stay and pause. It follows from the
 * decided tables alone, so both holders have the same. One thread at a time may use it.
 */
public final class ShardFlows {
  private static final int FORGETS_EVERY_MINUTES = 10;

  /** Memory that is short again within so long was not short for the visitors' sake. */
  private static final long SHORT_AGAIN_MILLIS = 3_600_000;

  private final OpenVisits open = new OpenVisits();
  private final BufferPool pool;
  private final AbsentPhones absent;
  private ShardLegs legs;

  /** Null until an epoch has had sightings. */
  private @Nullable Trails trails;

  private Outages outages = new Outages(0, List.of());

  /** When the last table's places began to remember their visitors. */
  private long visitorsSinceMillis;

  /** What the last table's visitors took. */
  private long visitorBytes;

  /** The middle of the last epoch with a sweep, which is when its fixes were taken, on average. */
  private long sweptMillis;

  /**
   * A decided table's epoch.
   *
   * @param millis when it starts
   * @param hasSightings false until the cluster has version 8
   * @param faulty whether it shed phones, or a source was failing
   * @param cells gives the cell of a longitude and a latitude, or a negative number if they are not
   *     served or are excluded
   */
  public record Epoch(
      int shard,
      long millis,
      long lengthMillis,
      long carryMillis,
      boolean hasSightings,
      boolean faulty,
      FlowSchedule schedule,
      LongBinaryOperator cells) {}

  /** Begins with an epoch that starts at some time. */
  public ShardFlows(long sinceMillis, BufferPool pool) {
    this.pool = pool;
    absent = new AbsentPhones(pool);
    legs = new ShardLegs(sinceMillis, sinceMillis, Map.of(), otherBytes(), List.of());
    sweptMillis = sinceMillis - StayRule.SWEEP_MILLIS;
  }

  public ShardLegs legs() {
    return legs;
  }

  /** Gives its memory back. Legs that are retained stay. */
  public void free() {
    legs.release();
    absent.free();
  }

  public AbsentPhones absent() {
    return absent;
  }

  /** Takes the stay and pause of a phone whose entry goes. */
  public void noteAbsent(long phone, long stay, long pause) {
    absent.put(phone, StayRule.timed(stay, Fix.ticks(sweptMillis)), pause);
  }

  /**
   * Whether it must begin afresh, in an epoch whose places forget their visitors for want of
   * memory. It does once that has not been enough, which storage sees anyway. Its own size would
   * show one phone.
   */
  public boolean givesWay(long millis) {
    return trails == null
        ? legs.bytes() > visitorBytes
        : millis - visitorsSinceMillis < SHORT_AGAIN_MILLIS;
  }

  /** Takes the next table's visits, and once a minute has {@code sweep} go through its phones. */
  public void follow(Epoch epoch, Visits visits, Consumer<StayRule> sweep) {
    FlowSchedule schedule = epoch.schedule;
    LegWriter writer = new LegWriter(legs, schedule, epoch.millis, epoch.carryMillis);
    if (trails == null && epoch.hasSightings) {
      trails = open.handOver(legs, schedule, writer.now());
      outages = new Outages(epoch.millis, List.of(BlindSpell.before(legs.sinceMillis())));
    }
    Trails known = trails;
    if (known == null) {
      open.follow(epoch, visits, writer);
    } else {
      visits.sightings().forEach(seen -> known.take(seen, schedule, writer));
      outages = epoch.faulty ? outages : outages.withSound(epoch.millis, epoch.lengthMillis);
    }
    long minute = minute(epoch.shard, epoch.millis);
    long sweptMinute = minute(epoch.shard, sweptMillis - epoch.lengthMillis / 2);
    if (minute != sweptMinute) {
      StayRule rule = rule(epoch, writer);
      if (minute / FORGETS_EVERY_MINUTES != sweptMinute / FORGETS_EVERY_MINUTES) {
        absent.forget(rule::isForgotten);
        if (known != null) {
          known.tidy((FORGETS_EVERY_MINUTES + 2L) * StayRule.SWEEP_MILLIS, schedule, writer);
        }
      }
      sweep.accept(rule);
      absent.trim();
      sweptMillis = epoch.millis + epoch.lengthMillis / 2;
    }
    ShardLegs before = legs;
    legs = writer.finish(otherBytes(), outages.spells(), pool);
    before.release();
    visitorBytes = visits.visitorBytes();
    visitorsSinceMillis = visits.since() * epoch.lengthMillis;
  }

  private StayRule rule(Epoch epoch, LegWriter writer) {
    FlowSchedule schedule = epoch.schedule;
    Trails known = trails;
    TripLegs trips =
        new TripLegs(
            schedule,
            writer,
            (trip, day) ->
                known == null
                    ? open.during(trip, schedule, day, writer)
                    : known.during(trip, schedule, day, writer.now()),
            fix -> epoch.cells.applyAsLong(Fix.longitude(fix), Fix.latitude(fix)));
    return new StayRule(
        Fix.ticks(sweptMillis),
        writer.now(),
        trips::add,
        (phone, left) -> {
          if (known != null) {
            known.noteSeen(phone, left, schedule, writer);
          }
        });
  }

  private OtherBytes otherBytes() {
    return new OtherBytes(trails == null ? open.heapBytes() : trails.heapBytes(), absent.bytes());
  }

  /** The shards' minutes begin at different times, so that each epoch has as much to sweep. */
  private static long minute(int shard, long millis) {
    return Math.floorDiv(
        millis + (long) shard * StayRule.SWEEP_MILLIS / Shards.COUNT, StayRule.SWEEP_MILLIS);
  }

  /** For another proxy to {@link #read}. */
  public void write(LongArrayList out) {
    out.add(legs.sinceMillis());
    out.add(legs.throughMillis());
    out.add(sweptMillis);
    out.add(visitorBytes);
    open.write(out);
    absent.write(out);
    out.add(legs.days().size());
    legs.days()
        .forEach(
            (day, log) -> {
              out.add(day.longValue());
              out.add(log.runs().size());
              for (PairRun run : log.runs()) {
                out.add(run.size());
                IntStream.range(0, run.size()).forEach(at -> out.add(run.phone(at)));
                out.add(run.size());
                IntStream.range(0, run.size()).forEach(at -> out.add(run.record(at)));
              }
            });
  }

  public static ShardFlows read(PrimitiveIterator.OfLong in, BufferPool pool) {
    long sinceMillis = in.nextLong();
    long throughMillis = in.nextLong();
    ShardFlows flows = new ShardFlows(sinceMillis, pool);
    flows.sweptMillis = in.nextLong();
    flows.visitorBytes = in.nextLong();
    flows.open.read(in);
    flows.absent.read(in);
    Map<Long, LegLog> days = new HashMap<>();
    for (long left = in.nextLong(); left > 0; left--) {
      long day = in.nextLong();
      List<PairRun> runs = new ArrayList<>();
      for (long run = in.nextLong(); run > 0; run--) {
        runs.add(LegLog.runOf(readArray(in), readArray(in)));
      }
      days.put(day, new LegLog(List.copyOf(runs)));
    }
    flows.legs = new ShardLegs(sinceMillis, throughMillis, days, flows.otherBytes(), List.of());
    return flows;
  }

  /** What a copy ends with. Before cluster version 8 that is nothing. */
  public void writeEnd(LongArrayList out) {
    if (trails != null) {
      trails.write(out);
      outages.write(out);
      out.add(visitorsSinceMillis);
    }
  }

  public void readEnd(PrimitiveIterator.OfLong in) {
    if (in.hasNext()) {
      trails = Trails.read(in);
      outages = Outages.read(in);
      visitorsSinceMillis = in.nextLong();
      legs =
          new ShardLegs(
              legs.sinceMillis(),
              legs.throughMillis(),
              legs.days(),
              otherBytes(),
              outages.spells());
    }
  }

  static void writeArray(long[] array, LongArrayList out) {
    out.add(array.length);
    out.addElements(out.size(), array);
  }

  static long[] readArray(PrimitiveIterator.OfLong in) {
    return LongStream.range(0, in.nextLong()).map(unused -> in.nextLong()).toArray();
  }
}
