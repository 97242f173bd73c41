package throng.proxy.phones;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.LongStream;
import throng.proxy.wire.CarrySteps;
import throng.proxy.wire.SenderCount;

/** One sender's counts, or changes to them. The names are those of {@link SenderCount}. */
final class SenderSum {
  final int sender;

  // These follow from its phones' standings, and so last from one epoch to the next.
  long phones;
  long neverShed;
  long lately;
  long unplaced;
  long excluded;
  long missing;
  long marked;
  long nowhere;
  long lapsed;
  final TileSum missingByTile = new TileSum();
  final TileSum lapsedByTile = new TileSum();

  // The rest is the news of one epoch.
  long ranOut;
  long reporting;
  long newcomers;
  long gained;
  long departed;
  long seldom;
  long returned;
  long lateEpochs;
  final long[] absentEpochs = new long[CarrySteps.COUNT];

  /** Where the phones were that leave their entries for the {@link TableSums}. */
  final Long2IntOpenHashMap summed = new Long2IntOpenHashMap(0);

  SenderSum(int sender) {
    this.sender = sender;
  }

  /** Adds some counted phones with one {@link Standing}, or takes them away. */
  void addCounted(long standing, int count) {
    phones += count;
    neverShed += Standing.has(standing, Standing.ONCE_SHED) ? 0 : count;
    lately += Standing.has(standing, Standing.ONCE_SHED | Standing.STALE) ? 0 : count;
    unplaced += Standing.has(standing, Standing.UNPLACED) ? count : 0;
  }

  void addMissing(int tile, int count) {
    missing += count;
    missingByTile.addTo(tile, count);
  }

  /** Adds a phone that reports through this sender and was last another's, or this one's. */
  void addReport(SenderSum before, int sign) {
    reporting += sign;
    if (before.sender != sender) {
      gained += sign;
      before.departed += sign;
    }
  }

  void addStandings(SenderSum other) {
    phones += other.phones;
    neverShed += other.neverShed;
    lately += other.lately;
    unplaced += other.unplaced;
    excluded += other.excluded;
    missing += other.missing;
    marked += other.marked;
    nowhere += other.nowhere;
    lapsed += other.lapsed;
    missingByTile.add(other.missingByTile);
    lapsedByTile.add(other.lapsedByTile);
  }

  void addNews(SenderSum other) {
    ranOut += other.ranOut;
    reporting += other.reporting;
    newcomers += other.newcomers;
    gained += other.gained;
    departed += other.departed;
    seldom += other.seldom;
    returned += other.returned;
    lateEpochs += other.lateEpochs;
    Arrays.setAll(absentEpochs, step -> absentEpochs[step] + other.absentEpochs[step]);
  }

  boolean hasStandings() {
    return (phones | excluded | missing | marked | lapsed) != 0;
  }

  boolean isEmpty() {
    return !hasStandings() && (ranOut | departed | seldom | returned) == 0;
  }

  SenderCount count() {
    return new SenderCount(
        sender,
        phones,
        neverShed,
        lately,
        unplaced,
        excluded,
        missing,
        ranOut,
        marked,
        nowhere,
        lapsed,
        reporting,
        newcomers,
        gained,
        departed,
        seldom,
        returned,
        lateEpochs,
        LongStream.of(absentEpochs).allMatch(epochs -> epochs == 0) ? new long[0] : absentEpochs);
  }
}
