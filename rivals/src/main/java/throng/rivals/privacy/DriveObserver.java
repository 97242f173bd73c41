package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Motions;

/**
 * Tests whether a phone made a 30-minute drive in the evening peak. It knows each report that the
 * drive would make, with its GPS error, which is more than a known route and timetable give.
 */
final class DriveObserver {
  private static final int DRIVE_STEPS = 180;
  private static final int AROUND = 24;
  private static final int STEPS = DRIVE_STEPS + 2 * AROUND;

  /** The share of a drive's reports that are faster than walking. The others are at red lights. */
  private static final double MIN_DRIVING = 0.6;

  /** One holdback's proxies and claims. */
  private record Trial(Scores scores, Proxies proxies, List<Claim> made, List<Claim> notMade) {}

  private final Phones phones;
  private final List<long[]> drives;
  private final List<long[]> inventions;

  /** False claims are of drives in {@code elsewhere}: the same city with other people. */
  DriveObserver(Phones phones, Phones elsewhere, int count) {
    this.phones = phones;
    drives = drives(phones, count);
    inventions = drives(elsewhere, count / 2);
  }

  /** Plays the whole city once, for several holdbacks. */
  void observe(List<Scores> columns) {
    List<Trial> trials = new ArrayList<>();
    for (Scores scores : columns) {
      Proxies proxies = new Proxies(phones, scores.holdback, phones.seed);
      trials.add(new Trial(scores, proxies, claims(drives, true), claims(inventions, false)));
    }
    int[] all = phones.all();
    for (int step = 0; step < STEPS; step++) {
      int now = step;
      Crowd crowd = Crowd.of(phones.grid, phones.keys(all, step));
      trials.parallelStream()
          .forEach(
              trial -> {
                Release release = trial.proxies.release(now, crowd);
                Long2IntMap pools = release.pools(crowd);
                trial.made.forEach(claim -> claim.see(now, release, pools));
                trial.notMade.forEach(claim -> claim.see(now, release, pools));
              });
    }
    for (Trial trial : trials) {
      trial.made.forEach(claim -> trial.scores.add(PrivacyMeasure.DRIVE, claim.sure()));
      trial.notMade.forEach(claim -> trial.scores.add(PrivacyMeasure.DRIVE_FALSE, claim.sure()));
    }
  }

  private List<Claim> claims(List<long[]> trails, boolean made) {
    return trails.stream()
        .map(
            trail ->
                new Claim(
                    phones,
                    STEPS,
                    AROUND,
                    step ->
                        at(trail, step) < 0
                            ? Long2DoubleMaps.EMPTY_MAP
                            : Long2DoubleMaps.singleton(at(trail, step), 1),
                    step -> made ? at(trail, step) : Phones.NOWHERE))
        .toList();
  }

  private static long at(long[] trail, int step) {
    return step < AROUND || step >= AROUND + DRIVE_STEPS ? Phones.NOWHERE : trail[step - AROUND];
  }

  private static List<long[]> drives(Phones phones, int count) {
    // A stride that is prime spreads the drivers' timers over the epoch.
    return IntStream.range(0, phones.simulation.phones())
        .map(i -> (int) (i * 1_000_003L % phones.simulation.phones()))
        .mapToObj(phone -> phones.trail(phone, AROUND, DRIVE_STEPS))
        .filter(
            trail ->
                Arrays.stream(trail).filter(DriveObserver::fast).count()
                    >= MIN_DRIVING * DRIVE_STEPS)
        .limit(count)
        .toList();
  }

  private static boolean fast(long key) {
    return key >= 0 && Phones.motion(key) > Motions.HEADINGS;
  }
}
