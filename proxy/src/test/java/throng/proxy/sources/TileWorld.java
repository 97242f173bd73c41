package throng.proxy.sources;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.index.area.PatchCover;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Coverage;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Source;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.ScanCounts.Ground;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.SourceNews;
import throng.proxy.wire.TileCounts;

/**
 * Feeds whose phones are only numbers by tile, judged under the default settings. A life takes
 * milliseconds, so a test can live it under hundreds of secrets.
 */
final class TileWorld {
  static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(9.62, 44.73, 10.38, 45.27), ClockSource.WALL);
  static final Grid GRID = PARAMETERS.grid(PARAMETERS.initialRules());

  /** What each epoch stated. */
  final List<Completeness> stated = new ArrayList<>();

  /** The least share of phones that was admitted in the last carry. */
  int leastAdmitted = Shedding.ALL;

  /** The marked phones on excluded ground. */
  int hidden;

  private final Holdback holdback;
  private final List<Run> runs = new ArrayList<>();
  private Catalog catalog =
      new Catalog(1, List.of(), List.of(), List.of(), List.of())
          .with(CatalogPart.CLUSTER_VERSION, Build.VERSION_8);
  private SourceMemory memory = SourceMemory.NONE;
  private long epoch = 180_000_000;

  /** One run of a feed. Each multiset has a tile once for each of some phones. */
  static final class Run {
    final Multiset<Integer> standing = HashMultiset.create();
    final Multiset<Integer> missing = HashMultiset.create();
    final Multiset<Integer> marked = HashMultiset.create();
    final Multiset<Integer> lapsed = HashMultiset.create();
    final Multiset<Integer> nameless = HashMultiset.create();
    final Multiset<Integer> carried = HashMultiset.create();
    boolean sends = true;
    boolean closed;

    private final Origin origin;
    private final long feed;
    private int gained;
    private int departed;

    private Run(String source, int number) {
      origin = new Origin(source, "feed", 0, false, true);
      feed = origin.feed(number);
    }

    Run with(int tile, int phones) {
      standing.add(tile, phones);
      return this;
    }

    /** It sends no more, and the phones that it still has run out. */
    void die() {
      sends = false;
      missing.addAll(standing);
      standing.clear();
    }

    void pass(Run successor, int tile, int phones) {
      standing.remove(tile, phones);
      successor.with(tile, phones).gained += phones;
      departed += phones;
    }

    private int sender() {
      return origin.sender(feed, 0);
    }
  }

  TileWorld(long secret) {
    holdback = new Holdback(Longs.toByteArray(secret), 1);
  }

  /** The tile so far east and north of the corner of a district in the middle. */
  static int tile(int east, int north) {
    Box district = GRID.districtBox(GRID.district(GRID.nearestTile(GRID.x(10), GRID.y(45))));
    Box first = GRID.tileBox(GRID.nearestTile(district.west(), district.south()));
    return GRID.nearestTile(
        first.west() + (2 * east + 1) * (first.east() - first.west()) / 2,
        first.south() + (2 * north + 1) * (first.north() - first.south()) / 2);
  }

  Run start(String source) {
    if (catalog.source(source).isEmpty()) {
      catalog = catalog.withSource(Source.named(source, "feed"));
    }
    runs.add(new Run(source, runs.size() + 1));
    return runs.get(runs.size() - 1);
  }

  /** Sets a source's area to a tile. */
  void declare(String source, int tile) {
    Box box = GRID.tileBox(tile);
    double west = GRID.longitude((box.west() + box.east()) / 2.0);
    double south = GRID.latitude((box.south() + box.north()) / 2.0);
    String area =
        "POLYGON ((%1$s %2$s, %3$s %2$s, %3$s %4$s, %1$s %2$s))"
            .formatted(west, south, west + 1e-4, south + 1e-4);
    catalog = catalog.withSource(catalog.source(source).orElseThrow().withArea(area));
  }

  /**
   * Replaces a run with one that lacks some phones of a tile, and lives until those are given up.
   */
  Run deploy(Run old, boolean closes, int tile, int lacking) {
    return deploy(old, closes, Map.of(tile, lacking));
  }

  /** The same, with the phones that it lacks of each of some tiles. */
  Run deploy(Run old, boolean closes, Map<Integer, Integer> lacking) {
    old.closed = closes;
    live(1);
    old.sends = false;
    Run next = start(old.origin.source());
    for (int each : List.copyOf(old.standing.elementSet())) {
      old.pass(next, each, old.standing.count(each) - lacking.getOrDefault(each, 0));
    }
    live(2);
    old.die();
    live(5);
    return next;
  }

  /** What an area of whole tiles read in each epoch from one on. */
  List<Coverage> readings(Box area, int from) {
    PatchCover cover = new PatchCover(GRID, box -> Scenario.shareOf(box, area));
    return stated.stream().skip(from).map(each -> cover.coverage(each, 1)).toList();
  }

  void live(int epochs) {
    for (int left = epochs; left > 0; left--) {
      judge();
      runs.forEach(run -> run.gained = run.departed = 0);
      epoch++;
    }
  }

  private void judge() {
    TileCounts present = tiles(runs.stream(), run -> run.standing);
    ScanCounts counts = scan(memory.doubts());
    EpochFacts facts =
        new EpochFacts(
            epoch,
            epoch - 1,
            PARAMETERS,
            PARAMETERS.initialRules(),
            catalog,
            Shedding.ALL,
            leastAdmitted,
            false,
            List.of(
                new SourceNews(
                    runs.stream().filter(run -> run.sends).map(this::word).toList(), List.of())),
            counts,
            Maps.uniqueIndex(counts.senders(), SenderCount::sender),
            present,
            List.of(),
            present.total(),
            EpochFacts.Tally.WHOLE);
    SourceNoise noise = new SourceNoise(holdback, PARAMETERS.k(), epoch);
    Judgement judged = Judgement.of(memory, facts, new Patches(GRID, noise));
    memory = judged.memory();
    stated.add(judged.completeness());
  }

  private ScanCounts scan(Doubts doubts) {
    List<Ground> grounds = new ArrayList<>();
    for (Run run : runs) {
      if (doubts.throughMillis(run.sender()) > PARAMETERS.epochs().startMillis(epoch - 1)
          && !run.sends) {
        run.missing.clear();
      }
      doubts
          .find(run.sender())
          .map(
              doubt ->
                  new Ground(
                      doubt.group(),
                      doubt.quiet() ? tiles(run.standing) : TileCounts.NONE,
                      tiles(run.missing)))
          .ifPresent(grounds::add);
    }
    TileCounts nameless = tiles(runs.stream(), run -> run.nameless);
    return new ScanCounts(
        Map.of(),
        runs.stream().map(TileWorld::count).toList(),
        Ground.byGroup(grounds),
        tiles(runs.stream().filter(run -> doubts.find(run.sender()).isEmpty()), run -> run.missing),
        tiles(runs.stream(), run -> run.marked),
        TileCounts.NONE,
        TileCounts.sum(List.of(nameless, nameless, nameless)),
        tiles(runs.stream(), run -> run.lapsed),
        TileCounts.NONE,
        TileCounts.NONE,
        tiles(runs.stream(), run -> run.carried),
        TileCounts.NONE,
        hidden,
        nameless.total(),
        false);
  }

  private static SenderCount count(Run run) {
    long phones = run.standing.size();
    return new SenderCount(
        run.sender(),
        phones,
        phones,
        phones,
        0,
        0,
        run.missing.size(),
        0,
        run.marked.size(),
        0,
        run.lapsed.size(),
        run.sends ? phones : 0,
        0,
        run.gained,
        run.departed,
        0,
        0,
        0,
        new long[0]);
  }

  private Progress word(Run run) {
    Span all =
        new Span(PARAMETERS.epochs().startMillis(epoch), PARAMETERS.epochs().endMillis(epoch) - 1);
    long nameless = run.nameless.size();
    long rows = run.standing.size() + nameless;
    Account account =
        new Account(
            epoch,
            0,
            rows,
            nameless,
            0,
            0,
            nameless,
            0,
            all,
            List.of(all),
            false,
            false,
            false,
            false,
            all,
            0,
            0,
            null);
    return new Progress(
        run.feed, epoch, epoch + 1, run.closed, run.origin, List.of(), List.of(account));
  }

  private static TileCounts tiles(Stream<Run> some, Function<Run, Multiset<Integer>> phones) {
    return TileCounts.sum(some.map(phones).map(TileWorld::tiles).toList());
  }

  private static TileCounts tiles(Multiset<Integer> phones) {
    return TileCounts.of(
        phones.entrySet().stream()
            .collect(Collectors.toMap(Multiset.Entry::getElement, Multiset.Entry::getCount)));
  }
}
