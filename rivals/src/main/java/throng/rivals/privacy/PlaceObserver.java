package throng.rivals.privacy;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.ArrayRealVector;
import org.apache.commons.math3.linear.RealVector;
import throng.cloak.Spectrum;
import throng.model.Epochs;
import throng.model.HoldbackSpec;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;
import throng.model.VisitorLadder;
import throng.proxy.places.PlaceTally;

/**
 * Tests a claim about a visitor of nested places, from all three numbers of all three. It knows
 * every other visit and each of the visitor's reports, so it has the exact counts under the claim
 * and otherwise. Their noise is normal, and it takes the likelihood ratio, which nothing beats.
 */
final class PlaceObserver {
  /** The variance of rounding to a whole number. */
  private static final double ROUNDING = 1 / 12.0;

  /** One count's filters, under the claim and otherwise. */
  private record Filters(NoiseFilter ifTrue, NoiseFilter ifFalse) {
    double see(long epoch, int claimed, int otherwise, int released) {
      return ifTrue.see(epoch, claimed, 0, released) - ifFalse.see(epoch, otherwise, 0, released);
    }
  }

  /** What the claim adds to each window of a place's ladders, and the weights that best show it. */
  private record Change(RealVector counts, RealVector weights) {}

  private final Phones phones;
  private final NestedPlaces places;
  private final List<Change> changes;

  PlaceObserver(Phones phones, NestedPlaces places) {
    this.phones = phones;
    this.places = places;
    long firstSlot = phones.epochs.slot(phones.epoch(0));
    LadderModel model =
        new LadderModel(firstSlot + 1, phones.epochs.slot(phones.epoch(NestedPlaces.STEPS)));
    Map<RealVector, RealVector> solved = new ConcurrentHashMap<>();
    changes =
        IntStream.rangeClosed(1, places.visits.size() * Place.MAX_DEPTH)
            .parallel()
            .mapToObj(
                place -> ladders(places.claimed, place).subtract(ladders(places.otherwise, place)))
            .map(counts -> new Change(counts, solved.computeIfAbsent(counts, model::matchedFilter)))
            .toList();
  }

  /** The log odds of each nest's claim, which is true. */
  double[] observe(double holdback, long secret) {
    Proxies proxies = new Proxies(phones, holdback, secret);
    double[] logOdds = new double[places.visits.size()];
    Filters[] present = filters(PlaceHoldback.PRESENT, holdback);
    Filters[] visits = filters(PlaceHoldback.VISITS, holdback);
    List<DoubleArrayList> ladders = changes.stream().map(unused -> new DoubleArrayList()).toList();
    for (int step = 0; step < NestedPlaces.STEPS; step++) {
      long epoch = phones.epoch(step);
      if (epoch % ((long) Epochs.SLOTS_PER_DAY * phones.epochs.perSlot()) == 0) {
        visits = filters(PlaceHoldback.VISITS, holdback);
      }
      PlaceTally others = places.residents.get(step);
      PlaceTally yes = places.claimed.get(step);
      PlaceTally no = places.otherwise.get(step);
      for (PlaceBlock.Entry entry :
          proxies.release(epoch, places.index, List.of(others, yes)).entries()) {
        int id = entry.place();
        int here = others.present(id);
        int came = others.visits(id);
        logOdds[(id - 1) / Place.MAX_DEPTH] +=
            present[id - 1].see(
                    epoch, here + yes.present(id), here + no.present(id), entry.present())
                + visits[id - 1].see(
                    epoch, came + yes.visits(id), came + no.visits(id), entry.visits());
        entry.visitors().forEach(ladders.get(id - 1)::add);
      }
    }
    for (int i = 0; i < changes.size(); i++) {
      logOdds[i / Place.MAX_DEPTH] += weighLadders(i + 1, ladders.get(i).toDoubleArray(), holdback);
    }
    return logOdds;
  }

  private double weighLadders(int place, double[] released, double holdback) {
    HoldbackSpec spec = PlaceHoldback.VISITORS.spec(Place.MAX_DEPTH).scaled(holdback);
    Change change = changes.get(place - 1);
    RealVector midway =
        ladders(places.residents, place)
            .add(ladders(places.otherwise, place))
            .add(change.counts.mapDivide(2));
    RealVector excess = new ArrayRealVector(released).mapAdd(spec.mean()).subtract(midway);
    return excess.dotProduct(change.weights) / (spec.sd() * spec.sd() + ROUNDING);
  }

  private Filters[] filters(PlaceHoldback kind, double holdback) {
    HoldbackSpec spec = kind.spec(Place.MAX_DEPTH).scaled(holdback);
    int k = phones.parameters.k();
    Filters[] filters = new Filters[changes.size()];
    Arrays.setAll(
        filters,
        unused ->
            new Filters(
                new NoiseFilter(spec, Spectrum.STAYING, k, 1),
                new NoiseFilter(spec, Spectrum.STAYING, k, 1)));
    return filters;
  }

  /** A place's exact counts in every window, in the order of {@link LadderModel}. */
  private RealVector ladders(List<PlaceTally> tallies, int place) {
    DoubleArrayList counts = new DoubleArrayList();
    int perSlot = phones.epochs.perSlot();
    for (int step = perSlot - 1; step < NestedPlaces.STEPS; step += perSlot) {
      int starts = VisitorLadder.starts(phones.epochs.slot(phones.epoch(step + 1))).length;
      Arrays.stream(tallies.get(step).visitors(place, starts)).forEach(counts::add);
    }
    return new ArrayRealVector(counts.toDoubleArray(), false);
  }
}
