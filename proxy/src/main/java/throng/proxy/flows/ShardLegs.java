package throng.proxy.flows;

import com.google.common.collect.ImmutableSortedMap;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import throng.cloak.flows.BlindSpell;
import throng.cloak.flows.FlowTally;
import throng.model.Epochs;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowPeriod;
import throng.model.flows.ZoneTree;
import throng.proxy.memory.PairRun;

/**
 * One shard's logged legs, as of one table. It never changes, so any thread may count it while it
 * is retained.
 */
public final class ShardLegs extends AbstractReferenceCounted {
  private final long sinceMillis;
  private final long throughMillis;
  private final OtherBytes otherBytes;
  private final List<BlindSpell> blind;

  /** By the day's first slot. */
  private final ImmutableSortedMap<Long, LegLog> days;

  /** What the shard's flows take besides their legs. Trails are on the heap. */
  record OtherBytes(long trails, long absent) {}

  ShardLegs(
      long sinceMillis,
      long throughMillis,
      Map<Long, LegLog> days,
      OtherBytes otherBytes,
      List<BlindSpell> blind) {
    this.blind = blind;
    this.otherBytes = otherBytes;
    this.sinceMillis = sinceMillis;
    this.throughMillis = throughMillis;
    this.days = ImmutableSortedMap.copyOf(days);
  }

  /** When the log began. What its phones had spent before then is not known. */
  public long sinceMillis() {
    return sinceMillis;
  }

  /** When the epoch of its table starts. */
  public long throughMillis() {
    return throughMillis;
  }

  /** When its phones may have come to places unseen. */
  public List<BlindSpell> blind() {
    return blind;
  }

  /** Whether it has surely not yet forgotten a period. */
  public boolean keeps(FlowPeriod period) {
    return throughMillis < (period.untilSlot() + FlowSchedule.KEPT_SLOTS) * Epochs.SLOT_MILLIS;
  }

  /**
   * Adds a period's legs to the {@linkplain FlowTally#parts parts}. No leg is logged once its hour
   * has closed, so every table from then on gives the same.
   */
  public void count(FlowSchedule schedule, FlowPeriod period, List<FlowTally> parts) {
    FlowSchedule.Day day = schedule.dayAt(period.fromSlot());
    FlowDay calendar = day.calendar();
    ZoneTree zones = day.zones().get().tree();
    log(calendar.fromSlot())
        .forEach(
            (phone, record) -> {
              if (period.holds(LegRecord.slot(LegRecord.time(calendar, record)))) {
                FlowTally.count(parts, period, zones, LegRecord.toLeg(calendar, phone, record));
              }
            });
  }

  /** With the shard's trails and absent phones. */
  public long bytes() {
    return otherBytes.trails + otherBytes.absent + runs().mapToLong(PairRun::bytes).sum();
  }

  /** The part of that which is on the heap. */
  public long heapBytes() {
    return otherBytes.trails + runs().mapToLong(PairRun::heapBytes).sum();
  }

  @Override
  protected void deallocate() {
    runs().forEach(PairRun::release);
  }

  @Override
  public ReferenceCounted touch(Object hint) {
    return this;
  }

  private Stream<PairRun> runs() {
    return days.values().stream().flatMap(log -> log.runs().stream());
  }

  LegLog log(long day) {
    return days.getOrDefault(day, LegLog.EMPTY);
  }

  ImmutableSortedMap<Long, LegLog> days() {
    return days;
  }
}
