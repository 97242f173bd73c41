package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import throng.client.wire.Shards;
import throng.model.flows.FlowPairs;
import throng.proxy.places.Visits;

/**
 * What flows remember of one shard, besides each phone's stay and pause. It follows from the
 * decided tables alone, so both holders have the same. One thread at a time may use it.
 */
public final class ShardFlows {
  private static final int FORGETS_EVERY_MINUTES = 10;

  private final OpenVisits open = new OpenVisits();
  private final AbsentPhones absent = new AbsentPhones();
  private ShardLegs legs;

  /** What the last table's visitors took of the heap. */
  private long visitorBytes;

  /** The middle of the last epoch with a sweep, which is when its fixes were taken, on average. */
  private long sweptMillis;

  /**
   * A decided table's epoch.
   *
   * @param millis when it starts
   * @param cells gives the cell of a longitude and a latitude, or a negative number if they are not
   *     served or are excluded
   */
  public record Epoch(
      int shard,
      long millis,
      long lengthMillis,
      long carryMillis,
      FlowSchedule schedule,
      LongBinaryOperator cells) {}

  /** Begins with an epoch that starts at some time. */
  public ShardFlows(long sinceMillis) {
    legs = new ShardLegs(sinceMillis, sinceMillis, Map.of(), 0);
    sweptMillis = sinceMillis - StayRule.SWEEP_MILLIS;
  }

  public ShardLegs legs() {
    return legs;
  }

  public AbsentPhones absent() {
    return absent;
  }

  /** Takes the stay and pause of a phone whose entry goes. */
  public void noteAbsent(long phone, long stay, long pause) {
    absent.put(phone, StayRule.timed(stay, Fix.ticks(sweptMillis)), pause);
  }

  /** Both holders give the same answer. */
  public boolean outweighsVisitors() {
    return legs.heapBytes() > visitorBytes;
  }

  /** Takes the next table's visits, and once a minute has {@code sweep} go through its phones. */
  public void follow(Epoch epoch, Visits visits, Consumer<StayRule> sweep) {
    LegWriter writer = new LegWriter(legs, epoch.schedule, epoch.millis, epoch.carryMillis);
    long now = writer.now();
    long slot = LegRecord.slot(now);
    visits.forEachChange(
        (phone, place, present) -> {
          if (!present) {
            open.end(phone, place)
                .ifPresent(start -> writer.offer(phone, now, FlowPairs.visit(place), now - start));
          } else if (epoch.schedule.followsVisitsTo(place, slot)) {
            open.begin(phone, place, Fix.ticks(epoch.millis - epoch.schedule.minStayMillis(place)));
          }
        });
    long minute = minute(epoch.shard, epoch.millis);
    long sweptMinute = minute(epoch.shard, sweptMillis - epoch.lengthMillis / 2);
    if (minute != sweptMinute) {
      TripLegs trips =
          new TripLegs(
              epoch.schedule,
              writer,
              open,
              fix -> epoch.cells.applyAsLong(Fix.longitude(fix), Fix.latitude(fix)));
      StayRule rule = new StayRule(Fix.ticks(sweptMillis), now, trips::add);
      if (minute / FORGETS_EVERY_MINUTES != sweptMinute / FORGETS_EVERY_MINUTES) {
        absent.forget(rule);
      }
      sweep.accept(rule);
      sweptMillis = epoch.millis + epoch.lengthMillis / 2;
    }
    legs = writer.finish(otherBytes());
    visitorBytes = visits.heapBytes();
  }

  private long otherBytes() {
    return open.heapBytes() + absent.heapBytes();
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
              for (LegLog.Run run : log.runs()) {
                writeArray(run.phones(), out);
                writeArray(run.records(), out);
              }
            });
  }

  public static ShardFlows read(PrimitiveIterator.OfLong in) {
    long sinceMillis = in.nextLong();
    long throughMillis = in.nextLong();
    ShardFlows flows = new ShardFlows(sinceMillis);
    flows.sweptMillis = in.nextLong();
    flows.visitorBytes = in.nextLong();
    flows.open.read(in);
    flows.absent.read(in);
    Map<Long, LegLog> days = new HashMap<>();
    for (long left = in.nextLong(); left > 0; left--) {
      long day = in.nextLong();
      List<LegLog.Run> runs = new ArrayList<>();
      for (long run = in.nextLong(); run > 0; run--) {
        runs.add(new LegLog.Run(readArray(in), readArray(in)));
      }
      days.put(day, new LegLog(List.copyOf(runs)));
    }
    flows.legs = new ShardLegs(sinceMillis, throughMillis, days, flows.otherBytes());
    return flows;
  }

  static void writeArray(long[] array, LongArrayList out) {
    out.add(array.length);
    out.addElements(out.size(), array);
  }

  static long[] readArray(PrimitiveIterator.OfLong in) {
    return LongStream.range(0, in.nextLong()).map(unused -> in.nextLong()).toArray();
  }
}
