package throng.rivals.accuracy;

import static throng.rivals.accuracy.Population.EPOCHS;

import com.google.common.collect.Streams;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Location;
import throng.city.Fix;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Place;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.PlaceShapes;
import throng.proxy.places.PlaceTally;
import throng.rivals.tables.SortedVisits;

/**
 * Two match days of rough phones at the {@link StudyPlaces}: what the proxies' own classes count in
 * each epoch, and who really was there.
 *
 * @param everyone the tallies with no {@code min_stay}
 * @param stayers those with {@link #MIN_STAY}
 * @param truth in the order of the places
 */
record PlaceRecording(List<PlaceTally> everyone, List<PlaceTally> stayers, List<TrueStays> truth) {
  static final int HOUR = 60 * Population.EPOCHS_A_MINUTE;

  /** From 13:00 on the day before the study's to 21:00. */
  static final long FIRST = Population.epoch("13:00") - 24L * HOUR;

  static final int LENGTH = 32 * HOUR;

  /** In epochs. */
  static final int MIN_STAY = Population.EPOCHS_A_MINUTE;

  private static final int PHONES_A_SHARD = 16_384;

  /** A phone is not reported if neither GPS error nor being carried could take it into a place. */
  private static final double ERROR_METRES = 80;

  private static final double CARRIED_SECONDS = 25;

  /** No simulated phone goes anywhere and is back at rest within so many epochs. */
  private static final int SHORTEST_OUTING = HOUR / 2;

  /** A phone is skipped for as long as it can't come this near to a place. */
  private static final double NEAR_METRES = 150;

  private static final double TOP_METRES_AN_EPOCH = 360;

  // A sighting is three ints: its phone above these flags, its longitude and its latitude.
  private static final int MOVING = 1;
  private static final int FRESH = 2;
  private static final int FLAG_BITS = 2;

  static PlaceRecording of(Population population, List<Place> places) {
    return IntStream.rangeClosed(0, (population.phones() - 1) / PHONES_A_SHARD)
        .parallel()
        .mapToObj(shard -> new Shard(population, places).record(shard * PHONES_A_SHARD))
        .reduce(PlaceRecording::plus)
        .orElseThrow();
  }

  private PlaceRecording plus(PlaceRecording other) {
    Streams.forEachPair(truth.stream(), other.truth.stream(), TrueStays::addAll);
    return new PlaceRecording(sum(everyone, other.everyone), sum(stayers, other.stayers), truth);
  }

  private static List<PlaceTally> sum(List<PlaceTally> one, List<PlaceTally> other) {
    return Streams.zip(one.stream(), other.stream(), (a, b) -> PlaceTally.sum(List.of(a, b)))
        .toList();
  }

  private static final class Shard {
    private final List<Place> places;
    private final List<PlaceShapes.Shape> shapes;
    private final List<Envelope> boxes;
    private final RoughPhones phones;
    private final Parameters parameters;
    private final Motions motions;
    private final double metresEast;
    private final double metresNorth;
    private final List<TrueStays> truth;
    private final List<IntArrayList> sightings =
        Stream.generate(IntArrayList::new).limit(LENGTH).toList();
    private final Fix fix = new Fix();

    Shard(Population population, List<Place> places) {
      this.places = places;
      shapes = new PlaceShapes(places).all();
      boxes = shapes.stream().map(shape -> shape.outline().getEnvelopeInternal()).toList();
      phones = new RoughPhones(population.living(Scenario.STADIUM), EPOCHS);
      parameters = Parameters.defaults(population.city().bounds(), ClockSource.WALL);
      motions = parameters.motions();
      metresEast = StudyPlaces.metresEast(population.city().station());
      metresNorth = StudyPlaces.metresNorth(population.city().station());
      truth = Stream.generate(TrueStays::new).limit(places.size()).toList();
    }

    PlaceRecording record(int first) {
      int end = Math.min(first + PHONES_A_SHARD, phones.simulation().phones());
      for (int phone = first; phone < end; phone++) {
        follow(phone);
      }
      return new PlaceRecording(count(0), count(MIN_STAY * EPOCHS.lengthMillis()), truth);
    }

    private void follow(int phone) {
      double lastSpeed = -1;
      for (int i = 0; i < LENGTH; ) {
        long time = EPOCHS.referenceMillis(FIRST + i);
        phones.simulation().locate(phone, time, fix);
        double metres = metresToPlaces();
        int skip = (int) Math.max(0, (metres - NEAR_METRES) / TOP_METRES_AN_EPOCH);
        if (metres < ERROR_METRES + CARRIED_SECONDS * fix.speed()) {
          if (phones.isOn(phone, time)) {
            addTruth(phone, i);
          }
          if (phones
              .standing(phone, FIRST + i, parameters.graceMillis(), parameters.carryMillis(), fix)
              .positioned()) {
            // Each report has its own error of speed, which tells a new one from the last.
            addSighting(sightings.get(i), phone, fix.speed() != lastSpeed);
            lastSpeed = fix.speed();
          }
        } else if (fix.speed() == 0) {
          skip += epochsAtRest(phone, i);
        }
        i += 1 + skip;
      }
    }

    /** At least how long the phone stays where the fix has it. */
    private int epochsAtRest(int phone, int epoch) {
      double longitude = fix.longitude();
      double latitude = fix.latitude();
      for (int ahead = SHORTEST_OUTING; ahead > 1; ahead /= 4) {
        phones.simulation().locate(phone, EPOCHS.referenceMillis(FIRST + epoch + ahead), fix);
        if (fix.longitude() == longitude && fix.latitude() == latitude) {
          return ahead - 1;
        }
      }
      return 0;
    }

    private double metresToPlaces() {
      double least = Double.MAX_VALUE;
      for (Envelope box : boxes) {
        double east = Math.max(box.getMinX() - fix.longitude(), fix.longitude() - box.getMaxX());
        double north = Math.max(box.getMinY() - fix.latitude(), fix.latitude() - box.getMaxY());
        least = Math.min(least, Math.max(east * metresEast, north * metresNorth));
      }
      return least;
    }

    private void addTruth(int phone, int epoch) {
      Coordinate at = new Coordinate(fix.longitude(), fix.latitude());
      for (int i = 0; i < boxes.size(); i++) {
        if (boxes.get(i).contains(at) && shapes.get(i).locator().locate(at) == Location.INTERIOR) {
          truth.get(i).add(phone, epoch);
        }
      }
    }

    private void addSighting(IntArrayList epoch, int phone, boolean fresh) {
      boolean moving = motions.classify((int) Math.round(100 * fix.speed()), 0) != Motions.STILL;
      epoch.add(phone << FLAG_BITS | (moving ? MOVING : 0) | (fresh ? FRESH : 0));
      epoch.add((int) Math.floor(fix.longitude() * Grid.UNITS_PER_DEGREE));
      epoch.add((int) Math.floor(fix.latitude() * Grid.UNITS_PER_DEGREE));
    }

    private List<PlaceTally> count(long minStayMillis) {
      List<Place> counted = new ArrayList<>();
      for (Place p : places) {
        counted.add(
            new Place(p.id(), p.name(), p.shape(), p.fromSlot(), p.untilSlot(), minStayMillis));
      }
      PlaceIndex index = new PlaceIndex(EPOCHS, counted);
      List<PlaceTally> tallies = new ArrayList<>();
      SortedVisits visits = SortedVisits.NONE;
      for (int i = 0; i < LENGTH; i++) {
        SortedVisits.Step step = visits.step(FIRST + i, index, parameters.carryMillis());
        int[] seen = sightings.get(i).elements();
        for (int at = 0; at < sightings.get(i).size(); at += 3) {
          int first = seen[at];
          step.see(
              first >> FLAG_BITS,
              seen[at + 1],
              seen[at + 2],
              (first & MOVING) != 0,
              (first & FRESH) != 0);
        }
        visits = step.finish();
        tallies.add(visits.tally());
      }
      return tallies;
    }
  }
}
