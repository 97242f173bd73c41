package throng.proxy.places;

import java.util.List;
import throng.model.Input;
import throng.model.Output;
import throng.model.PlaceBlock;
import throng.model.PlaceNotes;

/**
 * One epoch's exact counts of named places, over some shards. It never leaves the trusted side.
 * Shards hold different phones, so their tallies add up.
 */
public final class PlaceTally {
  // The columns of the day's counts.
  static final int PRESENT = 0;
  static final int VISITS = 1;
  static final int VISITORS = 2;
  static final int AT_EDGE = 3;
  static final int EDGE_VISITS = 4;
  static final int EDGE_VISITORS = 5;
  static final int COLUMNS = 6;

  // The columns of the slot's counts. The returns have one for each band.
  static final int SPENT = 0;
  static final int REFUSED = 1;
  static final int BACK = 2;
  static final int RETURNS = 3;
  static final int SLOT_COLUMNS = RETURNS + PlaceNotes.RETURN_AGES.length();

  private final long since;
  private final long lastFault;
  private final PlaceCounters counters;
  private final CountTable ladder;

  /**
   * Keeps the tables.
   *
   * @param ladder at each start, the phones last present between it and the next later start
   */
  PlaceTally(long since, long lastFault, PlaceCounters counters, CountTable ladder) {
    this.since = since;
    this.lastFault = lastFault;
    this.counters = counters;
    this.ladder = ladder;
  }

  /** Stands for a shard that gave no tally in an epoch, so that readers know the sum is short. */
  public static PlaceTally lost(long epoch) {
    return new PlaceTally(epoch, epoch, PlaceCounters.EMPTY, CountTable.EMPTY);
  }

  /** Adds up one or more tallies of one epoch. */
  public static PlaceTally sum(List<PlaceTally> tallies) {
    return tallies.stream().reduce(PlaceTally::plus).orElseThrow();
  }

  /** The counts of one partition's places. */
  public PlaceTally partition(int partition) {
    int from = PlaceBlock.firstPlace(partition);
    int to = PlaceBlock.firstPlace(partition + 1);
    return new PlaceTally(since, lastFault, counters.slice(from, to), ladder.slice(from, to));
  }

  /** The first epoch from which all its shards remember every visit. */
  public long since() {
    return since;
  }

  /** The last epoch in which a shard began afresh, or may have missed the start of a stay. */
  public long lastFault() {
    return lastFault;
  }

  /** The phones inside that have yet to prove their {@code min_stay}, perhaps for a fault alone. */
  public int overdue(int place) {
    return counters.overdue().get(place, 0);
  }

  /** The phones present that have yet to stop, or be seen well inside, during their visit. */
  public int atEdge(int place) {
    return counters.today().get(place, AT_EDGE);
  }

  /** The visits that ended today while their phones were {@link #atEdge}. */
  public int edgeVisits(int place) {
    return counters.today().get(place, EDGE_VISITS);
  }

  /** The different phones that made those visits. */
  public int edgeVisitors(int place) {
    return counters.today().get(place, EDGE_VISITORS);
  }

  /** The phones that have had no visit left in this slot, wherever they are. */
  public int spent(int place) {
    return counters.inSlot().get(place, SPENT);
  }

  /** Those of them that have stopped inside since they were last present, and were left out. */
  public int refused(int place) {
    return counters.inSlot().get(place, REFUSED);
  }

  /** This slot's visits by phones that were last there in one of {@link PlaceNotes#RETURN_AGES}. */
  public int returns(int place, int band) {
    return counters.inSlot().get(place, RETURNS + band);
  }

  /** The different phones that made the first band's returns. */
  public int back(int place) {
    return counters.inSlot().get(place, BACK);
  }

  public int present(int place) {
    return counters.today().get(place, PRESENT);
  }

  /** The visits that had an epoch today. */
  public int visits(int place) {
    return counters.today().get(place, VISITS);
  }

  /** The different phones that made those visits. */
  public int visitorsToday(int place) {
    return counters.today().get(place, VISITORS);
  }

  /** In a slot's last epoch, the different phones since each of the ladder's starts. */
  public int[] visitors(int place, int starts) {
    int[] visitors = ladder.row(place, starts);
    for (int start = 1; start < starts; start++) {
      visitors[start] += visitors[start - 1];
    }
    return visitors;
  }

  public byte[] encode() {
    Output out = new Output().signed(since).signed(lastFault);
    counters.write(out);
    ladder.write(out);
    return out.toByteArray();
  }

  public static PlaceTally decode(byte[] bytes) {
    Input in = new Input(bytes);
    return new PlaceTally(in.signed(), in.signed(), PlaceCounters.read(in), CountTable.read(in));
  }

  private PlaceTally plus(PlaceTally other) {
    return new PlaceTally(
        Math.max(since, other.since),
        Math.max(lastFault, other.lastFault),
        counters.plus(other.counters),
        ladder.plus(other.ladder));
  }
}
