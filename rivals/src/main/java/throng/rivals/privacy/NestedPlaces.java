package throng.rivals.privacy;

import static throng.rivals.privacy.Squares.HALF_SIDE;
import static throng.rivals.privacy.Squares.longitude;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import throng.city.Fix;
import throng.city.RoughPhones;
import throng.model.Place;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.PlaceTally;
import throng.rivals.tables.SortedVisits;

/**
 * Nests of three places, one inside another, and their exact counts for two days by the shipped
 * code. Each nest has so many people that nothing is ever blank, and one visitor who is in
 * question.
 */
final class NestedPlaces {
  /** A ladder shows a stay for 25 hours after it. */
  static final int STEPS = 15_000;

  private static final int FIRST_START = 1500;
  private static final int STARTS = 1500;
  private static final int RESIDENTS = 400;
  private static final int DOZE_CYCLE = 60;

  /**
   * A visitor comes from {@link Squares#HALF_SIDE} to the east, which takes so many steps on foot.
   */
  private static final int ON_FOOT = 8;

  /** What is claimed of a visitor, which comes {@code times} for {@code steps}, as long apart. */
  enum Visit {
    MINUTES(30, 1, ON_FOOT),
    HOUR(360, 1, ON_FOOT),
    NIGHT(2880, 1, ON_FOOT),
    PACING(24, 60, ON_FOOT),
    /** Away for long enough that its entries are not rationed. */
    TAXI(60, 24, 1),
    /** Against two different visitors. All others are against none. */
    RETURN(30, 2, ON_FOOT),
    /** It has no position for the last quarter of every ten minutes, which ends its stay. */
    DOZING(2880, 1, ON_FOOT);

    final int steps;
    private final int times;

    /** The steps that the way in takes, and the way out. */
    private final int way;

    Visit(int steps, int times, int way) {
      this.way = way;
      this.steps = steps;
      this.times = times;
    }
  }

  /** Its reports are those of a resting phone, moved to a random spot in the innermost place. */
  private record Visitor(int phone, int start, double east, double north) {}

  final PlaceIndex index;
  final List<Visit> visits;

  /** By step: those who are always there, the visitors, and what there would be in their place. */
  final List<PlaceTally> residents = new ArrayList<>();

  final List<PlaceTally> claimed = new ArrayList<>();
  final List<PlaceTally> otherwise = new ArrayList<>();

  private final Phones phones;
  private final List<Visitor> visitors = new ArrayList<>();
  private final Fix fix = new Fix();

  /** Makes a nest for each visit. Those of nest {@code n} have the ids from {@code 3n + 1}. */
  NestedPlaces(Phones phones, Neighbourhood sleepers, List<Visit> visits) {
    this.phones = phones;
    this.visits = visits;
    index =
        new PlaceIndex(
            phones.epochs,
            IntStream.range(0, visits.size() * Place.MAX_DEPTH)
                .mapToObj(NestedPlaces::place)
                .toList());
    SplittableRandom random = new SplittableRandom(phones.seed);
    for (int nest = 0; nest < visits.size(); nest++) {
      int phone = sleepers.sleeper(Visit.NIGHT.steps, random);
      phones.realKey(phone, phones.epochs.startMillis(phones.epoch(0)), fix);
      visitors.add(
          new Visitor(
              phone,
              FIRST_START + random.nextInt(STARTS),
              longitude(nest) + random.nextDouble(HALF_SIDE / 2, HALF_SIDE) - fix.longitude(),
              random.nextDouble(-HALF_SIDE, HALF_SIDE) - fix.latitude()));
    }
    record(residents, this::seeResidents);
    record(claimed, (step, scan) -> seeVisitors(step, scan, true));
    record(otherwise, (step, scan) -> seeVisitors(step, scan, false));
  }

  private interface Shard {
    void scan(int step, SortedVisits.Step scan);
  }

  private void record(List<PlaceTally> tallies, Shard shard) {
    SortedVisits state = SortedVisits.NONE;
    for (int step = 0; step < STEPS; step++) {
      SortedVisits.Step scan =
          state.step(phones.epoch(step), index, phones.parameters.carryMillis());
      shard.scan(step, scan);
      state = scan.finish();
      tallies.add(state.tally());
    }
  }

  private void seeResidents(int step, SortedVisits.Step scan) {
    for (int phone = 0; phone < RESIDENTS * visits.size(); phone++) {
      scan.see(phone, Phones.units(longitude(phone / RESIDENTS)), 0, false, true);
    }
  }

  private void seeVisitors(int step, SortedVisits.Step scan, boolean asClaimed) {
    for (int nest = 0; nest < visits.size(); nest++) {
      Visit visit = visits.get(nest);
      Visitor visitor = visitors.get(nest);
      int since = step - visitor.start;
      int spell = Math.floorDiv(since, visit.steps);
      boolean begun = spell >= 0 && spell < 2 * visit.times;
      if (!begun || !(asClaimed || visit == Visit.RETURN)) {
        continue;
      }
      long name = 2L * nest + (!asClaimed && spell >= 2 ? 1 : 0);
      RoughPhones.Standing standing =
          phones.standing(visitor.phone, since % Visit.NIGHT.steps, fix);
      boolean asleep = visit == Visit.DOZING && since % DOZE_CYCLE >= DOZE_CYCLE * 3 / 4;
      if (standing.positioned() && !asleep) {
        double gone = Math.min(1, (double) (since % visit.steps) / visit.way);
        double out = spell % 2 == 0 ? 1 - gone : gone;
        scan.see(
            name,
            Phones.units(fix.longitude() + visitor.east + out * HALF_SIDE),
            Phones.units(fix.latitude() + visitor.north),
            since % visit.steps <= visit.way,
            standing == RoughPhones.Standing.FRESH);
      }
    }
  }

  private static Place place(int number) {
    double half = HALF_SIDE * (1 + 0.1 * (number % Place.MAX_DEPTH));
    return Squares.place(number + 1, number / Place.MAX_DEPTH, half);
  }
}
