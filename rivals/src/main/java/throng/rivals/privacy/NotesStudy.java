package throng.rivals.privacy;

import com.google.common.primitives.Longs;
import java.time.LocalTime;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.city.City;
import throng.city.Scenario;
import throng.cloak.Holdback;
import throng.cloak.SmoothNoise;
import throng.cloak.Spectrum;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceHoldback;
import throng.model.PlaceNotes;
import throng.proxy.places.PlaceTally;
import throng.rivals.privacy.NestedPlaces.Visit;

/**
 * What the {@link PlaceNotes} add to all that the {@link PlaceObserver} learns. Most are usually
 * blank, so this observer also has enough phones of its own to keep every one from being so.
 */
public final class NotesStudy {
  private static final int PHONES = 100_000;
  private static final long SEED = 401;
  private static final int NESTS_A_VISIT = 4;
  private static final int SECRETS = 16;
  private static final int OWN_PHONES = 600;
  private static final double SURE = Math.log(20);

  /** The returns' bands come first, and then the refused, the spent, and the three of the edge. */
  private static final int BANDS = PlaceNotes.RETURN_AGES.length();

  private static final int NUMBERS = BANDS + 5;
  private static final int EDGE_VISITS = NUMBERS - 1;

  private final Phones phones;
  private final NestedPlaces places;

  private NotesStudy() {
    City city = City.CITIES.get(0);
    phones = new Phones(city, city.bounds(), Scenario.NIGHT, LocalTime.of(23, 0), SEED, PHONES);
    Neighbourhood sleepers =
        new Neighbourhood(phones, phones.keys(phones.all(), 0), new SplittableRandom(SEED));
    List<Visit> visits =
        Stream.of(Visit.values())
            .flatMap(visit -> Collections.nCopies(NESTS_A_VISIT, visit).stream())
            .toList();
    places = new NestedPlaces(phones, sleepers, visits);
  }

  public static void main(String[] arguments) {
    new NotesStudy().print();
  }

  private void print() {
    PlaceObserver observer = new PlaceObserver(phones, places);
    List<double[]> counts =
        IntStream.range(0, SECRETS).parallel().mapToObj(i -> observer.observe(1, i)).toList();
    List<double[]> notes = IntStream.range(0, SECRETS).parallel().mapToObj(this::observe).toList();
    System.out.println(
        "| Claim | Trials | Sure, from the counts | With the notes |\n|---|---|---|---|");
    for (Visit visit : Visit.values()) {
      int without = 0;
      int with = 0;
      for (int i = 0; i < SECRETS; i++) {
        for (int nest = places.visits.indexOf(visit);
            nest <= places.visits.lastIndexOf(visit);
            nest++) {
          without += counts.get(i)[nest] >= SURE ? 1 : 0;
          with += counts.get(i)[nest] + notes.get(i)[nest] >= SURE ? 1 : 0;
        }
      }
      System.out.printf("| %s | %d | %d | %d |%n", visit, SECRETS * NESTS_A_VISIT, without, with);
    }
  }

  /** The log odds of each nest's claim. */
  private double[] observe(int secret) {
    Holdback holdback = new Holdback(Longs.toByteArray(secret), 1);
    double[] logOdds = new double[places.visits.size()];
    Map<List<Integer>, NoiseFilter[]> filters = new HashMap<>();
    for (int step = 0; step < NestedPlaces.STEPS; step++) {
      long epoch = phones.epoch(step);
      long slot = phones.epochs.slot(epoch);
      long day = Math.floorDiv(slot, Epochs.SLOTS_PER_DAY);
      if (slot != phones.epochs.slot(epoch - 1)) {
        // Returns have fresh noise in each slot, and visits in each day.
        boolean midnight = slot % Epochs.SLOTS_PER_DAY == 0;
        filters
            .keySet()
            .removeIf(key -> key.get(1) < BANDS || (midnight && key.get(1) == EDGE_VISITS));
      }
      SmoothNoise ofVisits =
          holdback.noise(
              Holdback.Stream.PLACE_NOTES, PlaceHoldback.VISITS.spec(Place.MAX_DEPTH), epoch);
      SmoothNoise ofNotes =
          holdback.noise(
              Holdback.Stream.PLACE_NOTES, PlaceHoldback.NOTES.spec(Place.MAX_DEPTH), epoch);
      int slotsLast =
          Math.min(
              NestedPlaces.STEPS - 1,
              (int) ((slot + 1) * phones.epochs.perSlot() - 1 - epoch) + step);
      for (int place = 1; place <= logOdds.length * Place.MAX_DEPTH; place++) {
        for (int number = 0; number < NUMBERS; number++) {
          if (number < BANDS && count(places.claimed.get(slotsLast), place, number) == OWN_PHONES) {
            continue;
          }
          SmoothNoise noise = number == EDGE_VISITS ? ofVisits : ofNotes;
          int yes = count(places.claimed.get(step), place, number);
          int no = count(places.otherwise.get(step), place, number);
          long period = number < BANDS ? slot : number == EDGE_VISITS ? day : 0;
          int released = yes - noise.draw(period << Integer.SIZE | place, number);
          NoiseFilter[] both =
              filters.computeIfAbsent(
                  List.of(place, number),
                  unused -> new NoiseFilter[] {filter(noise), filter(noise)});
          logOdds[(place - 1) / Place.MAX_DEPTH] +=
              both[0].see(epoch, yes, 0, released) - both[1].see(epoch, no, 0, released);
        }
      }
    }
    return logOdds;
  }

  private NoiseFilter filter(SmoothNoise noise) {
    return new NoiseFilter(noise.spec(), Spectrum.STAYING, phones.parameters.k(), 1);
  }

  private static int count(PlaceTally tally, int place, int number) {
    if (number < BANDS) {
      return OWN_PHONES + tally.returns(place, number);
    }
    return OWN_PHONES
        + switch (number - BANDS) {
          case 0 -> tally.refused(place);
          case 1 -> tally.spent(place);
          case 2 -> tally.atEdge(place);
          // Storage gets less than this: only whether it passes a threshold with more noise.
          case 3 -> tally.edgeVisitors(place);
          default -> tally.edgeVisits(place);
        };
  }
}
