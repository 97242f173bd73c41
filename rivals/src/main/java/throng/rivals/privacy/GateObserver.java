package throng.rivals.privacy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import throng.cloak.Spectrum;
import throng.model.HoldbackSpec;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.PlaceTally;
import throng.rivals.tables.SortedVisits;

/**
 * Watches {@code visits} leave blank in quiet places, as the day's different phones pass its secret
 * threshold. Knowing no report, it names the epoch in which a new phone came. Knowing every other
 * report, it tests a stay from two crossings on one day, after a restart or a higher k.
 */
final class GateObserver {
  private static final int PLACES = 128;

  /** The morning starts at 08:00, and the afternoon follows it. */
  private static final int FIRST_STEP = 2880;

  private static final int HALF_DAY_STEPS = 600;
  private static final int STAY_STEPS = 30;

  /** The chance that a place gets a new visitor in an epoch. It comes in twice. */
  private static final double ARRIVALS = 0.3;

  private static final int VISITOR_STEPS = 4;
  private static final int PHONE_BITS = 20;
  private static final int AWAY = Phones.units(5 * Squares.HALF_SIDE);

  /** Enough that the morning's visitors have to cross the threshold again. */
  private static final int RAISED_K = 150;

  private final Phones phones;
  private final PlaceIndex index;

  /** By place and step. */
  private final boolean[][] arrives = new boolean[PLACES][2 * HALF_DAY_STEPS];

  /** By step: the others' counts with a restart at midday and without, and the stay's. */
  private final List<PlaceTally> restarted;

  private final List<PlaceTally> unbroken;
  private final List<PlaceTally> stays;

  GateObserver(Phones phones) {
    this.phones = phones;
    index =
        new PlaceIndex(
            phones.epochs,
            IntStream.range(0, PLACES)
                .mapToObj(site -> Squares.place(site + 1, site, Squares.HALF_SIDE))
                .toList());
    SplittableRandom random = new SplittableRandom(phones.seed);
    for (boolean[] steps : arrives) {
      for (int step = 0; step < steps.length; step++) {
        steps[step] = random.nextDouble() < ARRIVALS;
      }
    }
    restarted = record(true, this::seeOthers);
    unbroken = record(false, this::seeOthers);
    stays = record(false, this::seeStays);
  }

  void observe(Scores scores, int secrets) {
    int k = phones.parameters.k();
    IntStream.range(0, secrets)
        .parallel()
        .mapToObj(run -> new Proxies(phones, scores.holdback, phones.seed << Integer.SIZE | run))
        .forEach(
            proxies -> {
              int[][] shown = release(proxies, restarted, true, k);
              scoreOpenings(shown, scores);
              scores.addSure(PrivacyMeasure.GATE_RESTART, weigh(shown, restarted, k, scores));
              shown = release(proxies, unbroken, true, RAISED_K);
              scores.addSure(PrivacyMeasure.GATE_SET_K, weigh(shown, unbroken, RAISED_K, scores));
              shown = release(proxies, restarted, false, k);
              scores.addSure(PrivacyMeasure.GATE_FALSE, weigh(shown, restarted, k, scores));
            });
  }

  /** By place and step, the stored {@code visits}. */
  private int[][] release(Proxies proxies, List<PlaceTally> others, boolean made, int laterK) {
    int[][] shown = new int[PLACES][others.size()];
    for (int step = 0; step < others.size(); step++) {
      List<PlaceTally> tallies =
          made ? List.of(others.get(step), stays.get(step)) : List.of(others.get(step));
      for (PlaceBlock.Entry entry :
          proxies.release(k(step, laterK), epoch(step), index, tallies).entries()) {
        shown[entry.place() - 1][step] = entry.visits();
      }
    }
    return shown;
  }

  private void scoreOpenings(int[][] shown, Scores scores) {
    for (int site = 0; site < PLACES; site++) {
      int step = 0;
      while (step < HALF_DAY_STEPS && shown[site][step] == 0) {
        step++;
      }
      if (step < HALF_DAY_STEPS) {
        scores.add(PrivacyMeasure.GATE_ENTRY, arrives[site][step]);
        scores.add(PrivacyMeasure.GATE_ENTRY_CONTROL, arrives[(site + 1) % PLACES][step]);
      }
    }
  }

  /** Each place's log odds of the stay. */
  private List<Double> weigh(int[][] shown, List<PlaceTally> others, int laterK, Scores scores) {
    HoldbackSpec spec = PlaceHoldback.VISITS.spec(1).scaled(scores.holdback);
    return IntStream.range(0, PLACES)
        .mapToObj(
            site ->
                logChance(shown[site], site + 1, others, 1, laterK, spec)
                    - logChance(shown[site], site + 1, others, 0, laterK, spec))
        .toList();
  }

  /** With two visits for each phone, a blank is the threshold's and not the number's own. */
  private double logChance(
      int[] shown, int place, List<PlaceTally> others, int made, int laterK, HoldbackSpec spec) {
    int k = phones.parameters.k();
    NoiseFilter threshold = NoiseFilter.ofThreshold(spec, k);
    NoiseFilter visits = new NoiseFilter(spec, Spectrum.STAYING, k, 1);
    double sum = 0;
    for (int step = 0; step < shown.length; step++) {
      int stay = made * stays.get(step).visits(place);
      int visitors = others.get(step).visitorsToday(place) + stay;
      sum += threshold.seePassed(epoch(step), visitors + k - k(step, laterK), shown[step] > 0);
      if (shown[step] > 0) {
        sum += visits.see(epoch(step), others.get(step).visits(place) + stay, 0, shown[step]);
      }
    }
    return sum;
  }

  private int k(int step, int laterK) {
    return step < HALF_DAY_STEPS ? phones.parameters.k() : laterK;
  }

  private long epoch(int step) {
    return phones.epoch(FIRST_STEP + step);
  }

  private interface Shard {
    void scan(int step, int site, SortedVisits.Step scan);
  }

  private List<PlaceTally> record(boolean restarts, Shard shard) {
    List<PlaceTally> tallies = new ArrayList<>();
    SortedVisits state = SortedVisits.NONE;
    for (int step = 0; step < 2 * HALF_DAY_STEPS; step++) {
      SortedVisits before = restarts && step == HALF_DAY_STEPS ? SortedVisits.NONE : state;
      SortedVisits.Step scan = before.step(epoch(step), index, phones.parameters.carryMillis());
      for (int site = 0; site < PLACES; site++) {
        shard.scan(step, site, scan);
      }
      state = scan.finish();
      tallies.add(state.tally());
    }
    return tallies;
  }

  private void seeOthers(int step, int site, SortedVisits.Step scan) {
    for (int came = Math.max(0, step - VISITOR_STEPS + 1); came <= step; came++) {
      if (arrives[site][came]) {
        see(scan, site, came, (step - came) % 2 == 0);
      }
    }
  }

  private void seeStays(int step, int site, SortedVisits.Step scan) {
    int since = step - HALF_DAY_STEPS - 1;
    if (since >= 0 && since <= STAY_STEPS) {
      see(scan, site, 0, since < STAY_STEPS);
    }
  }

  private static void see(SortedVisits.Step scan, int site, int phone, boolean inside) {
    long name = (long) site << PHONE_BITS | phone;
    scan.see(name, Phones.units(Squares.longitude(site)), inside ? 0 : AWAY, false, true);
  }
}
