package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.cloak.Holdback;
import throng.cloak.Spectrum;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.HoldbackSpec;
import throng.model.Motions;
import throng.model.Rules;
import throng.proxy.sources.EpochFacts;
import throng.proxy.sources.Judgement;
import throng.proxy.sources.Patches;
import throng.proxy.sources.SourceMemory;
import throng.proxy.sources.SourceNoise;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.TileCounts;

/**
 * Tests a stay at a lonely address from what manifests say of completeness. The observer has phones
 * of its own there, half of them with poor fixes. So every epoch lists the address's tile, square
 * and district, and the observer knows all their phones but the one.
 */
final class PatchObserver {
  private static final int MAX_AROUND = 1500;
  private static final int AROUND_A_STEP = 16;
  private static final Catalog CATALOG =
      new Catalog(1, List.of(), List.of(), List.of(), List.of())
          .with(CatalogPart.CLUSTER_VERSION, 7);

  /** The numbers that the observer reads. */
  enum View {
    /** The objects, to compare with. */
    CELLS,
    PRESENT,
    /** The phone's own fixes are poor, so it is in no object. */
    MISSING,
    CELLS_AND_PRESENT
  }

  private final Phones phones;
  private final View view;
  private final double holdback;
  private final int own;
  private final long key;
  private final int tile;

  PatchObserver(Phones phones, View view, double holdback, int own) {
    this.own = own;
    this.phones = phones;
    this.view = view;
    this.holdback = holdback;
    long cell = phones.grid.cell(50, 50);
    key = CellTally.key(cell, Motions.STILL);
    tile = phones.grid.tileOfCell(cell);
  }

  /** The log odds that a stay of so many steps was made. */
  double observe(int steps, boolean made, long secret) {
    int around = Math.min(MAX_AROUND, AROUND_A_STEP * steps);
    int all = steps + 2 * around;
    IntPredicate claimed = step -> step >= around && step < around + steps;
    double logOdds = 0;
    if (view == View.CELLS || view == View.CELLS_AND_PRESENT) {
      logOdds += fromCells(all, around, claimed, made, secret);
    }
    return view == View.CELLS ? logOdds : logOdds + fromPatches(all, claimed, made, secret);
  }

  private double fromCells(int all, int around, IntPredicate claimed, boolean made, long secret) {
    Claim claim =
        new Claim(
            phones,
            all,
            around,
            step ->
                claimed.test(step) ? Long2DoubleMaps.singleton(key, 1) : Long2DoubleMaps.EMPTY_MAP,
            step -> made && claimed.test(step) ? key : Phones.NOWHERE);
    List<Crowd> crowds =
        Stream.of(own, own + 1)
            .map(
                users ->
                    Crowd.of(phones.grid, LongStream.generate(() -> key).limit(users).toArray()))
            .toList();
    Proxies proxies = new Proxies(phones, holdback, secret);
    for (int step = 0; step < all; step++) {
      Crowd crowd = crowds.get(made && claimed.test(step) ? 1 : 0);
      Release release = proxies.release(step, crowd);
      claim.see(step, release, release.pools(crowd));
    }
    return claim.logOdds();
  }

  private double fromPatches(int all, IntPredicate claimed, boolean made, long secret) {
    Holdback noise =
        new Holdback(ByteBuffer.allocate(Long.BYTES).putLong(secret).array(), holdback);
    HoldbackSpec spec = SourceNoise.OF_PATCH.scaled(holdback);
    int k = phones.parameters.k();
    Supplier<NoiseFilter> filter = () -> new NoiseFilter(spec, Spectrum.STAYING, k, k);
    List<NoiseFilter> ifTrue = Stream.generate(filter).limit(3).toList();
    List<NoiseFilter> ifFalse = Stream.generate(filter).limit(3).toList();
    ToLongFunction<Patch> number = view == View.MISSING ? Patch::missing : Patch::present;
    double logOdds = 0;
    for (int step = 0; step < all; step++) {
      long epoch = phones.epoch(step);
      int more = claimed.test(step) ? 1 : 0;
      Completeness stored = store(epoch, noise, made ? more : 0);
      List<List<Patch>> levels = List.of(stored.tiles(), stored.squares(), stored.districts());
      for (int level = 0; level < levels.size(); level++) {
        int released =
            (int) (number.applyAsLong(levels.get(level).get(0)) - SourceNoise.putBack(spec, k));
        logOdds += ifTrue.get(level).see(epoch, own + more, 0, released);
        logOdds -= ifFalse.get(level).see(epoch, own, 0, released);
      }
    }
    return logOdds;
  }

  /** What the proxies' own classes state, with so many more phones at the address. */
  private Completeness store(long epoch, Holdback noise, int more) {
    Rules rules = phones.parameters.initialRules();
    TileCounts poor = TileCounts.of(Map.of(tile, own + (view == View.MISSING ? more : 0)));
    TileCounts none = TileCounts.NONE;
    EpochFacts facts =
        new EpochFacts(
            epoch,
            epoch - 1,
            phones.parameters,
            rules,
            CATALOG,
            Shedding.ALL,
            Shedding.ALL,
            false,
            List.of(),
            new ScanCounts(
                Map.of(), List.of(), List.of(), none, none, none, none, none, poor, none, none,
                none, 0, 0, false),
            Map.of(),
            TileCounts.of(Map.of(tile, own + (view == View.MISSING ? 0 : more))),
            List.of(),
            2L * own + 1,
            EpochFacts.Tally.WHOLE);
    Patches patches = new Patches(phones.grid, new SourceNoise(noise, rules.k(), epoch));
    return Judgement.of(SourceMemory.NONE, facts, patches).completeness();
  }
}
