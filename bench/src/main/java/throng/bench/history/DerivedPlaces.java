package throng.bench.history;

import static throng.bench.history.DerivedCells.CLIPS_PER_DAY;
import static throng.bench.history.DerivedCells.CLIP_MILLIS;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import throng.bench.phones.SimulationSpec;
import throng.city.Fix;
import throng.city.Simulation;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;
import throng.model.PlaceNotes;
import throng.model.VisitorLadder;

/**
 * The named places' numbers in any past epoch. The phones present are counted in a sample of the
 * simulation, every half-hour of one day, and scaled by each day's {@link DailyVariation}. Visits
 * and visitors follow from a fixed stay, and noise of the holdback's size stands in for it.
 */
final class DerivedPlaces {
  private static final int MAX_SAMPLE = 200_000;
  private static final long DAY_MILLIS = CLIPS_PER_DAY * CLIP_MILLIS;
  private static final double STAY_MILLIS = 40 * 60_000;

  /** The share of visits that are a phone's first in a window. */
  private static final double FIRST_VISITS = 0.8;

  private record Outline(int index, Geometry shape) {}

  private final Epochs epochs;
  private final int k;
  private final DailyVariation variation;
  private final List<Place> places;

  /** By half-hour, midnight at both ends, and by a place's index. */
  private final double[][] present;

  private final double[][] visitsSinceMidnight;

  DerivedPlaces(SimulationSpec story, Parameters parameters, List<Place> byRisingId) {
    epochs = parameters.epochs();
    k = parameters.k();
    variation = new DailyVariation(~story.seed());
    places = byRisingId;
    STRtree outlines = outlines(places);
    Simulation city = story.simulation();
    present =
        IntStream.rangeClosed(0, CLIPS_PER_DAY)
            .parallel()
            .mapToObj(clip -> count(city, outlines, DerivedCells.clipMillis(story, clip)))
            .toArray(double[][]::new);
    visitsSinceMidnight = new double[CLIPS_PER_DAY + 1][places.size()];
    for (int clip = 1; clip <= CLIPS_PER_DAY; clip++) {
      for (int i = 0; i < places.size(); i++) {
        visitsSinceMidnight[clip][i] =
            visitsSinceMidnight[clip - 1][i]
                + present[clip][i] * CLIP_MILLIS / STAY_MILLIS
                + Math.max(0, present[clip][i] - present[clip - 1][i]);
      }
    }
  }

  private static STRtree outlines(List<Place> places) {
    STRtree tree = new STRtree();
    try {
      for (int i = 0; i < places.size(); i++) {
        Geometry shape = new WKTReader().read(places.get(i).shape());
        tree.insert(shape.getEnvelopeInternal(), new Outline(i, shape));
      }
    } catch (ParseException e) {
      throw new IllegalArgumentException("a place's shape is not well-known text", e);
    }
    tree.build();
    return tree;
  }

  private double[] count(Simulation city, STRtree outlines, long timeMillis) {
    double[] counts = new double[places.size()];
    int sample = Math.min(city.phones(), MAX_SAMPLE);
    Fix fix = new Fix();
    for (int phone = 0; phone < sample; phone++) {
      city.locate(phone, timeMillis, fix);
      Coordinate point = new Coordinate(fix.longitude(), fix.latitude());
      outlines.query(
          new Envelope(point),
          item -> {
            Outline near = (Outline) item;
            if (SimplePointInAreaLocator.isContained(point, near.shape)) {
              counts[near.index] += (double) city.phones() / sample;
            }
          });
    }
    return counts;
  }

  /** An epoch's block for each partition of places. */
  List<PlaceBlock> at(long epoch, long since) {
    long end = epochs.slot(epoch + 1);
    long[] starts = end == epochs.slot(epoch) ? new long[0] : VisitorLadder.starts(end);
    Map<Integer, List<PlaceBlock.Entry>> entries = new TreeMap<>();
    for (int i = 0; i < places.size(); i++) {
      entries
          .computeIfAbsent(PlaceBlock.partitionOf(places.get(i).id()), any -> new ArrayList<>())
          .add(entry(i, epoch, starts));
    }
    return entries.entrySet().stream()
        .map(each -> new PlaceBlock(epoch, each.getKey(), since, each.getValue()))
        .toList();
  }

  private PlaceBlock.Entry entry(int index, long epoch, long[] starts) {
    long now = epochs.referenceMillis(epoch);
    double noise = noise(index, epoch);
    int here = release(read(present, index, now), PlaceHoldback.PRESENT, noise);
    int came = release(read(visitsSinceMidnight, index, now), PlaceHoldback.VISITS, noise);
    int[] visitors = new int[starts.length];
    Arrays.setAll(
        visitors,
        rung -> {
          long from = starts[rung] * Epochs.SLOT_MILLIS;
          double all = read(present, index, from) + FIRST_VISITS * visits(index, from, now);
          return release(Math.max(all, read(present, index, now)), PlaceHoldback.VISITORS, noise);
        });
    PlaceNotes notes =
        new PlaceNotes(
            true,
            release(Math.max(here, came), PlaceHoldback.NOTES, -noise),
            0,
            PlaceNotes.USUAL.returns(),
            0,
            release(came, PlaceHoldback.VISITS, noise));
    return new PlaceBlock.Entry(
        places.get(index).id(), 1, here, came, ImmutableIntArray.copyOf(visitors), notes);
  }

  private double visits(int index, long fromMillis, long toMillis) {
    double visits =
        read(visitsSinceMidnight, index, toMillis) - read(visitsSinceMidnight, index, fromMillis);
    for (long day = fromMillis / DAY_MILLIS; day < toMillis / DAY_MILLIS; day++) {
      visits += variation.factor(index, day) * visitsSinceMidnight[CLIPS_PER_DAY][index];
    }
    return visits;
  }

  private double read(double[][] table, int index, long timeMillis) {
    int clip = (int) (timeMillis % DAY_MILLIS / CLIP_MILLIS);
    double along = (double) (timeMillis % CLIP_MILLIS) / CLIP_MILLIS;
    return variation.factor(index, timeMillis / DAY_MILLIS)
        * (table[clip][index] * (1 - along) + table[clip + 1][index] * along);
  }

  /** About one deviation: a drift from slot to slot, and a little that is new in each epoch. */
  private double noise(int index, long epoch) {
    long slot = epochs.slot(epoch);
    double along = (double) Math.floorMod(epoch, epochs.perSlot()) / epochs.perSlot();
    return 2
            * (variation.signed(index, slot) * (1 - along)
                + variation.signed(index, slot + 1) * along)
        + variation.signed(index, epoch) / 3;
  }

  private int release(double count, PlaceHoldback kind, double noise) {
    int left = (int) count - kind.spec(1).at(noise);
    return left < k ? 0 : left;
  }
}
