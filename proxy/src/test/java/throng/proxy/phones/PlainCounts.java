package throng.proxy.phones;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import throng.cloak.CellTally;
import throng.model.VaguePhones;
import throng.proxy.wire.CarrySteps;
import throng.proxy.wire.Doubts.Doubt;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.TileCounts;

/** What a {@link PlainTable} counts in one epoch, a phone at a time. */
final class PlainCounts {
  enum Count {
    PHONES,
    NEVER_SHED,
    LATELY,
    UNPLACED,
    EXCLUDED,
    MISSING,
    RAN_OUT,
    MARKED,
    NOWHERE,
    LAPSED,
    REPORTING,
    NEWCOMERS,
    GAINED,
    DEPARTED,
    SELDOM,
    RETURNED,
    LATE_EPOCHS
  }

  enum Ground {
    RAN_OUT,
    MARKED,
    OUT_BY_PLOT,
    NAMELESS,
    LAPSED,
    UNPLACED,
    WITHOUT_VELOCITY,
    CARRIED_UNSHED,
    CARRIED_BACK
  }

  private record OfGroup(int group, boolean standing) {}

  private final ScanContext context;
  private final Map<Long, ScanCounts.Run> runs = new HashMap<>();
  private final Table<Integer, Count, Long> senders = HashBasedTable.create();
  private final Map<Integer, long[]> absences = new HashMap<>();

  /** Its rows are {@link Ground}s and {@link OfGroup}s. */
  private final Table<Object, Integer, Integer> tiles = HashBasedTable.create();

  private final LongArrayList keys = new LongArrayList();
  private int phones;
  private long hidden;
  private long placedNameless;
  private boolean forgot;

  PlainCounts(ScanContext context) {
    this.context = context;
  }

  void addRun(HeldParcel parcel) {
    long newest = context.epochs().startMillis(context.epoch()) + parcel.time(parcel.size() - 1);
    runs.merge(parcel.feed(), new ScanCounts.Run(parcel.size(), newest), ScanCounts.Run::plus);
  }

  void add(int sender, Count count, long number) {
    if (number != 0) {
      senders.row(sender).merge(count, number, Long::sum);
    }
  }

  void add(Ground ground, int tile) {
    addTile(ground, tile);
  }

  void addCell(long key) {
    keys.add(key);
  }

  void addReturn(int sender, int weight, int step, int epochs) {
    add(sender, Count.RETURNED, weight);
    if (epochs > 0) {
      absences.computeIfAbsent(sender, unused -> new long[CarrySteps.COUNT])[step] +=
          (long) weight * epochs;
    }
  }

  void addExcluded(int sender, boolean neverShed) {
    phones++;
    add(sender, Count.EXCLUDED, neverShed ? 1 : 0);
  }

  void addPlacedNameless() {
    placedNameless++;
  }

  void addHidden(int number) {
    hidden += number;
  }

  void addForgotten(boolean mattered) {
    forgot |= mattered;
  }

  void stand(int sender, int tile) {
    phones++;
    add(sender, Count.PHONES, 1);
    doubts(sender).stream()
        .filter(Doubt::quiet)
        .forEach(doubt -> addTile(new OfGroup(doubt.group(), true), tile));
  }

  void miss(int sender, int tile) {
    add(sender, Count.MISSING, 1);
    List<Doubt> doubts = doubts(sender);
    addTile(doubts.isEmpty() ? Ground.RAN_OUT : new OfGroup(doubts.get(0).group(), false), tile);
  }

  void mark(int sender, int tile) {
    add(sender, Count.MARKED, 1);
    add(sender, Count.NOWHERE, tile == TileCounts.NO_TILE ? 1 : 0);
    add(Ground.MARKED, tile);
  }

  void lapse(int sender, int tile) {
    add(sender, Count.LAPSED, 1);
    add(Ground.LAPSED, tile);
  }

  VaguePhones vague() {
    return new VaguePhones(
        phones, (int) of(Ground.UNPLACED).total(), (int) of(Ground.WITHOUT_VELOCITY).total());
  }

  static Map<Integer, CellTally> cells(ScanContext context, List<PlainCounts> some) {
    long[] all = some.stream().flatMapToLong(each -> each.keys.longStream()).toArray();
    return CellTally.byPartition(context.geography().grid(), all, all.length);
  }

  ScanCounts counts() {
    List<SenderCount> counted = new ArrayList<>();
    new TreeMap<>(senders.rowMap()).forEach((sender, row) -> counted.add(count(sender, row)));
    List<ScanCounts.Ground> grounds =
        context.terms().doubts().senders().stream()
            .map(Doubt::group)
            .distinct()
            .map(
                group ->
                    new ScanCounts.Ground(
                        group, of(new OfGroup(group, true)), of(new OfGroup(group, false))))
            .toList();
    return new ScanCounts(
        runs,
        counted,
        grounds,
        of(Ground.RAN_OUT),
        of(Ground.MARKED),
        of(Ground.OUT_BY_PLOT),
        of(Ground.NAMELESS),
        of(Ground.LAPSED),
        of(Ground.UNPLACED),
        of(Ground.WITHOUT_VELOCITY),
        of(Ground.CARRIED_UNSHED),
        of(Ground.CARRIED_BACK),
        hidden,
        placedNameless,
        forgot);
  }

  private SenderCount count(int sender, Map<Count, Long> row) {
    ToLongFunction<Count> of = count -> row.getOrDefault(count, 0L);
    return new SenderCount(
        sender,
        of.applyAsLong(Count.PHONES),
        of.applyAsLong(Count.NEVER_SHED),
        of.applyAsLong(Count.LATELY),
        of.applyAsLong(Count.UNPLACED),
        of.applyAsLong(Count.EXCLUDED),
        of.applyAsLong(Count.MISSING),
        of.applyAsLong(Count.RAN_OUT),
        of.applyAsLong(Count.MARKED),
        of.applyAsLong(Count.NOWHERE),
        of.applyAsLong(Count.LAPSED),
        of.applyAsLong(Count.REPORTING),
        of.applyAsLong(Count.NEWCOMERS),
        of.applyAsLong(Count.GAINED),
        of.applyAsLong(Count.DEPARTED),
        of.applyAsLong(Count.SELDOM),
        of.applyAsLong(Count.RETURNED),
        of.applyAsLong(Count.LATE_EPOCHS),
        absences.getOrDefault(sender, new long[0]));
  }

  private List<Doubt> doubts(int sender) {
    return context.terms().doubts().senders().stream()
        .filter(doubt -> doubt.sender() == sender)
        .toList();
  }

  private void addTile(Object ground, int tile) {
    tiles.row(ground).merge(tile, 1, Integer::sum);
  }

  private TileCounts of(Object ground) {
    return TileCounts.of(tiles.row(ground));
  }
}
