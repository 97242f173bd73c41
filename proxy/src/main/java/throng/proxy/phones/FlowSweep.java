package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import throng.client.wire.CoarseFix;
import throng.proxy.flows.Fix;
import throng.proxy.flows.ShardFlows;
import throng.proxy.flows.ShardLegs;
import throng.proxy.flows.StayRule;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount.Use;
import throng.proxy.memory.Pages;
import throng.proxy.places.WatchedPhone;

/**
 * Flows' part of a shard's entries: a stay and a pause for each slot, and the shard's legs. It
 * exists only while flows are on. Reports never touch it, and it changes only once a table is
 * decided, so nothing is ever undone.
 */
final class FlowSweep {
  private static final int WORDS = 2;

  /** So many entries fit the first cache. */
  private static final int BLOCK = 256;

  /** A quarter of a megabyte, like a chunk of a phone table. */
  private static final int PIECE_LONGS = 1 << 15;

  private final ShardFlows flows;
  private final Pages stays;

  /** The slots from here on have neither a stay nor a pause, whatever their memory holds. */
  private int size;

  private FlowSweep(ShardFlows flows, BufferPool pool) {
    this.flows = flows;
    stays = new Pages(pool, Use.TABLES);
  }

  ShardLegs legs() {
    return flows.legs();
  }

  /**
   * Takes a table that is being kept. Begins and ends a shard's flows as its catalog says. When
   * memory is short, they may begin afresh.
   */
  static void afterCommit(
      ScanContext context,
      int shard,
      PhoneTable table,
      PhoneEntries entries,
      PendingReports pending,
      BufferPool pool) {
    if (!context.geography().flows().sweepsIn(context.slot())) {
      entries.setFlows(null);
      return;
    }
    FlowSweep sweep = entries.flows();
    long millis = context.epochs().startMillis(context.epoch());
    if (sweep == null || (context.terms().forgetsVisitors() && sweep.flows.givesWay(millis))) {
      sweep = new FlowSweep(new ShardFlows(millis, pool), pool);
      entries.setFlows(sweep);
    }
    sweep.follow(context, shard, table, entries, pending);
  }

  private void follow(
      ScanContext context,
      int shard,
      PhoneTable table,
      PhoneEntries entries,
      PendingReports pending) {
    PositionRule positions = context.positions();
    flows.follow(
        new ShardFlows.Epoch(
            shard,
            context.epochs().startMillis(context.epoch()),
            context.epochs().lengthMillis(),
            positions.carryMillis(),
            context.hasSightings(),
            context.hasFault(),
            context.geography().flows(),
            (longitude, latitude) ->
                positions.cellOf(Halves.pack((int) latitude, (int) longitude))),
        table.visits(),
        rule -> {
          pending.writeAll();
          sweep(rule, context, table.tick(), entries);
        });
  }

  /** Nine phones in ten are at rest, so those are sorted out first, a block at a time. */
  private void sweep(StayRule rule, ScanContext context, int tick, PhoneEntries entries) {
    resize(entries.size());
    long middle = context.epochs().referenceMillis(context.epoch());
    long epochMillis = context.epochs().lengthMillis();
    int most = Math.min(BLOCK, size);
    long[] words = new long[most * PhoneEntries.WORDS];
    long[] own = new long[most * WORDS];
    long[] fixes = new long[most];
    int[] changing = new int[most + 1];
    for (int first = 0; first < size; first += BLOCK) {
      int count = Math.min(BLOCK, size - first);
      entries.readAll(first, count, words);
      stays.copyOut(WORDS * first, own, 0, WORDS * count);
      findFixes(words, count, middle, epochMillis, tick, fixes);
      for (int each = 0, found = rule.findChanging(own, fixes, count, changing);
          each < found;
          each++) {
        int i = changing[each];
        take(rule, first + i, words, i * PhoneEntries.WORDS, fixes[i]);
      }
    }
  }

  /** An entry that is in no cell has {@link Fix#NONE}, unless its fix is at a shared point. */
  private static void findFixes(
      long[] words, int count, long middle, long epochMillis, int tick, long[] into) {
    for (int i = 0, at = 0; i < count; i++, at += PhoneEntries.WORDS) {
      long standing = words[at + STANDING];
      long position = words[at + POSITION];
      int word = (int) words[at + MOTION];
      long settled = middle - Standing.ticksUntil(standing, tick) * epochMillis;
      int fixTime = EntryTimes.fixTime(words[at + TIMES]);
      long fix =
          Fix.of(
              (int) position,
              high(position),
              CoarseFix.ofPosition(word),
              PositionRule.isStill(word),
              settled + fixTime);
      long placed = Standing.IN_CELL | (Standing.UNPLACED & (EntryTimes.NO_FIX - fixTime) >> 31);
      into[i] = fix & (-(standing & placed) >> 63);
    }
  }

  private void take(StayRule rule, int slot, long[] words, int at, long fix) {
    long phone = WatchedPhone.phone(words[at]);
    long stay = stays.get(WORDS * slot);
    long pause = stays.get(WORDS * slot + 1);
    if ((stay | pause) == Fix.NONE) {
      stay = flows.absent().takeStay(phone);
      pause = flows.absent().takePause(phone);
    }
    rule.load(stay, pause);
    if (words[at + POSITION] == PositionRule.LEFT || words[at + POSITION] == PositionRule.HIDDEN) {
      rule.seeAway();
    } else if (fix != Fix.NONE) {
      rule.see(phone, fix);
    }
    set(slot, rule.stay(), rule.pause());
  }

  /** A phone's entry goes, and the last one takes its slot. */
  void remove(long phone, int slot, int last) {
    if (slot < size) {
      flows.noteAbsent(phone, stays.get(WORDS * slot), stays.get(WORDS * slot + 1));
    }
    if (last < size) {
      set(slot, stays.get(WORDS * last), stays.get(WORDS * last + 1));
      size = last;
    } else if (slot < size) {
      set(slot, Fix.NONE, Fix.NONE);
    }
  }

  private void resize(int slots) {
    stays.trim(WORDS * slots);
    stays.reserve(WORDS * slots);
    for (; size < slots; size++) {
      set(size, Fix.NONE, Fix.NONE);
    }
  }

  private void set(int slot, long stay, long pause) {
    stays.set(WORDS * slot, stay);
    stays.set(WORDS * slot + 1, pause);
  }

  /** A copy for a {@link TableImage}, whose table has its phones in the same slots. */
  List<long[]> pieces() {
    LongArrayList all = new LongArrayList();
    flows.write(all);
    all.add(size);
    int first = all.size();
    all.size(first + WORDS * size);
    stays.copyOut(0, all.elements(), first, WORDS * size);
    flows.writeEnd(all);
    List<long[]> pieces = new ArrayList<>();
    for (int from = 0; from < all.size(); from += PIECE_LONGS) {
      pieces.add(
          Arrays.copyOfRange(all.elements(), from, Math.min(all.size(), from + PIECE_LONGS)));
    }
    return pieces;
  }

  static FlowSweep of(List<long[]> pieces, BufferPool pool) {
    PrimitiveIterator.OfLong in = pieces.stream().flatMapToLong(Arrays::stream).iterator();
    FlowSweep sweep = new FlowSweep(ShardFlows.read(in, pool), pool);
    sweep.resize(Math.toIntExact(in.nextLong()));
    for (int slot = 0; slot < sweep.size; slot++) {
      sweep.set(slot, in.nextLong(), in.nextLong());
    }
    sweep.flows.readEnd(in);
    return sweep;
  }

  void free() {
    flows.free();
    stays.trim(0);
  }
}
