package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.cloak.CellTally;
import throng.cloak.Spectrum;
import throng.model.Motions;
import throng.model.PlaceHoldback;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.PlaceTally;

/**
 * Tests a stay at a lonely address, whose phone reports every third epoch. The observer has phones
 * of its own there, and takes them away for every other report. So any rule must refuse those
 * reports and count the rest, whatever its threshold. If refused positions are dropped, the
 * observer switches the phone off and on, and sees each number's slow noise without it.
 */
final class SwitchObserver implements RefusalStudy.Observer {
  private static final int OWN_PHONES = 600;
  private static final int REPORT_STEPS = 3;
  private static final int MAX_AROUND = 1500;
  private static final int AROUND_A_STEP = 16;

  /** The numbers that the observer reads. */
  enum View {
    /** The tile's objects, which a refused position reaches only by being carried. */
    REGIONS,
    /** The {@code present} of a named place around the address. */
    PLACE
  }

  private final Phones phones;
  private final View view;
  private final boolean drops;
  private final long key;
  private final PlaceIndex index;

  /** Without the phone and with it. */
  private final List<Crowd> crowds;

  private final List<PlaceTally> tallies;

  SwitchObserver(Phones phones, View view, boolean drops) {
    this.phones = phones;
    this.view = view;
    this.drops = drops;
    key = CellTally.key(phones.grid.cell(50, 50), Motions.STILL);
    index = new PlaceIndex(phones.epochs, List.of(Squares.place(1, 0, Squares.HALF_SIDE)));
    crowds =
        IntStream.of(OWN_PHONES, OWN_PHONES + 1)
            .mapToObj(users -> LongStream.generate(() -> key).limit(users).toArray())
            .map(keys -> Crowd.of(phones.grid, keys))
            .toList();
    tallies =
        IntStream.of(OWN_PHONES, OWN_PHONES + 1)
            .mapToObj(users -> RefusalObserver.tally(index, users))
            .toList();
  }

  @Override
  public double observe(int steps, boolean made, long secret) {
    int around = Math.min(MAX_AROUND, AROUND_A_STEP * steps);
    int all = steps + 2 * around;
    IntPredicate used =
        step -> step >= around && step < around + steps && !(drops && step / REPORT_STEPS % 2 == 0);
    Claim cells =
        new Claim(
            phones,
            all,
            around,
            step -> used.test(step) ? Long2DoubleMaps.singleton(key, 1) : Long2DoubleMaps.EMPTY_MAP,
            step -> made && used.test(step) ? key : Phones.NOWHERE);
    Proxies proxies = new Proxies(phones, 1, secret);
    NoiseFilter ifTrue = placeFilter();
    NoiseFilter ifFalse = placeFilter();
    double logOdds = 0;
    for (int step = 0; step < all; step++) {
      if (step % (2 * REPORT_STEPS) == 0) {
        // Its own phones are away, and every number is blank.
        continue;
      }
      int claimed = used.test(step) ? 1 : 0;
      int there = made ? claimed : 0;
      if (view == View.REGIONS) {
        Release release = proxies.release(step, crowds.get(there));
        cells.see(step, release, release.pools(crowds.get(there)));
      } else {
        long epoch = phones.epoch(step);
        int present =
            proxies.release(epoch, index, List.of(tallies.get(there))).entries().get(0).present();
        logOdds += ifTrue.see(epoch, OWN_PHONES + claimed, 0, present);
        logOdds -= ifFalse.see(epoch, OWN_PHONES, 0, present);
      }
    }
    return logOdds + cells.logOdds();
  }

  private NoiseFilter placeFilter() {
    return new NoiseFilter(
        PlaceHoldback.PRESENT.spec(1), Spectrum.STAYING, phones.parameters.k(), 1);
  }
}
