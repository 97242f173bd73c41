package throng.proxy.places;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import throng.cloak.Holdback;
import throng.cloak.Holdback.Stream;
import throng.cloak.SmoothNoise;
import throng.model.Epochs;
import throng.model.HoldbackSpec;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;
import throng.model.PlaceNotes;
import throng.model.VisitorLadder;

/**
 * Turns exact counts of named places into what storage gets: each less a secret holdback, and blank
 * if under k are left. It is a pure function, so an epoch that is cloaked twice shows nothing new.
 */
public final class PlaceCloak {
  private final int k;
  private final double scale;
  private final PlaceIndex index;
  private final Epochs epochs;
  private final long epoch;
  private final PlaceTally tally;
  private final long day;
  private final long[] starts;
  private final LadderNoise ladder;

  // By depth, from 1.
  private final List<SmoothNoise> present;
  private final List<SmoothNoise> visits;
  private final List<SmoothNoise> threshold;
  private final List<SmoothNoise> notes;

  PlaceCloak(int k, Holdback holdback, PlaceIndex index, long epoch, PlaceTally tally) {
    this.k = k;
    this.index = index;
    epochs = index.epochs();
    this.epoch = epoch;
    this.tally = tally;
    scale = holdback.scale();
    day = Math.floorDiv(epochs.slot(epoch), Epochs.SLOTS_PER_DAY);
    long end = epochs.slot(epoch + 1);
    starts = end == epochs.slot(epoch) ? new long[0] : VisitorLadder.starts(end);
    ladder = new LadderNoise(holdback.knots(Stream.PLACE_LADDER), starts, end);
    present = byDepth(holdback, Stream.PLACE_PRESENT, PlaceHoldback.PRESENT, epoch);
    visits = byDepth(holdback, Stream.PLACE_VISITS, PlaceHoldback.VISITS, epoch);
    threshold = byDepth(holdback, Stream.PLACE_VISITS, PlaceHoldback.VISITS, epoch);
    notes = byDepth(holdback, Stream.PLACE_NOTES, PlaceHoldback.NOTES, epoch);
  }

  /** One partition's block, from the tallies of all shards. */
  public static PlaceBlock apply(
      int k,
      Holdback holdback,
      long epoch,
      int partition,
      PlaceIndex index,
      List<PlaceTally> tallies) {
    return new PlaceCloak(k, holdback, index, epoch, PlaceTally.sum(tallies)).block(partition);
  }

  /** The work of its ladders so far, in knots. */
  long ladderKnots() {
    return ladder.drawn();
  }

  PlaceBlock block(int partition) {
    long slot = epochs.slot(epoch);
    List<PlaceBlock.Entry> entries = new ArrayList<>();
    for (Place place : index.inForce(partition, slot)) {
      entries.add(entry(place, index.depth(place.id(), slot)));
    }
    return new PlaceBlock(epoch, partition, tally.since(), entries);
  }

  private PlaceBlock.Entry entry(Place named, int depth) {
    int place = named.id();
    // The same noise at two sizes could be solved for, so each depth has its own.
    // An id's seventeenth bit goes above the depth, so that lower ids keep the noise that they had.
    int key = (place >>> Character.SIZE << 2 | depth) << Character.SIZE | (char) place;
    int here = released(tally.present(place), present.get(depth - 1), key, 0);
    // Each day has noise of its own.
    long daily = day << Integer.SIZE | key;
    boolean crowd = isCrowd(tally.visitorsToday(place), depth, daily, 1);
    int came = crowd ? released(tally.visits(place), visits.get(depth - 1), daily, 0) : 0;
    int withEdgeVisits =
        came > 0
            ? released(came + edgeVisits(place, depth, daily), visits.get(depth - 1), daily, 2)
            : 0;
    return new PlaceBlock.Entry(
        place,
        depth,
        here,
        came,
        visitors(place, depth, key),
        notes(named, depth, key, here, came, withEdgeVisits));
  }

  /**
   * A few phones can make k visits. So visits are stated only once their different phones pass a
   * secret threshold of k or more. It moves like every holdback, since a fixed one would mark the
   * phone that crosses it.
   */
  private boolean isCrowd(int phones, int depth, long daily, int part) {
    return released(phones, threshold.get(depth - 1), daily, part) > 0;
  }

  private int edgeVisits(int place, int depth, long daily) {
    int phones = tally.edgeVisitors(place);
    return isCrowd(phones, depth, daily, 3) ? tally.edgeVisits(place) : bottomCoded(phones);
  }

  private PlaceNotes notes(
      Place place, int depth, long key, int here, int came, int withEdgeVisits) {
    int id = place.id();
    SmoothNoise noise = notes.get(depth - 1);
    long settling = index.settlingEpochs(place.id());
    long afresh = Math.max(tally.lastFault(), place.fromSlot() * epochs.perSlot());
    boolean settled = epoch - afresh >= settling;
    // Sums start from a stored number, so that they are no second reading of the phones in it.
    int stored = Math.max(here, came);
    // One phone can be both refused and overdue, so each count has its own floor.
    int uncounted = bottomCoded(tally.refused(id)) + (settled ? 0 : bottomCoded(tally.overdue(id)));
    // Returns start from none in each slot, which would show noise that went on from the last.
    long inSlot = (epochs.slot(epoch) + 1) << Integer.SIZE | key;
    int[] returns = new int[PlaceNotes.RETURN_AGES.length()];
    Arrays.setAll(returns, band -> released(tally.returns(id, band), noise, inSlot, band));
    // The first band can have one phone many times. While under k could make it, each counts once.
    if (returns[0] <= PlaceNotes.MOST_RETURNS * (k - 1)) {
      returns[0] = released(tally.back(id), noise, inSlot, 0);
    }
    return new PlaceNotes(
        settled,
        released(stored + uncounted, noise, key, 0),
        released(tally.spent(id), noise, key, 1),
        ImmutableIntArray.copyOf(returns),
        here > 0 ? released(stored + bottomCoded(tally.atEdge(id)), noise, key, returns.length) : 0,
        withEdgeVisits);
  }

  /** The same for all counts under k. If that were 0, the k-th phone would move it by k. */
  private int bottomCoded(int phones) {
    return Math.max(k - 1, phones);
  }

  private ImmutableIntArray visitors(int place, int depth, int key) {
    if (starts.length == 0) {
      return ImmutableIntArray.of();
    }
    int[] counts = tally.visitors(place, starts.length);
    HoldbackSpec spec = PlaceHoldback.VISITORS.spec(depth).scaled(scale);
    // The counts rise, and those under k are blank whatever their noise. Most places have no other.
    int first = 0;
    while (first < counts.length && counts[first] < k) {
      first++;
    }
    double[] noise = ladder.draw(key, first);
    for (int i = 0; i < counts.length; i++) {
      counts[i] = orBlank(counts[i] - spec.at(noise[i]));
    }
    return ImmutableIntArray.copyOf(counts);
  }

  private int released(int count, SmoothNoise noise, long key, int part) {
    // No noise can lift a count to k, so none is drawn for the many that are under it.
    return count < k ? 0 : orBlank(count - noise.draw(key, part));
  }

  private int orBlank(int left) {
    return left < k ? 0 : left;
  }

  private static List<SmoothNoise> byDepth(
      Holdback holdback, Stream stream, PlaceHoldback kind, long epoch) {
    return IntStream.rangeClosed(1, Place.MAX_DEPTH)
        .mapToObj(depth -> holdback.noise(stream, kind.spec(depth), epoch))
        .toList();
  }
}
