package throng.rivals.privacy;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.distribution.NormalDistribution;
import throng.cloak.Holdback;
import throng.cloak.flows.FlowCloak;
import throng.cloak.flows.FlowTally;
import throng.cloak.flows.Leg;
import throng.cloak.flows.Ration;
import throng.model.HoldbackSpec;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.model.flows.ZoneTree;

/**
 * Tests whether a phone made the same legs every day, from the stored flows, against its making
 * none. It knows every other leg, and how long the phone's take. Each of the phone's pairs is just
 * busy enough to be released with its median in every hour, which is best for the observer.
 */
final class FlowObserver {
  private static final ZoneTree ZONES = new ZoneTree(Zoning.of(new ZoneGrid(0, 0, 1, 1, 32, 1)));
  private static final NormalDistribution NORMAL = new NormalDistribution(null, 0, 1);

  /** Zones of different regions. */
  private static final int HOME = 1;

  private static final int WORK = 32;
  private static final int OTHERS = 450;
  private static final int SECONDS = 1200;

  /** Of the logarithm of the others' durations. */
  private static final double SPREAD = 0.6;

  private static final int HOUR_SLOTS = 12;
  private static final int DAY_HOURS = 24;

  /** What a phone does each day. */
  enum Routine {
    COMMUTER("a commuter", Stream.of(trip(HOME, WORK, 8), trip(WORK, HOME, 17))),
    RIDER("a rider", Stream.concat(ride(HOME, 1, 2, WORK, 8), ride(WORK, 2, 1, HOME, 17))),
    WHOLE_RATION(
        "a whole ration",
        IntStream.rangeClosed(1, Ration.TOKENS)
            .boxed()
            .flatMap(
                i ->
                    Stream.of(
                        trip(i, i + 1, i),
                        trip(FlowPairs.place(i), FlowPairs.place(i + 1), i),
                        visit(i, i))));

    final String label;

    @SuppressWarnings("ImmutableEnumChecker") // Stream.toList can't be changed.
    final List<Leg> legs;

    Routine(String label, Stream<Leg> legs) {
      this.label = label;
      this.legs = legs.toList();
    }
  }

  private final FlowRules rules;
  private final List<Leg> claimed;
  private final long secret;

  FlowObserver(FlowRules rules, Routine routine, long secret) {
    checkArgument(Ration.allows(ZONES, routine.legs), "the ration would drop a leg");
    this.rules = rules;
    this.claimed = routine.legs;
    this.secret = secret;
  }

  /**
   * The natural logarithm of how much likelier so many days' rows are if the claim is true.
   *
   * @param made whether it is
   */
  double logOdds(int days, boolean made) {
    Holdback holdback = new Holdback(Longs.toByteArray(secret), rules.holdback());
    SplittableRandom random = new SplittableRandom(secret);
    double logOdds = 0;
    for (int day = 0; day < days; day++) {
      long first = (long) day * DAY_HOURS * HOUR_SLOTS;
      for (Leg leg : claimed) {
        long from = first + (long) leg.hour() * HOUR_SLOTS;
        List<Leg> others = others(leg, random);
        List<Leg> with = Stream.concat(others.stream(), Stream.of(leg)).toList();
        for (FlowPeriod period :
            List.of(
                new FlowPeriod(from, from + HOUR_SLOTS, false),
                new FlowPeriod(first, first + DAY_HOURS * HOUR_SLOTS, true))) {
          for (FlowRow row : release(holdback, period, made ? with : others)) {
            logOdds += logChance(row, with) - logChance(row, others);
          }
        }
      }
    }
    return logOdds;
  }

  /** Each of a routine's legs has a pair of its own in its hour and day, so it is cloaked alone. */
  private List<FlowRow> release(Holdback holdback, FlowPeriod period, List<Leg> legs) {
    List<FlowTally> parts = FlowTally.parts();
    legs.forEach(leg -> FlowTally.count(parts, period, ZONES, leg));
    List<FlowRow> rows = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      List<FlowRow> cloaked = FlowCloak.apply(rules, holdback, period, parts.get(part));
      rows.addAll(
          FlowBlock.decode(new FlowBlock(0, period, part, rules, 0, cloaked).encode()).rows());
    }
    return rows;
  }

  /** Of a row, if these were its legs. A median's bin spells out each comparison's result. */
  private double logChance(FlowRow row, List<Leg> legs) {
    HoldbackSpec spec = rules.heldBack(legs.get(0).kind());
    double held = legs.size() - row.stored() - spec.mean();
    double sum = Math.log(NORMAL.probability((held - 0.5) / spec.sd(), (held + 0.5) / spec.sd()));
    if (row.median() != DurationBins.NONE) {
      FlowRules.Quantile median = rules.median(legs.get(0).kind());
      int[] bins = legs.stream().mapToInt(leg -> DurationBins.of(leg.seconds())).toArray();
      for (int half = DurationBins.COUNT / 2; half > 0; half /= 2) {
        int edge = (row.median() & -2 * half) + half;
        long below = IntStream.of(bins).filter(bin -> bin < edge).count();
        double lacking = (median.share() * legs.size() - below) / median.deviation();
        boolean rose = (row.median() & half) != 0;
        sum += Math.log(NORMAL.cumulativeProbability(rose ? lacking : -lacking));
      }
    }
    return sum;
  }

  private static List<Leg> others(Leg like, SplittableRandom random) {
    return Stream.generate(() -> (int) (SECONDS * Math.exp(SPREAD * random.nextGaussian())))
        .limit(OTHERS)
        .map(seconds -> new Leg(like.pair(), like.hour(), seconds))
        .toList();
  }

  private static Stream<Leg> ride(int from, int board, int alight, int to, int hour) {
    return Stream.of(
        trip(from, to, hour),
        trip(from, FlowPairs.place(board), hour),
        trip(from, FlowPairs.place(alight), hour),
        trip(FlowPairs.place(board), FlowPairs.place(alight), hour),
        visit(board, hour),
        visit(alight, hour));
  }

  private static Leg trip(int from, int to, int hour) {
    return new Leg(FlowPairs.of(from, to), hour, SECONDS);
  }

  private static Leg visit(int place, int hour) {
    return new Leg(FlowPairs.visit(place), hour, SECONDS);
  }
}
