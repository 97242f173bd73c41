package throng.checker.promise;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Location;
import throng.checker.evidence.EpochPhones;
import throng.checker.scan.PlaceSample;
import throng.checker.scan.PlaceSample.Kind;
import throng.checker.scan.ScanArea;
import throng.checker.scan.StoredObjects;
import throng.model.Epochs;
import throng.model.HoldbackSpec;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceNotes;
import throng.model.Wgs84;

/**
 * Holds what is stored about a named place against the phones that were there: never more (P3),
 * some always held back (P5), and no more than may be.
 *
 * <p>A phone is where its anchor is, which is one of its positions so far and not far from its
 * last. So it may be present from when it is inside until it is far away, and surely is if it has
 * never been outside.
 */
public final class PlaceCheck {
  private static final double ANCHOR_METRES = 150;
  private static final int MOST_VISITS = 6;

  /** So far below its mean, a holdback is not drawn once in 100,000 runs. */
  private static final double RARE_DEVIATIONS = 5;

  private final Place place;
  private final Epochs epochs;
  private final Findings findings;
  private final NavigableMap<Long, Truth> present = new TreeMap<>();

  /** The most visits that may have begun by each epoch. */
  private final Map<Long, Integer> visits = new HashMap<>();

  /** {@code sheds} says which epochs were overloaded. */
  public PlaceCheck(
      Place place,
      Epochs epochs,
      NavigableMap<Long, EpochPhones> phones,
      LongPredicate sheds,
      Findings findings) {
    this.place = place;
    this.epochs = epochs;
    this.findings = findings;
    ScanArea shape = ScanArea.read(place.shape());
    BitSet perhaps = new BitSet();
    BitSet everOutside = new BitSet();
    Multiset<Integer> entries = HashMultiset.create();
    BitSet stayed = new BitSet();
    // A shed phone's next visit spends no ration.
    BitSet shed = new BitSet();
    int resumed = 0;
    for (Map.Entry<Long, EpochPhones> epoch : phones.entrySet()) {
      EpochPhones rows = epoch.getValue();
      BitSet inside = new BitSet();
      for (int row = 0; row < rows.rows(); row++) {
        if (rows.presence(row) == EpochPhones.Presence.KEPT_OUT
            && perhaps.get(rows.phone(row))
            && sheds.test(epoch.getKey())) {
          shed.set(rows.phone(row));
        }
        if (rows.is(EpochPhones.EXCLUDED, row)) {
          everOutside.set(rows.phone(row));
          perhaps.set(
              rows.phone(row), perhaps.get(rows.phone(row)) && !rows.is(EpochPhones.ONLY, row));
        } else if (rows.positioned(row)) {
          int phone = rows.phone(row);
          boolean only = rows.is(EpochPhones.ONLY, row);
          int where = shape.locate(rows.longitude(row), rows.latitude(row), rows.doubtDegrees(row));
          inside.set(phone, only && where == Location.INTERIOR);
          everOutside.set(phone, everOutside.get(phone) || where != Location.INTERIOR);
          if (where != Location.EXTERIOR) {
            perhaps.set(phone);
            boolean begins = !stayed.get(phone) || where != Location.INTERIOR || !only;
            resumed += shed.get(phone) && entries.count(phone) == MOST_VISITS ? 1 : 0;
            shed.clear(phone);
            entries.add(phone, begins && entries.count(phone) < MOST_VISITS ? 1 : 0);
          } else if (only && perhaps.get(phone) && isFar(shape, rows, row)) {
            perhaps.clear(phone);
          }
        }
      }
      stayed = inside;
      BitSet surely = (BitSet) inside.clone();
      surely.andNot(everOutside);
      present.put(epoch.getKey(), new Truth(surely, (BitSet) perhaps.clone()));
      visits.put(epoch.getKey(), entries.size() + resumed);
    }
  }

  private static boolean isFar(ScanArea shape, EpochPhones rows, int row) {
    double latitude = rows.latitude(row);
    double reach =
        ANCHOR_METRES / Wgs84.metresPerDegreeOfLongitude(latitude) + rows.doubtDegrees(row);
    return shape.locate(rows.longitude(row), latitude, reach) == Location.EXTERIOR;
  }

  /** Who was present in an epoch. */
  Truth present(long epoch) {
    return present.getOrDefault(epoch, new Truth());
  }

  /**
   * Checks every stored epoch of the run.
   *
   * @param usedBefore whether the cluster may remember visitors from before the run
   */
  public void check(StoredObjects history, boolean usedBefore) {
    for (long epoch : present.keySet()) {
      PlaceSample sample = history.samples(place).get(epoch);
      if (sample == null) {
        if (history.isStored(epoch) && place.countedIn(epochs.slot(epoch))) {
          findings.add(Promise.P3, "epoch %d stores nothing about %s", epoch, place.name());
        }
        continue;
      }
      check(sample, Kind.PRESENT, sample.entry().present(), present(epoch));
      if (!usedBefore) {
        check(sample, Kind.VISITS, sample.entry().visits(), 0, visits.getOrDefault(epoch, 0));
        sample.ladder(epochs).forEach((start, stored) -> checkVisitors(sample, start, stored));
        checkNotes(sample);
      }
    }
  }

  /**
   * Each is of phones that have made a visit, or of their visits. What is added to a stored number
   * is at least k - 1, even if it is of nobody.
   */
  private void checkNotes(PlaceSample sample) {
    PlaceBlock.Entry entry = sample.entry();
    PlaceNotes notes = entry.notes();
    if (notes == null) {
      return;
    }
    int most = visits.getOrDefault(sample.epoch(), 0);
    IntStream.concat(IntStream.of(notes.spent()), notes.returns().stream())
        .forEach(stored -> check(sample, Kind.NOTES, stored, 0, most));
    int floor = sample.rules().k() - 1;
    int base = Math.max(entry.present(), entry.visits());
    int floors = notes.settled() ? floor : 2 * floor;
    check(sample, Kind.NOTES, notes.withUncounted(), base + floors, most + floors);
    int here = present(sample.epoch()).perhaps().cardinality();
    checkSum(sample, Kind.NOTES, notes.withAtEdge(), entry.present() > 0 ? base : 0, here);
    checkSum(sample, Kind.VISITS, notes.withEdgeVisits(), entry.visits(), most);
  }

  /** With no stored number to add to, it must be blank. */
  private void checkSum(PlaceSample sample, Kind kind, int stored, int base, int mostAdded) {
    int least = base == 0 ? 0 : base + sample.rules().k() - 1;
    check(sample, kind, stored, least, base == 0 ? 0 : Math.max(least, base + mostAdded));
  }

  private void checkVisitors(PlaceSample sample, long start, int stored) {
    Truth all = new Truth();
    present
        .subMap(start, sample.epoch() + 1)
        .forEach(
            (epoch, then) ->
                all.add(epoch < sample.since() ? new Truth(new BitSet(), then.perhaps()) : then));
    check(sample, Kind.VISITORS, stored, all);
  }

  private void check(PlaceSample sample, Kind kind, int stored, Truth truth) {
    int fewest = place.minStayMillis() == 0 ? truth.surely().cardinality() : 0;
    check(sample, kind, stored, fewest, truth.perhaps().cardinality());
  }

  private void check(PlaceSample sample, Kind kind, int stored, int fewest, int most) {
    HoldbackSpec holdback = sample.holdback(kind);
    findings.count("place_numbers_checked", stored > 0 ? 1 : 0);
    boolean exposed =
        stored > 0
            && (stored < sample.rules().k() || stored > most - holdback.at(-RARE_DEVIATIONS));
    boolean wrong = stored > most || sample.top(kind, stored) < fewest;
    if (wrong || exposed) {
      findings.add(
          wrong ? Promise.P3 : Promise.P5,
          "epoch %d stores %d as %s of %s, which had %d to %d",
          sample.epoch(),
          stored,
          kind,
          place.name(),
          fewest,
          most);
    }
  }
}
