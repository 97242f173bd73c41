package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.IntStream;
import throng.city.Fix;

/**
 * Holds released regions against where the phones really were. Reports can mislead: a carried one
 * goes straight on, though its train has stopped, and in an outage most reports are carried.
 */
final class RegionCensus {
  /** From the outage's start until its phones' carry has run out, and one more. */
  private static final int STEPS = 5;

  /** The feed that goes out has all phones but one in so many. */
  private static final int SURVIVING_ONE_IN = 10;

  /** The instants of an epoch at which phones are looked for: its ends, its middle and between. */
  private static final int INSTANTS = 5;

  private static final int PHONES_A_TASK = 1 << 16;

  /** By region: the phones in it at the epoch's middle, and those in it at any of the instants. */
  private record Counts(Long2IntOpenHashMap atMiddle, Long2IntOpenHashMap during) {
    Counts() {
      this(new Long2IntOpenHashMap(), new Long2IntOpenHashMap());
    }

    Counts plus(Counts other) {
      other.atMiddle.forEach((region, users) -> atMiddle.addTo(region, users));
      other.during.forEach((region, users) -> during.addTo(region, users));
      return this;
    }
  }

  private final Phones phones;

  RegionCensus(Phones phones) {
    this.phones = phones;
  }

  /** Checks some epochs from a step on, with and without an outage that starts then. */
  void check(int firstStep, List<Scores> columns) {
    int[] all = phones.all();
    int k = phones.parameters.k();
    long outage = phones.epochs.startMillis(phones.epoch(firstStep));
    for (int step = firstStep; step < firstStep + STEPS; step++) {
      int now = step;
      Counts real = count(step);
      Crowd usual = Crowd.of(phones.grid, phones.keys(all, step));
      Crowd cutOff =
          Crowd.of(phones.grid, Phones.map(all, (phone, fix) -> key(phone, now, outage, fix)));
      for (Scores scores : columns) {
        Proxies proxies = new Proxies(phones, scores.holdback, phones.seed + firstStep);
        for (long pool : proxies.release(step, usual).weights().keySet()) {
          scores.add(PrivacyMeasure.UNDER_K, real.during.get(Release.region(pool)) < k);
          scores.add(PrivacyMeasure.UNDER_K_INSTANT, real.atMiddle.get(Release.region(pool)) < k);
        }
        for (long pool : proxies.release(step, cutOff).weights().keySet()) {
          scores.add(PrivacyMeasure.UNDER_K_OUTAGE, real.during.get(Release.region(pool)) < k);
        }
      }
    }
  }

  /** For the phones that are cut off, it is as if the epoch had closed when the outage began. */
  private long key(int phone, int step, long outageMillis, Fix fix) {
    if (phone % SURVIVING_ONE_IN == 0) {
      return phones.key(phone, step, fix);
    }
    long epoch = phones.epoch(step);
    long grace = outageMillis - phones.epochs.endMillis(epoch);
    return phones
            .rough
            .standing(phone, epoch, grace, phones.parameters.carryMillis(), fix)
            .positioned()
        ? phones.key(fix)
        : Phones.NOWHERE;
  }

  private Counts count(int step) {
    return IntStream.rangeClosed(0, phones.simulation.phones() / PHONES_A_TASK)
        .parallel()
        .mapToObj(task -> count(step, task * PHONES_A_TASK))
        .reduce(Counts::plus)
        .orElseThrow();
  }

  private Counts count(int step, int first) {
    Counts counts = new Counts();
    Fix fix = new Fix();
    LongSet visited = new LongArraySet();
    long start = phones.epochs.startMillis(phones.epoch(step));
    int end = Math.min(phones.simulation.phones(), first + PHONES_A_TASK);
    for (int phone = first; phone < end; phone++) {
      visited.clear();
      for (int i = 0; i < INSTANTS; i++) {
        long key =
            phones.realKey(phone, start + i * phones.epochs.lengthMillis() / (INSTANTS - 1), fix);
        for (int level = 0; key >= 0 && level <= phones.grid.topLevel(); level++) {
          long region = phones.region(key, level);
          if (visited.add(region)) {
            counts.during.addTo(region, 1);
          }
          if (i == INSTANTS / 2) {
            counts.atMiddle.addTo(region, 1);
          }
        }
      }
    }
    return counts;
  }
}
