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

/**
 * Flows' part of a shard's entries: a stay and a pause for each slot, and the shard's legs. It
 * exists only while flows are on. Reports never touch it, and it changes only once a table is
 * decided, so nothing is ever undone.
 */
final class FlowSweep {
  private static final int WORDS = 2;

  /** A quarter of a megabyte, like a chunk of a phone table. */
  private static final int PIECE_LONGS = 1 << 15;

  private final ShardFlows flows;
  private final Pages stays;

  /** The slots from here on have neither a stay nor a pause, whatever their memory holds. */
  private int size;

  private FlowSweep(ShardFlows flows, BufferPool pool) {
    this.flows = flows;
    stays = new Pages(pool);
  }

  ShardLegs legs() {
    return flows.legs();
  }

  /**
   * Takes a table that is being kept. Begins and ends a shard's flows as its catalog says. When
   * memory is short, they begin afresh if they take more of it than the visitors.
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
    if (sweep == null || (context.terms().forgetsVisitors() && sweep.flows.outweighsVisitors())) {
      sweep = new FlowSweep(new ShardFlows(context.epochs().startMillis(context.epoch())), pool);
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
            positions.carryMillis(),
            context.geography().flows(),
            (longitude, latitude) ->
                positions.cellOf(Halves.pack((int) latitude, (int) longitude))),
        table.visits(),
        rule -> {
          pending.writeAll();
          sweep(rule, context, table.tick(), entries);
        });
  }

  private void sweep(StayRule rule, ScanContext context, int tick, PhoneEntries entries) {
    resize(entries.size());
    long middle = context.epochs().referenceMillis(context.epoch());
    long epochMillis = context.epochs().lengthMillis();
    for (int slot = 0; slot < size; slot++) {
      long standing = entries.word(slot, STANDING);
      long position = entries.word(slot, POSITION);
      long stay = stays.get(WORDS * slot);
      long pause = stays.get(WORDS * slot + 1);
      if ((stay | pause) == Fix.NONE) {
        stay = flows.absent().takeStay(entries.rank(slot));
        pause = flows.absent().takePause(entries.rank(slot));
      }
      // A phone that has left, or is on excluded ground, makes no trip from where it was.
      if (position == PositionRule.LEFT || position == PositionRule.HIDDEN) {
        set(slot, Fix.NONE, Fix.NONE);
        continue;
      }
      rule.load(stay, pause);
      if (Standing.has(standing, Standing.IN_CELL)) {
        int word = (int) entries.word(slot, MOTION);
        long settled = middle - Standing.ticksUntil(standing, tick) * epochMillis;
        rule.see(
            entries.rank(slot),
            Fix.of(
                (int) position,
                high(position),
                CoarseFix.ofPosition(word),
                PositionRule.isStill(word),
                settled + EntryTimes.fixTime(entries.word(slot, TIMES))));
      }
      set(slot, rule.stay(), rule.pause());
    }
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
    List<long[]> pieces = new ArrayList<>();
    for (int from = 0; from < all.size(); from += PIECE_LONGS) {
      pieces.add(
          Arrays.copyOfRange(all.elements(), from, Math.min(all.size(), from + PIECE_LONGS)));
    }
    return pieces;
  }

  static FlowSweep of(List<long[]> pieces, BufferPool pool) {
    PrimitiveIterator.OfLong in = pieces.stream().flatMapToLong(Arrays::stream).iterator();
    FlowSweep sweep = new FlowSweep(ShardFlows.read(in), pool);
    sweep.resize(Math.toIntExact(in.nextLong()));
    for (int slot = 0; slot < sweep.size; slot++) {
      sweep.set(slot, in.nextLong(), in.nextLong());
    }
    return sweep;
  }

  void free() {
    stays.trim(0);
  }
}
