package throng.rivals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import throng.city.City;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.cloak.DoubtSummary;
import throng.cloak.DoubtedRegion;
import throng.cloak.Holdback;
import throng.cloak.VagueCloak;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.VaguePhones;
import throng.proxy.sources.EpochFacts;
import throng.proxy.sources.Judgement;
import throng.proxy.sources.Patches;
import throng.proxy.sources.SourceMemory;
import throng.proxy.sources.SourceNoise;
import throng.proxy.warming.MadeUpSource;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.TileCounts;

/**
 * What the sealer spends on an epoch of the simulated country, once it has every block. Arguments:
 * the phones, and some of the {@link Load}s. It prints each step's median of milliseconds, and a
 * digest of what storage is told.
 */
public final class JudgeBenchmark {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int SAMPLE = 4_000_000;
  private static final int EPOCHS = 40;
  private static final int CLOAKERS = 15;

  /** Each load's shares of the phones that are missing, have no position, and are in doubt. */
  private enum Load {
    /** Healthy, with a few poor fixes. */
    ROUGH(0, 0.005, 0),
    /** Healthy, under an hour's carry. */
    NETWORK(0, 0.005, 0.8),
    /** Its feed is far behind. */
    LAGGING(0.2, 0.005, 0),
    /** Half were shed until now, and the tables refill. */
    EASING(0, 0.005, 0);

    final double missing;
    final double unplaced;
    final double doubted;

    Load(double missing, double unplaced, double doubted) {
      this.missing = missing;
      this.unplaced = unplaced;
      this.doubted = doubted;
    }
  }

  private final Load load;
  private final MadeUpSource source;
  private final Parameters parameters;
  private final Rules rules;
  private final Grid grid;
  private final Holdback holdback = new Holdback(new byte[32], 1);
  private final Map<String, List<Long>> nanos = new LinkedHashMap<>();
  private SourceMemory memory = SourceMemory.NONE;

  private JudgeBenchmark(Load load, Parameters defaults, int[] byTile) {
    this.load = load;
    parameters = load == Load.NETWORK ? defaults.withCarry(Parameters.MAX_CARRY_MILLIS) : defaults;
    rules = parameters.initialRules();
    grid = parameters.grid(rules);
    source = new MadeUpSource(parameters, byTile);
  }

  public static void main(String[] args) {
    Parameters parameters = Parameters.defaults(City.COUNTRY.bounds(), ClockSource.WALL);
    int[] byTile = populate(parameters, Integer.parseInt(args[0]));
    System.out.printf("%d tiles have phones%n", Arrays.stream(byTile).filter(n -> n > 0).count());
    Arrays.stream(args)
        .skip(1)
        .map(name -> Load.valueOf(name.toUpperCase(Locale.ROOT)))
        .forEach(load -> new JudgeBenchmark(load, parameters, byTile).run());
  }

  private static int[] populate(Parameters parameters, int phones) {
    Grid grid = parameters.grid(parameters.initialRules());
    Simulation simulation = new Simulation(City.COUNTRY, Scenario.RUSH, 1, SAMPLE, START_MILLIS);
    int[] byTile = new int[grid.tiles()];
    Fix fix = new Fix();
    for (int phone = 0; phone < SAMPLE; phone++) {
      simulation.report(phone, parameters.epochs(), parameters.epochs().at(START_MILLIS), fix);
      byTile[grid.nearestTile(grid.x(fix.longitude()), grid.y(fix.latitude()))] += phones / SAMPLE;
    }
    return byTile;
  }

  private void run() {
    long first = parameters.epochs().at(START_MILLIS);
    IntStream.range(0, EPOCHS).forEach(age -> seal(first + age, age >= EPOCHS / 4));
    EpochTotals.V2 totals = seal(first + EPOCHS, true);
    System.out.printf(
        "%s: %s, %d patches, digest %x%n",
        load,
        totals.overall(),
        totals.completeness().orElseThrow().listed(),
        totals.toString().hashCode());
    nanos.forEach(
        (step, all) -> {
          List<Long> late = all.stream().skip(EPOCHS / 2).sorted().toList();
          System.out.printf("  %-12s %7.1f ms%n", step, late.get(late.size() / 2) / 1e6);
        });
  }

  private EpochTotals.V2 seal(long epoch, boolean begun) {
    boolean easing = begun && load == Load.EASING;
    MadeUpSource.Shares shares =
        new MadeUpSource.Shares(
            begun ? load.missing : 0, load.unplaced, Math.max(0.1, load.doubted), easing);
    EpochFacts facts = source.facts(epoch, memory, shares);
    TileCounts all = facts.present();
    List<TileCounts> parts =
        IntStream.range(0, CLOAKERS)
            .mapToObj(task -> all.only(tile -> grid.district(tile) % CLOAKERS == task))
            .toList();
    ScanCounts counts = facts.counts();
    List<DoubtedRegion> doubted = doubted(all);
    time("adding up", () -> TileCounts.sum(parts));
    Patches patches = new Patches(grid, new SourceNoise(holdback, rules.k(), epoch));
    Judgement judged = time("judging", () -> Judgement.of(memory, facts, patches));
    memory = judged.memory();
    Completeness completeness = judged.completeness();
    VaguePhones vague =
        new VaguePhones(
            (int) all.total(),
            (int) counts.unplaced().total(),
            (int) counts.withoutVelocity().total());
    EpochTotals.V2 plain =
        VagueCloak.state(EpochTotals.V2.of(rules, 1, 0, 0, completeness), vague, holdback, epoch)
            .with(ManifestPart.ESTIMATOR, EpochTotals.CURRENT_ESTIMATOR);
    EpochTotals.V2 withPatches =
        time(
            "no velocity",
            () ->
                VagueCloak.statePatches(
                    plain,
                    TileCounts.byTile(List.of(counts.withoutVelocity())),
                    all::in,
                    grid,
                    holdback,
                    epoch));
    return time("doubt", () -> DoubtSummary.state(withPatches, grid, doubted, List.of()));
  }

  private List<DoubtedRegion> doubted(TileCounts all) {
    List<DoubtedRegion> regions = new ArrayList<>();
    for (int at = 0; at < all.tiles().length; at++) {
      int weight = all.counts()[at];
      int phones = (int) (load.doubted * weight);
      if (phones > 100) {
        long region = grid.region(all.tiles()[at], grid.topLevel(), 0);
        regions.add(new DoubtedRegion(region, weight, phones, phones / 3, phones / 2, false));
      }
    }
    return regions;
  }

  private <T> T time(String step, Supplier<T> work) {
    long start = System.nanoTime();
    T result = work.get();
    long spent = System.nanoTime() - start;
    nanos.computeIfAbsent(step, unused -> new ArrayList<>()).add(spent);
    return result;
  }
}
