package throng.proxy.places;

import java.util.List;
import throng.model.Input;
import throng.model.Output;
import throng.model.PlaceBlock;

/**
 * One epoch's exact counts of named places, over some shards. It never leaves the trusted side.
 * Shards hold different phones, so their tallies add up.
 */
public final class PlaceTally {
  // The columns of the day's counts.
  static final int PRESENT = 0;
  static final int VISITS = 1;
  static final int VISITORS = 2;
  static final int COLUMNS = 3;

  private final long since;
  private final CountTable today;
  private final CountTable ladder;

  /**
   * Keeps the tables.
   *
   * @param ladder at each start, the phones last present between it and the next later start
   */
  PlaceTally(long since, CountTable today, CountTable ladder) {
    this.since = since;
    this.today = today;
    this.ladder = ladder;
  }

  /** Stands for a shard that gave no tally in an epoch, so that readers know the sum is short. */
  public static PlaceTally lost(long epoch) {
    return new PlaceTally(epoch, CountTable.EMPTY, CountTable.EMPTY);
  }

  /** Adds up one or more tallies of one epoch. */
  public static PlaceTally sum(List<PlaceTally> tallies) {
    return tallies.stream().reduce(PlaceTally::plus).orElseThrow();
  }

  /** The counts of one partition's places. */
  public PlaceTally partition(int partition) {
    int from = PlaceBlock.firstPlace(partition);
    int to = PlaceBlock.firstPlace(partition + 1);
    return new PlaceTally(since, today.slice(from, to), ladder.slice(from, to));
  }

  /** The first epoch from which all its shards remember every visit. */
  public long since() {
    return since;
  }

  public int present(int place) {
    return today.get(place, PRESENT);
  }

  /** The visits that had an epoch today. */
  public int visits(int place) {
    return today.get(place, VISITS);
  }

  /** The different phones that made those visits. */
  public int visitorsToday(int place) {
    return today.get(place, VISITORS);
  }

  /** In a slot's last epoch, the different phones since each of the ladder's starts. */
  public int[] visitors(int place, int starts) {
    int[] visitors = new int[starts];
    for (int start = 0, sum = 0; start < starts; start++) {
      sum += ladder.get(place, start);
      visitors[start] = sum;
    }
    return visitors;
  }

  public byte[] encode() {
    Output out = new Output().signed(since);
    today.write(out);
    ladder.write(out);
    return out.toByteArray();
  }

  public static PlaceTally decode(byte[] bytes) {
    Input in = new Input(bytes);
    return new PlaceTally(in.signed(), CountTable.read(in), CountTable.read(in));
  }

  private PlaceTally plus(PlaceTally other) {
    return new PlaceTally(
        Math.max(since, other.since), today.plus(other.today), ladder.plus(other.ladder));
  }
}
