package throng.rivals.privacy;

import static throng.rivals.accuracy.NetworkRun.EPOCHS_A_LOOK;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.city.City;
import throng.city.Fix;
import throng.city.NetworkEvents;
import throng.city.NetworkPlan;
import throng.city.Scenario;
import throng.cloak.Holdback;
import throng.cloak.Knots;
import throng.cloak.SmoothNoise;
import throng.cloak.Spectrum;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.Motions;
import throng.rivals.accuracy.NetworkRun;

/**
 * Tests claims about a phone that only a network's events show. It knows every other phone's key.
 * Of that phone it knows the usual regions, as {@link StayObserver} does; or each event, as {@link
 * DriveObserver} does; or the keyed hash too. It is given more than storage has: each pool's
 * groups, and whether it had enough witnesses, even where a release does not show that.
 *
 * <p>To compare with, it also tests stays of rough GPS phones, knowing the same of them.
 *
 * <p>The arguments are Halvern's phones and the number of trials, by default 400000 and 256.
 */
public final class NetworkObserver {
  private static final int AROUND_MINUTES = 240;
  private static final int RECORDED_LOOKS = 38;

  /** So many keyed hashes tell the observer where a phone is likely to be spread to. */
  private static final int GUESSES = 16;

  private static final int FIRST_DOUBTED_CLASS = 57;
  private static final int CROWDED = 400;

  /** A region's sum and its two marks show as much as one count with this noise. */
  private static final HoldbackSpec SUMS = new HoldbackSpec(160, 30 / Math.sqrt(1.5));

  private enum Kind {
    POOL,
    WITNESSES,
    SUMS,
    /** Storage has only its thin tiles' part of this. */
    SQUARE_SUMS
  }

  private record Count(long region, Kind kind) {}

  private final Phones phones;

  /** Null for GPS phones. */
  private final @Nullable NetworkEvents events;

  private final int epochsALook;
  private final List<Multiset<Count>> others = new ArrayList<>();

  private NetworkObserver(Scenario scenario, LocalTime time, int size, boolean gps) {
    phones =
        new Phones(
            City.HALVERN, City.HALVERN.bounds(), scenario, time, PrivacyStudy.FIRST_SEED, size);
    events = gps ? null : new NetworkEvents(phones.simulation, NetworkPlan.USUAL, 0);
    epochsALook = gps ? 1 : EPOCHS_A_LOOK;
    others.addAll(follow(phones.all(), RECORDED_LOOKS));
  }

  public static void main(String[] arguments) {
    int size = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 400_000;
    int trials = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 256;
    System.out.println(
        "| Rightly sure of (mean log odds) | By its usual regions | By each event | With its keyed hash |\n|---|---|---|---|");
    new NetworkObserver(Scenario.RUSH, LocalTime.of(17, 0), size, false)
        .print("A drive", 30, true, trials);
    for (boolean gps : new boolean[] {false, true}) {
      NetworkObserver night = new NetworkObserver(Scenario.NIGHT, LocalTime.of(22, 30), size, gps);
      for (int minutes : new int[] {5, 60, 480}) {
        night.print(gps ? "A GPS phone's stay" : "A stay", minutes, false, trials);
      }
    }
  }

  private void print(String claim, int minutes, boolean drives, int trials) {
    int[] chosen =
        IntStream.range(0, phones.simulation.phones())
            .filter(
                phone ->
                    drives
                        ? realKeys(phone, minutes)
                                .filter(key -> Phones.motion(key) > Motions.HEADINGS)
                                .count()
                            >= 0.6 * minutes
                        : realKeys(phone, minutes).distinct().count() == 1)
            .limit(trials)
            .toArray();
    int looks = minutes * EPOCHS_A_LOOK / epochsALook;
    List<double[]> odds =
        Arrays.stream(chosen)
            .parallel()
            .mapToObj(
                phone -> {
                  int[] guesses = new int[GUESSES + 1];
                  Arrays.fill(guesses, phone);
                  List<Multiset<Count>> truth = follow(new int[] {phone}, looks);
                  List<Multiset<Count>> likely = follow(guesses, looks);
                  Streams.forEachPair(
                      likely.stream(), truth.stream(), Multisets::removeOccurrences);
                  Multiset<Count> usual = HashMultiset.create(Iterables.concat(likely));
                  return new double[] {
                    logOdds(phone, truth, Collections.nCopies(looks, usual), GUESSES * looks),
                    logOdds(phone, truth, likely, GUESSES),
                    logOdds(phone, truth, truth, 1)
                  };
                })
            .toList();
    System.out.printf(
        "| %s of %d minutes | %s | %s | %s |%n",
        claim, minutes, sure(odds, 0), sure(odds, 1), sure(odds, 2));
  }

  private static String sure(List<double[]> odds, int column) {
    return "%.1f%% (%.2f)"
        .formatted(
            100.0 * odds.stream().filter(each -> each[column] > Claim.SURE).count() / odds.size(),
            odds.stream().mapToDouble(each -> each[column]).average().orElseThrow());
  }

  private LongStream realKeys(int phone, int minutes) {
    Fix fix = new Fix();
    return IntStream.range(0, minutes)
        .mapToLong(
            minute ->
                phones.realKey(
                    phone, phones.epochs.startMillis(phones.epoch(minute * EPOCHS_A_LOOK)), fix));
  }

  /** By look, what some phones add to each count. */
  private List<Multiset<Count>> follow(int[] some, int looks) {
    NetworkRun run =
        events == null ? null : new NetworkRun(events, some, phones.parameters, phones.epoch(0));
    List<Multiset<Count>> all = new ArrayList<>();
    while (all.size() < looks) {
      Multiset<Count> counts = HashMultiset.create();
      Long2IntOpenHashMap users = new Long2IntOpenHashMap();
      Arrays.stream(run == null ? phones.keys(some, all.size()) : run.next().keys())
          .filter(key -> key >= 0)
          .forEach(key -> users.addTo(key, 1));
      users.forEach((key, number) -> add(key, number, counts));
      all.add(counts);
    }
    return all;
  }

  private void add(long key, int users, Multiset<Count> counts) {
    int witnessFrom = 1 + Phones.motion(key) - FIRST_DOUBTED_CLASS;
    boolean doubted = witnessFrom > 0;
    for (int level = doubted ? 1 : 0; level <= phones.grid.topLevel(); level++) {
      long region = phones.region(key, level);
      counts.add(new Count(region, Kind.POOL), users);
      counts.add(new Count(region, Kind.WITNESSES), doubted && level >= witnessFrom ? users : 0);
      counts.add(new Count(region, Kind.SUMS), doubted && level % 2 == 0 ? users : 0);
    }
    int square = phones.grid.quarterPatch(phones.grid.tile(phones.region(key, 0)));
    long corner = phones.grid.region(Grid.tileOfPatch(square), phones.grid.topLevel(), 0);
    counts.add(new Count(corner, Kind.SQUARE_SUMS), doubted ? users : 0);
  }

  private double logOdds(
      long secret, List<Multiset<Count>> truth, List<Multiset<Count>> claimed, double outOf) {
    Holdback holdback = new Holdback(Longs.toByteArray(secret), 1);
    long first = new SplittableRandom(secret).nextInt(1 << 20, 1 << 27);
    int around = Math.min(AROUND_MINUTES * EPOCHS_A_LOOK / epochsALook, 4 * truth.size());
    int k = phones.parameters.k();
    Table<HoldbackSpec, Long, SmoothNoise> noises = HashBasedTable.create();
    double logOdds = 0;
    for (Count count :
        claimed.stream().flatMap(counts -> counts.elementSet().stream()).distinct().toList()) {
      if (count.kind == Kind.SUMS
          && phones.grid.level(count.region) < phones.grid.topLevel()
          && others.get(0).count(count) < CROWDED) {
        continue;
      }
      int[] recorded = others.stream().mapToInt(counts -> counts.count(count)).toArray();
      if (Ints.max(recorded) + 1 < k) {
        continue;
      }
      boolean isSum = count.kind == Kind.SUMS || count.kind == Kind.SQUARE_SUMS;
      HoldbackSpec spec = isSum ? SUMS : HoldbackSpec.STILL;
      int step = count.kind == Kind.POOL ? k : isSum ? 1 : Integer.MAX_VALUE / 2;
      NoiseFilter ifTrue = new NoiseFilter(spec, Spectrum.STAYING, k, step);
      NoiseFilter ifFalse = ifTrue.copy();
      for (int at = -around * epochsALook; at < (truth.size() + around) * epochsALook; at++) {
        int look = Math.floorDiv(at, epochsALook);
        boolean during = look >= 0 && look < truth.size();
        int known = recorded[Math.floorMod(look, RECORDED_LOOKS)];
        if (known + 1 >= k) {
          int left =
              known
                  + (during ? truth.get(look).count(count) : 0)
                  - noises
                      .row(spec)
                      .computeIfAbsent(
                          first + at, epoch -> holdback.noise(Holdback.Stream.CELLS, spec, epoch))
                      .draw(count.region, step % Knots.PARTS);
          int released = left < k ? 0 : k + (left - k) / step * step;
          double chance = during ? claimed.get(look).count(count) / outOf : 0;
          logOdds +=
              ifTrue.see(first + at, known, chance, released)
                  - ifFalse.see(first + at, known, 0, released);
        }
      }
    }
    return logOdds;
  }
}
