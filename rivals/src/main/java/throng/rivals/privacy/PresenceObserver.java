package throng.rivals.privacy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Reads when a phone that jitters on a cell's edge is at home. Each jitterer is at home or switched
 * off, by the toss of a coin, in each 5-minute spell.
 *
 * <p>The observer knows the address. It first rehearses the very same night with timelines of its
 * own choosing, and learns how often each step in the weight of each region around the address goes
 * with the phone being there. Then it adds up the odds of the steps that it sees in each spell.
 */
final class PresenceObserver implements Observer {
  private static final int SPELL = 30;
  private static final int REHEARSALS = 4;

  /** Odds of 20 to 1 by its own reckoning, at which it says that it is sure. */
  private static final double SURE = Math.log(20);

  private record Step(int phone, int region, int before, int now) {}

  private interface Listener {
    void see(Step step, int spell);
  }

  private final Night night;
  private final int spells;

  private final int[][] regions;

  PresenceObserver(Night night) {
    this.night = night;
    spells = Math.floorDiv(night.epochs + SPELL - 1, SPELL);
    regions = night.haunts;
  }

  @Override
  public void observe(Scheme scheme, Release opening, Scores scores) {
    Random random = new Random(night.seed);
    Map<Step, int[]> seen = new HashMap<>();
    for (int rehearsal = 0; rehearsal < REHEARSALS / 2; rehearsal++) {
      boolean[][] tossed = toss(random);
      // Each timeline and its opposite, so that every spell is rehearsed equally in both states.
      for (boolean flip : new boolean[] {false, true}) {
        watch(
            scheme,
            opening,
            tossed,
            flip,
            (step, spell) ->
                seen.computeIfAbsent(step, unused -> new int[2])[
                    tossed[step.phone][spell] != flip ? 1 : 0]++);
      }
    }
    boolean[][] home = toss(random);
    double[][] odds = new double[regions.length][spells];
    watch(
        scheme,
        opening,
        home,
        false,
        (step, spell) -> {
          int[] times = seen.getOrDefault(step, new int[2]);
          odds[step.phone][spell] += Math.log((times[1] + 1.0) / (times[0] + 1.0));
        });
    for (int phone = 0; phone < home.length; phone++) {
      boolean all = true;
      for (int spell = 0; spell < spells; spell++) {
        boolean hit = (odds[phone][spell] > 0) == home[phone][spell];
        scores.add(PrivacyMeasure.SPELLS, hit);
        all &= hit && Math.abs(odds[phone][spell]) > SURE;
      }
      scores.add(PrivacyMeasure.TIMELINES, all);
    }
  }

  private void watch(
      Scheme scheme, Release opening, boolean[][] home, boolean flip, Listener listener) {
    List<Release> releases =
        night.play(
            scheme,
            opening,
            epoch ->
                IntStream.range(0, home.length)
                    .filter(phone -> home[phone][epoch / SPELL] != flip)
                    .map(phone -> night.jitter[epoch][phone])
                    .toArray());
    int[] before = opening.sums(night.grid);
    for (int epoch = 0; epoch < night.epochs; epoch++) {
      int[] now = releases.get(epoch).sums(night.grid);
      for (int phone = 0; phone < regions.length; phone++) {
        for (int region : regions[phone]) {
          listener.see(new Step(phone, region, before[region], now[region]), epoch / SPELL);
        }
      }
      before = now;
    }
  }

  private boolean[][] toss(Random random) {
    boolean[][] home = new boolean[regions.length][spells];
    for (boolean[] timeline : home) {
      for (int spell = 0; spell < spells; spell++) {
        timeline[spell] = random.nextBoolean();
      }
    }
    return home;
  }
}
