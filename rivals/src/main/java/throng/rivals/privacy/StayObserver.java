package throng.rivals.privacy;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.cloak.CellTally;
import throng.model.Motions;

/**
 * Tests whether a phone stayed at a known address, from the cells. It knows when the stay would
 * have been and, from the total, each epoch in which the phone was silent. It does not know the
 * phone's fresh GPS errors. A guest is one more phone at a random resident's address, with that
 * one's luck.
 */
final class StayObserver {
  static final int DAY = 8640;

  /** Stays in one run of one tile. They start at different times, so they share little noise. */
  static final int GUESTS = 8;

  private static final int MAX_AROUND = 1500;
  private static final int AROUND_A_STEP = 16;

  /** With so many more in a pool, it always releases. */
  private static final int OWN_PHONES_A_LEVEL = 120;

  /**
   * A kind of trial.
   *
   * @param days on how many days running the stay is made
   * @param made whether the phone was really there
   */
  record Stay(int steps, int days, boolean made) {}

  private record Guest(IntToLongFunction keys, Claim claim, long home) {}

  private final Phones phones;
  private final Neighbourhood neighbourhood;
  private final long secret;

  StayObserver(Phones phones, Neighbourhood neighbourhood, long secret) {
    this.phones = phones;
    this.neighbourhood = neighbourhood;
    this.secret = secret;
  }

  /**
   * For each kind of stay, the log odds of {@link #GUESTS} claims.
   *
   * @param ownPhones whether the observer surrounds each address with phones of its own
   */
  List<List<Double>> observe(double holdback, List<Stay> stays, boolean ownPhones) {
    SplittableRandom random = new SplittableRandom(secret);
    int steps = stays.stream().mapToInt(StayObserver::stepsFor).max().orElseThrow();
    List<Guest> guests = new ArrayList<>();
    for (Stay stay : stays) {
      int around = around(stay);
      int spare = steps - length(stay) - 2 * around;
      for (int i = 0; i < GUESTS; i++) {
        guests.add(guest(stay, around + i * spare / GUESTS, steps, random));
      }
    }
    Crowd own =
        Crowd.of(
            phones.grid,
            guests.stream()
                .filter(guest -> ownPhones)
                .flatMapToLong(guest -> surround(guest.home))
                .toArray());
    Proxies proxies = new Proxies(phones, holdback, secret);
    for (int step = 0; step < steps; step++) {
      int now = step;
      Crowd present =
          Crowd.of(
              phones.grid,
              guests.stream().mapToLong(guest -> guest.keys.applyAsLong(now)).toArray());
      Release release = proxies.release(step, neighbourhood.crowd(step), own, present);
      Long2IntMap pools = release.pools(neighbourhood.crowd(step), own, present);
      guests.forEach(guest -> guest.claim.see(now, release, pools));
    }
    return Lists.partition(guests.stream().map(guest -> guest.claim.logOdds()).toList(), GUESTS);
  }

  private Guest guest(Stay stay, int start, int steps, SplittableRandom random) {
    int phone = neighbourhood.sleeper(stay.steps, random);
    long[][] nights = new long[stay.days][];
    Arrays.setAll(nights, day -> phones.trail(phone, day * DAY, stay.steps));
    IntToLongFunction reports =
        step -> {
          int since = step - start;
          boolean in = since >= 0 && since < length(stay) && since % DAY < stay.steps;
          return in ? nights[since / DAY][since % DAY] : Phones.SILENT;
        };
    Long2DoubleMap address = Claim.shares(phones.trail(phone, 0, Math.max(stay.steps, MAX_AROUND)));
    IntToLongFunction keys = stay.made ? reports : step -> Phones.NOWHERE;
    Claim claim =
        new Claim(
            phones,
            steps,
            around(stay),
            step ->
                reports.applyAsLong(step) == Phones.SILENT ? Long2DoubleMaps.EMPTY_MAP : address,
            keys);
    return new Guest(keys, claim, Phones.cell(nights[0][0]));
  }

  /** Phones in a cell, and at each higher level in a cell that first shares that region with it. */
  private LongStream surround(long cell) {
    return IntStream.rangeClosed(0, phones.grid.topLevel())
        .mapToLong(level -> level == 0 ? cell : cell ^ (1L << (2 * (level - 1))))
        .flatMap(
            at ->
                LongStream.generate(() -> CellTally.key(at, Motions.STILL))
                    .limit(OWN_PHONES_A_LEVEL));
  }

  private static int length(Stay stay) {
    return (stay.days - 1) * DAY + stay.steps;
  }

  private static int around(Stay stay) {
    return Math.min(MAX_AROUND, AROUND_A_STEP * stay.steps);
  }

  /** Long enough for the guests to start over twice the length of a stay. */
  private static int stepsFor(Stay stay) {
    return length(stay) + 2 * around(stay) + 2 * stay.steps;
  }
}
