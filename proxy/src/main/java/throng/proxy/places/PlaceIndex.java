package throng.proxy.places;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.locationtech.jts.geom.Envelope;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Wgs84;

/**
 * A catalog's places, by position and by partition. It never changes, and threads may share it. One
 * bit tells that a position is near no place, which settles nearly every phone.
 */
public final class PlaceIndex {
  /** Phones are watched at least this far outside a place: GPS error seldom takes them further. */
  private static final double WATCHED_METRES = 80;

  /** Two deviations of a usual fix. */
  private static final double EDGE_METRES = 12;

  private final Epochs epochs;
  private final long carryMillis;
  private final List<Place> all;
  private final PlaceLocator locator;
  private final PlaceLocator cores;
  private final SquareSet watched;

  private final long[] minStayMillis;
  private final long[] fromSlots;
  private final NavigableSet<Long> changingSlots = new TreeSet<>();
  private final ImmutableListMultimap<Integer, Place> byPartition;
  private final ImmutableListMultimap<Integer, Depth> depths;

  private record Depth(int places, Range<Long> slots) {}

  /** Under the default minimum area and carry. */
  public PlaceIndex(Epochs epochs, List<Place> places) {
    this(epochs, Parameters.DEFAULT_MIN_CELL, Parameters.DEFAULT_CARRY_MILLIS, places);
  }

  /**
   * Takes a moment for thousands of places, so keep it for as long as they are the same.
   *
   * @param minCell the side of the minimum area, which a place's edge must cover too
   */
  public PlaceIndex(Epochs epochs, int minCell, long carryMillis, List<Place> places) {
    this.epochs = epochs;
    this.carryMillis = carryMillis;
    all = places;
    PlaceShapes shapes = new PlaceShapes(places);
    locator = new PlaceLocator(shapes.all().iterator());
    cores =
        new PlaceLocator(
            shapes.all().stream()
                .map(shape -> shape.core(EDGE_METRES, (double) minCell * minCell))
                .filter(Optional::isPresent)
                .map(Optional::get)
                .iterator());
    watched = new SquareSet(shapes.all().stream().map(PlaceIndex::surroundings).toList());

    minStayMillis = new long[places.stream().mapToInt(Place::id).max().orElse(0) + 1];
    places.forEach(place -> minStayMillis[place.id()] = place.minStayMillis());
    fromSlots = new long[minStayMillis.length];
    places.forEach(place -> fromSlots[place.id()] = place.fromSlot());
    places.forEach(place -> Collections.addAll(changingSlots, place.fromSlot(), place.untilSlot()));
    byPartition =
        Multimaps.index(
            places.stream().sorted(Comparator.comparingInt(Place::id)).iterator(),
            place -> PlaceBlock.partitionOf(place.id()));
    ImmutableListMultimap.Builder<Integer, Depth> found = ImmutableListMultimap.builder();
    shapes.forEachOverlap(
        overlap -> {
          Range<Long> slots = Range.closedOpen(overlap.fromSlot(), overlap.untilSlot());
          Depth depth = new Depth(overlap.places().size(), slots);
          overlap.places().forEach(place -> found.put(place.id(), depth));
        });
    depths = found.build();
  }

  private PlaceIndex(PlaceIndex same, long carryMillis) {
    this.carryMillis = carryMillis;
    epochs = same.epochs;
    locator = same.locator;
    cores = same.cores;
    watched = same.watched;
    minStayMillis = same.minStayMillis;
    fromSlots = same.fromSlots;
    changingSlots.addAll(same.changingSlots);
    all = same.all;
    byPartition = same.byPartition;
    depths = same.depths;
  }

  /** The same places under another carry. */
  public PlaceIndex withCarry(long other) {
    return new PlaceIndex(this, other);
  }

  public List<Place> all() {
    return all;
  }

  /** The partitions that have a place in force, in rising order. Each needs a block. */
  public List<Integer> partitions(long epoch) {
    long slot = epochs.slot(epoch);
    return byPartition.keySet().stream()
        .filter(each -> byPartition.get(each).stream().anyMatch(place -> place.countedIn(slot)))
        .toList();
  }

  /** Whether any place begins or ends after one slot, and by another. */
  public boolean changes(long after, long through) {
    return !changingSlots.subSet(after, false, through, true).isEmpty();
  }

  Epochs epochs() {
    return epochs;
  }

  /** By rising id. */
  List<Place> inForce(int partition, long slot) {
    return byPartition.get(partition).stream().filter(place -> place.countedIn(slot)).toList();
  }

  /** The most places that share a point of this one during a slot, itself included. */
  int depth(int place, long slot) {
    int most = 1;
    for (Depth depth : depths.get(place)) {
      most = depth.slots.contains(slot) ? Math.max(most, depth.places) : most;
    }
    return Math.min(most, Place.MAX_DEPTH);
  }

  long minStayMillis(int place) {
    return minStayMillis[place];
  }

  long settlingEpochs(int place) {
    return Place.settlingEpochs(epochs, minStayMillis[place], carryMillis);
  }

  long firstEpoch(int place) {
    return fromSlots[place] * epochs.perSlot();
  }

  /**
   * Whether a position is past a place's rim, and so too far in for the usual GPS error to explain.
   */
  boolean isWellInside(int place, int longitudeE7, int latitudeE7, long slot) {
    long ids = cores.at(longitudeE7, latitudeE7, slot);
    while (ids != 0 && (ids & Place.MAX_ID) != place) {
      ids >>>= PlaceLocator.ID_BITS;
    }
    return ids != 0;
  }

  /** True for every position in or near a place. */
  boolean watches(int longitudeE7, int latitudeE7) {
    return watched.holds(longitudeE7, latitudeE7);
  }

  /** See {@link SquareSet#find}. */
  void findWatched(long[] positions, int count, long[] into) {
    watched.find(positions, count, into);
  }

  /** See {@link PlaceLocator#locate}. */
  void locate(long[] positions, int count, long slot, long[] into, long[] spare) {
    locator.locate(positions, count, slot, into, spare);
  }

  /** The same for the ground that {@link #isWellInside} them. */
  void locateCores(long[] positions, int count, long slot, long[] into, long[] spare) {
    cores.locate(positions, count, slot, into, spare);
  }

  /** See {@link PlaceLocator#at}. */
  long at(int longitudeE7, int latitudeE7, long slot) {
    return locator.at(longitudeE7, latitudeE7, slot);
  }

  private static Envelope surroundings(PlaceShapes.Shape shape) {
    Envelope box = new Envelope(shape.outline().getEnvelopeInternal());
    double latitude = (box.getMinY() + box.getMaxY()) / 2;
    box.expandBy(
        WATCHED_METRES / Wgs84.metresPerDegreeOfLongitude(latitude),
        WATCHED_METRES / Wgs84.metresPerDegreeOfLatitude(latitude));
    return box;
  }
}
