package throng.rivals.privacy;

import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.city.City;
import throng.city.Scenario;
import throng.rivals.privacy.NestedPlaces.Visit;
import throng.rivals.privacy.StayObserver.Stay;

/** Runs the observers of stays under many secrets, and scores them alone and together. */
final class StayTrials {
  private static final LocalTime BEDTIME = LocalTime.of(22, 0);
  private static final List<Visit> LENGTHS = List.of(Visit.MINUTES, Visit.HOUR, Visit.NIGHT);

  private final Phones phones;
  private final List<Neighbourhood> neighbourhoods = new ArrayList<>();
  private final NestedPlaces places;
  private final PlaceObserver placeObserver;

  /** The tiles are those of so many random phones. */
  StayTrials(City city, long seed, int cityPhones, int tiles, int nestsAVisit) {
    phones = new Phones(city, city.bounds(), Scenario.NIGHT, BEDTIME, seed, cityPhones);
    long[] homes = phones.keys(phones.all(), 0);
    SplittableRandom random = new SplittableRandom(seed);
    for (int i = 0; i < tiles; i++) {
      neighbourhoods.add(new Neighbourhood(phones, homes, random));
    }
    List<Visit> visits =
        Stream.of(Visit.values())
            .flatMap(visit -> Collections.nCopies(nestsAVisit, visit).stream())
            .toList();
    places = new NestedPlaces(phones, neighbourhoods.get(0), visits);
    placeObserver = new PlaceObserver(phones, places);
  }

  /**
   * Single stays, with so many runs of the cells' observer, and a quarter as many of the places'.
   */
  void scoreStays(int runs, Scores scores) {
    List<Stay> stays = new ArrayList<>();
    LENGTHS.forEach(length -> stays.add(new Stay(length.steps, 1, true)));
    LENGTHS.forEach(length -> stays.add(new Stay(length.steps, 1, false)));
    List<List<Double>> cells = observeCells(runs, stays, false, scores);
    List<double[]> nests =
        IntStream.rangeClosed(0, (runs - 1) / 4)
            .parallel()
            .mapToObj(run -> placeObserver.observe(scores.holdback, secret(run)))
            .toList();
    List<PrivacyMeasure> alone =
        List.of(PrivacyMeasure.STAY_MINUTES, PrivacyMeasure.STAY_HOUR, PrivacyMeasure.STAY_NIGHT);
    List<PrivacyMeasure> nested =
        List.of(
            PrivacyMeasure.NESTED_MINUTES, PrivacyMeasure.NESTED_HOUR, PrivacyMeasure.NESTED_NIGHT);
    for (int i = 0; i < LENGTHS.size(); i++) {
      scores.addSure(alone.get(i), cells.get(i));
      scores.addSure(PrivacyMeasure.STAY_FALSE, cells.get(LENGTHS.size() + i));
      scores.addSure(nested.get(i), cells.get(i), of(LENGTHS.get(i), nests));
    }
    scores.addSure(PrivacyMeasure.VISITOR, of(Visit.MINUTES, nests));
    scores.addSure(PrivacyMeasure.RETURN, of(Visit.RETURN, nests));
    scores.addSure(PrivacyMeasure.PACING, of(Visit.PACING, nests));
    scores.addSure(PrivacyMeasure.DOZING, of(Visit.DOZING, nests));
    scores.addSure(PrivacyMeasure.TAXI, of(Visit.TAXI, nests));

    // That the phone was not at the other address is evidence too. It is from another run's tile.
    List<Double> there = cells.get(LENGTHS.indexOf(Visit.NIGHT));
    List<Double> notHome = cells.get(stays.size() - 1).stream().map(odds -> -odds).toList();
    scores.addSure(PrivacyMeasure.TWO_ADDRESSES, there, notHome);
    List<Double> both =
        IntStream.range(0, there.size())
            .mapToObj(i -> there.get(i) + notHome.get((i + StayObserver.GUESTS) % there.size()))
            .toList();
    scores.addSure(PrivacyMeasure.NESTED_OR_HOME, both, of(Visit.NIGHT, nests));
  }

  void scoreOwnPhones(int runs, Scores scores) {
    List<Stay> night = List.of(new Stay(Visit.NIGHT.steps, 1, true));
    scores.addSure(PrivacyMeasure.OWN_PHONES, observeCells(runs, night, true, scores).get(0));
  }

  void scoreHabit(PrivacyMeasure measure, int days, int runs, Scores scores) {
    List<Stay> habit = List.of(new Stay(Visit.NIGHT.steps, days, true));
    scores.addSure(measure, observeCells(runs, habit, false, scores).get(0));
  }

  /** For each kind of stay, the log odds from all runs. */
  private List<List<Double>> observeCells(int runs, List<Stay> stays, boolean own, Scores scores) {
    List<List<List<Double>>> byRun =
        IntStream.range(0, runs)
            .parallel()
            .mapToObj(
                run ->
                    new StayObserver(
                        phones, neighbourhoods.get(run % neighbourhoods.size()), secret(run)))
            .map(observer -> observer.observe(scores.holdback, stays, own))
            .toList();
    return IntStream.range(0, stays.size())
        .mapToObj(kind -> byRun.stream().flatMap(run -> run.get(kind).stream()).toList())
        .toList();
  }

  private List<Double> of(Visit visit, List<double[]> runs) {
    return runs.stream()
        .flatMap(
            run ->
                IntStream.range(0, run.length)
                    .filter(nest -> places.visits.get(nest) == visit)
                    .mapToObj(nest -> run[nest]))
        .toList();
  }

  private long secret(int run) {
    return phones.seed << Integer.SIZE | run;
  }
}
