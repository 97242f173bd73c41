package throng.rivals.privacy;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import throng.city.City;
import throng.city.RoughPhones;
import throng.city.Scenario;

/**
 * Prints what each {@link Refusal} shows of one phone, and how many reports it refuses. With the
 * argument {@code switching}, it prints only what a {@link SwitchObserver} learns.
 */
public final class RefusalStudy {
  private static final long SEED = PrivacyStudy.FIRST_SEED;
  private static final List<Integer> STAY_STEPS = List.of(30, 360, 2880);
  private static final int TRIALS = 200;
  private static final int FALSE_TRIALS = 50;
  private static final List<Integer> SIZES = List.of(400_000, 4_000_000);
  private static final LocalTime NIGHT = LocalTime.of(3, 0);

  /** Refused positions are not carried, so the first epochs are not counted. */
  private static final int SETTLING_STEPS = 6;

  private static final int COUNTED_STEPS = 6;

  /** The median of the lowest of five normal numbers: any of a cell's five pools may release. */
  private static final double LOWEST_OF_FIVE = -1.13;

  /** Tests a claim that a phone stayed. */
  interface Observer {
    /** The log odds that it stayed for so many steps, which it did if {@code made}. */
    double observe(int steps, boolean made, long secret);
  }

  private RefusalStudy() {}

  public static void main(String[] arguments) {
    printSwitching(night(SIZES.get(0)));
    if (List.of(arguments).contains("switching")) {
      return;
    }
    List<Phones> cities = SIZES.stream().map(RefusalStudy::night).toList();
    System.out.println(
        "| Rule | Others in the tile | Sure of 5 minutes | An hour | 8 hours | Wrongly sure |");
    System.out.println("|---|---|---|---|---|---|");
    Phones any = cities.get(0);
    printLeak(any, Refusal.SHIPPED, mostTelling(any, Refusal.WHOLE));
    printLeak(any, Refusal.SHIPPED, mostTelling(any, Refusal.BLANK));
    for (Refusal rule : Refusal.values()) {
      printLeak(any, rule, mostTelling(any, rule));
    }
    System.out.printf("%n| Rule | Phones | Reports refused | Tiles of k or more, refused |%n");
    System.out.println("|---|---|---|---|");
    cities.forEach(RefusalStudy::printCosts);
  }

  static Phones night(int phones) {
    return new Phones(City.HALVERN, City.HALVERN.bounds(), Scenario.NIGHT, NIGHT, SEED, phones);
  }

  /** So many others that one more phone is the likeliest to decide. */
  static int mostTelling(Phones phones, Refusal rule) {
    double deviations = rule == Refusal.BLANK ? LOWEST_OF_FIVE : 0;
    return phones.parameters.k() - 1 + rule.margin().at(deviations);
  }

  /** The percentage of claims of which the observer is sure. */
  static double sure(Observer observer, int steps, boolean made, int trials) {
    return 100.0
        * IntStream.range(0, trials)
            .parallel()
            .filter(trial -> observer.observe(steps, made, SEED << 32 | trial) > Claim.SURE)
            .count()
        / trials;
  }

  private static void printSwitching(Phones phones) {
    System.out.println("| Reads | Refused positions | 5 minutes | An hour | 8 hours | Wrongly |");
    System.out.println("|---|---|---|---|---|---|");
    for (SwitchObserver.View view : SwitchObserver.View.values()) {
      for (boolean drops : List.of(false, true)) {
        System.out.printf("| %s | %s |", view, drops ? "dropped" : "kept");
        printSure(new SwitchObserver(phones, view, drops));
      }
    }
    System.out.println();
  }

  private static void printLeak(Phones phones, Refusal rule, int others) {
    System.out.printf("| %s | %d |", rule.label, others);
    printSure(new RefusalObserver(phones, rule, others));
  }

  private static void printSure(Observer observer) {
    double wrongly = 0;
    for (int steps : STAY_STEPS) {
      System.out.printf(" %.1f%% |", sure(observer, steps, true, TRIALS));
      wrongly += sure(observer, steps, false, FALSE_TRIALS) / STAY_STEPS.size();
    }
    System.out.printf(" %.1f%% |%n", wrongly);
  }

  private static void printCosts(Phones phones) {
    List<Cost> costs = new ArrayList<>();
    for (Refusal rule : Refusal.values()) {
      costs.add(new Cost(phones, rule));
    }
    int[] all = phones.all();
    for (int step = 0; step < SETTLING_STEPS + COUNTED_STEPS; step++) {
      int now = step;
      long[] keys = phones.keys(all, step);
      long[] fresh =
          Phones.map(
              all,
              (phone, fix) ->
                  phones.standing(phone, now, fix) == RoughPhones.Standing.FRESH ? 1 : 0);
      costs.parallelStream().forEach(cost -> cost.add(now, keys, fresh));
    }
    costs.forEach(Cost::print);
  }

  /** Runs a city under one rule, where a phone's refused position is not carried. */
  private static final class Cost {
    private final Phones phones;
    private final Refusal rule;
    private final Proxies proxies;
    private final boolean[] dropped;
    private long reports;
    private long refusedReports;
    private long tiles;
    private long refusedTiles;

    Cost(Phones phones, Refusal rule) {
      this.phones = phones;
      this.rule = rule;
      proxies = new Proxies(phones, 1, SEED);
      dropped = new boolean[phones.simulation.phones()];
    }

    void add(int step, long[] keys, long[] fresh) {
      long[] standing =
          IntStream.range(0, keys.length)
              .filter(phone -> fresh[phone] == 1 || !dropped[phone])
              .mapToLong(phone -> keys[phone])
              .toArray();
      Crowd crowd = Crowd.of(phones.grid, standing);
      IntSet refused = rule.refusedTiles(crowd, proxies.release(step, crowd), SEED);
      int counts = step < SETTLING_STEPS ? 0 : 1;
      Int2IntOpenHashMap users = new Int2IntOpenHashMap();
      for (int phone = 0; phone < keys.length; phone++) {
        if (keys[phone] >= 0) {
          int tile = phones.grid.tileOfCell(Phones.cell(keys[phone]));
          users.addTo(tile, 1);
          if (fresh[phone] == 1) {
            dropped[phone] = rule != Refusal.SHIPPED && refused.contains(tile);
            reports += counts;
            refusedReports += refused.contains(tile) ? counts : 0;
          }
        }
      }
      users.values().removeIf((int some) -> some < phones.parameters.k());
      tiles += (long) counts * users.size();
      refusedTiles += counts * users.keySet().intStream().filter(refused::contains).count();
    }

    void print() {
      System.out.printf(
          "| %s | %,d | %.2f%% | %.0f%% |%n",
          rule.label,
          dropped.length,
          100.0 * refusedReports / reports,
          100.0 * refusedTiles / tiles);
    }
  }
}
