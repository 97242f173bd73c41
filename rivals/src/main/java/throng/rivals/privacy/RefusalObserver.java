package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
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
import throng.rivals.tables.SortedVisits;

/**
 * Tests a stay in a thin tile under a {@link Refusal}, from the tile's objects and the {@code
 * present} of a named suburb around it. The suburb has enough people elsewhere never to be blank.
 * The observer knows every other report, and the tile has as many as suits it: with phones of its
 * own it can see to that.
 */
final class RefusalObserver implements RefusalStudy.Observer {
  private static final int ELSEWHERE = 200;
  private static final int MAX_AROUND = 1500;
  private static final int AROUND_A_STEP = 16;

  private final Phones phones;
  private final Refusal rule;
  private final int others;
  private final int k;
  private final long key;
  private final PlaceIndex index;

  /** Without the phone and with it. */
  private final List<Crowd> crowds;

  /** The suburb's counts: without the tile, with it, and with the phone too. */
  private final List<PlaceTally> suburb;

  /** The tile has so many {@code others}, all in the phone's cell. */
  RefusalObserver(Phones phones, Refusal rule, int others) {
    this.phones = phones;
    this.rule = rule;
    this.others = others;
    k = phones.parameters.k();
    key = CellTally.key(phones.grid.cell(50, 50), Motions.STILL);
    index = new PlaceIndex(phones.epochs, List.of(Squares.place(1, 0, Squares.HALF_SIDE)));
    crowds =
        IntStream.of(others, others + 1)
            .mapToObj(users -> LongStream.generate(() -> key).limit(users).toArray())
            .map(keys -> Crowd.of(phones.grid, keys))
            .toList();
    suburb =
        IntStream.of(0, others, others + 1)
            .mapToObj(users -> tally(index, ELSEWHERE + users))
            .toList();
  }

  @Override
  public double observe(int steps, boolean made, long secret) {
    int around = Math.min(MAX_AROUND, AROUND_A_STEP * steps);
    IntPredicate claimed = step -> step >= around && step < around + steps;
    Claim cells =
        new Claim(
            phones,
            steps + 2 * around,
            around,
            step ->
                claimed.test(step) ? Long2DoubleMaps.singleton(key, 1) : Long2DoubleMaps.EMPTY_MAP,
            step -> made && claimed.test(step) ? key : Phones.NOWHERE);
    Proxies proxies = new Proxies(phones, 1, secret);
    Belief ifTrue = new Belief();
    Belief ifFalse = new Belief();
    double logOdds = 0;
    for (int step = 0; step < steps + 2 * around; step++) {
      int there = made && claimed.test(step) ? 1 : 0;
      Crowd crowd = crowds.get(there);
      Release release = proxies.release(step, crowd);
      long epoch = release.epoch();
      boolean dropped =
          rule != Refusal.SHIPPED && !rule.refusedTiles(crowd, release, secret).isEmpty();
      if (dropped) {
        release = new Release(phones.grid, release.rules(), epoch, Long2IntMaps.EMPTY_MAP);
      }
      List<PlaceTally> tally = List.of(suburb.get(dropped ? 0 : 1 + there));
      int present = proxies.release(epoch, index, tally).entries().get(0).present();

      boolean blank = release.weights().isEmpty();
      logOdds += ifTrue.see(epoch, others + (claimed.test(step) ? 1 : 0), blank, present);
      logOdds -= ifFalse.see(epoch, others, blank, present);
      // A tile that a threshold has dropped says nothing of its pools.
      if (rule == Refusal.BLANK || ifFalse.taken) {
        cells.see(step, release, release.pools(crowd));
      }
    }
    return logOdds + cells.logOdds();
  }

  /** What the observer has learned of the threshold's noise and the suburb's, in one world. */
  private final class Belief {
    private NoiseFilter threshold = NoiseFilter.ofThreshold(rule.margin(), k);
    private NoiseFilter place =
        new NoiseFilter(PlaceHoldback.PRESENT.spec(1), Spectrum.STAYING, k, 1);

    /** Whether the tile was more likely taken than dropped, in the last epoch. */
    boolean taken;

    /** The logarithm of the chance of an epoch's {@code present}. */
    double see(long epoch, int users, boolean blank, int present) {
      if (rule == Refusal.SHIPPED || rule == Refusal.BLANK) {
        taken = rule == Refusal.SHIPPED || !blank;
        return place.see(epoch, ELSEWHERE + (taken ? users : 0), 0, present);
      }
      NoiseFilter thresholdIfDropped = threshold.copy();
      NoiseFilter placeIfDropped = place.copy();
      double ifTaken =
          threshold.seePassed(epoch, users, true) + place.see(epoch, ELSEWHERE + users, 0, present);
      double ifDropped =
          blank
              ? thresholdIfDropped.seePassed(epoch, users, false)
                  + placeIfDropped.see(epoch, ELSEWHERE, 0, present)
              : Double.NEGATIVE_INFINITY;
      taken = ifTaken >= ifDropped;
      if (!taken) {
        threshold = thresholdIfDropped;
        place = placeIfDropped;
      }
      return Math.log(Math.exp(ifTaken) + Math.exp(ifDropped));
    }
  }

  /** So many phones in the middle of the places. */
  static PlaceTally tally(PlaceIndex index, int users) {
    SortedVisits.Step scan = SortedVisits.NONE.step(0, index, 0);
    for (int phone = 0; phone < users; phone++) {
      scan.see(phone, 0, 0, false, true);
    }
    return scan.finish().tally();
  }
}
