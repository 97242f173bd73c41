package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.cloak.flows.BlindSpell;
import throng.cloak.flows.Ration;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.PairRun;

/** Logs one epoch's legs. This is the only way into the log, so it is where rations are kept. */
final class LegWriter {
  private final ShardLegs before;
  private final FlowSchedule schedule;
  private final long nowMillis;
  private final long carryMillis;

  /** By day and phone. */
  private final Map<Long, Long2ObjectOpenHashMap<LongArrayList>> added = new HashMap<>();

  LegWriter(ShardLegs before, FlowSchedule schedule, long nowMillis, long carryMillis) {
    this.before = before;
    this.schedule = schedule;
    this.nowMillis = nowMillis;
    this.carryMillis = carryMillis;
  }

  /**
   * Logs a leg that belongs to some time, unless that day does not count it, its hour has closed,
   * or the phone's ration does not allow it.
   */
  void offer(long phone, long time, long pair, long length) {
    long slot = LegRecord.slot(time);
    FlowSchedule.Day day = schedule.dayAt(slot);
    FlowDay calendar = day.calendar();
    FlowPeriod hour = calendar.hours().get(calendar.hourOf(slot));
    if (!day.settings().on()
        || !counts(day, FlowPairs.origin(pair))
        || !counts(day, FlowPairs.destination(pair))
        || !LegRecord.fits(calendar, time)
        || nowMillis >= hour.closesMillis(carryMillis)) {
      return;
    }
    long record = LegRecord.of(calendar, time, pair, length);
    LongArrayList all = of(phone, calendar);
    all.add(record);
    if (Ration.allows(
        day.zones().get().tree(),
        all.longStream()
            .sorted()
            .mapToObj(each -> LegRecord.toLeg(calendar, phone, each))
            .toList())) {
      added
          .computeIfAbsent(calendar.fromSlot(), unused -> new Long2ObjectOpenHashMap<>())
          .computeIfAbsent(phone, unused -> new LongArrayList())
          .add(record);
    }
  }

  /** Whether the hour that holds some time may close within so long. */
  boolean closesWithin(long time, long millis) {
    long slot = LegRecord.slot(time);
    FlowDay day = schedule.dayAt(slot).calendar();
    return day.hours().get(day.hourOf(slot)).closesMillis(0) <= nowMillis + millis;
  }

  /** In ticks from 1970. */
  long now() {
    return Fix.ticks(nowMillis);
  }

  private static boolean counts(FlowSchedule.Day day, int end) {
    return end <= FlowPairs.NO_ORIGIN || day.settings().places().contains(FlowPairs.placeId(end));
  }

  /** A phone's records of a day so far, in no order. */
  LongArrayList of(long phone, FlowDay day) {
    LongArrayList all = before.log(day.fromSlot()).of(phone);
    Long2ObjectOpenHashMap<LongArrayList> more = added.get(day.fromSlot());
    if (more != null && more.containsKey(phone)) {
      all.addAll(more.get(phone));
    }
    return all;
  }

  /** With the new legs, and without the days that are no longer needed. */
  ShardLegs finish(ShardLegs.OtherBytes otherBytes, List<BlindSpell> blind, BufferPool pool) {
    long slot = LegRecord.slot(now());
    long oldest = schedule.dayAt(slot - FlowSchedule.KEPT_SLOTS).calendar().fromSlot();
    Map<Long, LegLog> days = new TreeMap<>(before.days().tailMap(oldest));
    Map<Long, PairRun> runs = new HashMap<>();
    added.forEach(
        (day, byPhone) -> {
          LongArrayList phones = new LongArrayList();
          LongArrayList records = new LongArrayList();
          byPhone.forEach(
              (phone, own) -> {
                own.forEach(record -> phones.add(phone));
                records.addAll(own);
              });
          days.put(day, before.log(day));
          runs.put(day, LegLog.sorting(phones.toLongArray(), records.toLongArray()));
        });
    days.replaceAll((day, log) -> log.with(runs.getOrDefault(day, PairRun.EMPTY), pool));
    return new ShardLegs(before.sinceMillis(), nowMillis, days, otherBytes, blind);
  }
}
