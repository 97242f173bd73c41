package throng.proxy.flows;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import throng.cloak.flows.BlindSpell;

/**
 * The long gaps, and runs of epochs with a fault, that a shard's visits may reach back to. It never
 * changes.
 *
 * @param soundMillis the end of the last epoch without a fault
 * @param spells under a hundred, since each is long
 */
record Outages(long soundMillis, List<BlindSpell> spells) {
  /** The longest visit, and the time for which its hour is kept. */
  private static final long KEPT_MILLIS =
      (long) LegRecord.LONGEST * Fix.TICK_MILLIS + 4 * 3_600_000;

  /** After an epoch without a fault. */
  Outages withSound(long millis, long lengthMillis) {
    List<BlindSpell> next = new ArrayList<>(spells);
    next.removeIf(spell -> spell.untilMillis() < millis - KEPT_MILLIS);
    if (millis - soundMillis > (long) Trails.RESUMED_TICKS * Fix.TICK_MILLIS) {
      next.add(BlindSpell.before(millis));
    } else if (millis - soundMillis >= BlindSpell.LEAST_MILLIS) {
      next.add(new BlindSpell(soundMillis, millis));
    }
    return new Outages(millis + lengthMillis, List.copyOf(next));
  }

  void write(LongArrayList out) {
    out.add(soundMillis);
    out.add(spells.size());
    for (BlindSpell spell : spells) {
      out.add(spell.fromMillis());
      out.add(spell.untilMillis());
    }
  }

  static Outages read(PrimitiveIterator.OfLong in) {
    long soundMillis = in.nextLong();
    List<BlindSpell> spells = new ArrayList<>();
    for (long left = in.nextLong(); left > 0; left--) {
      spells.add(new BlindSpell(in.nextLong(), in.nextLong()));
    }
    return new Outages(soundMillis, List.copyOf(spells));
  }
}
