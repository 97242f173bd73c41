package throng.rivals.privacy;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import throng.cloak.Tally;

/**
 * Finds one person from the differences between two epochs, in every one of the quadtree's
 * overlapping areas. It has the best case that there is: every other phone repeats its report
 * exactly. The person turns up at a random resident's address, and then moves to another's.
 */
final class DifferenceObserver implements Observer {
  /** 400 m. */
  private static final int NEAR_LEVEL = 2;

  private final Night night;

  DifferenceObserver(Night night) {
    this.night = night;
  }

  @Override
  public void observe(Scheme scheme, Release opening, Scores scores) {
    Random random = new Random(night.seed);
    List<Release> releases = night.play(scheme, opening, epoch -> new int[0]);
    for (int epoch = 0; epoch < night.epochs; epoch++) {
      int from = address(random);
      int to = address(random);
      Tally crowd = night.crowd.get(epoch);
      Release empty = releases.get(epoch);
      Release arrived = scheme.release(List.of(crowd, night.phones.tally(from)), empty);
      Release moved = scheme.release(List.of(crowd, night.phones.tally(to)), arrived);
      int[] move = moved.since(arrived, night.grid);
      scores.add(PrivacyMeasure.FOUND, pointsTo(arrived.since(empty, night.grid), 1, from));
      scores.add(PrivacyMeasure.LINKED, pointsTo(move, -1, from) && pointsTo(move, 1, to));
    }
  }

  private int address(Random random) {
    int resident = night.residents[random.nextInt(night.residents.length)];
    return night.phones.keys(new int[] {resident}, 0)[0];
  }

  /** Whether the finest region that changed in a direction is a small one that holds a key. */
  private boolean pointsTo(int[] rise, int sign, int key) {
    return IntStream.range(0, rise.length)
        .filter(region -> rise[region] * sign > 0)
        .boxed()
        .min(Comparator.comparingInt(region -> night.grid.level(region)))
        .filter(region -> night.grid.level(region) <= NEAR_LEVEL)
        .filter(region -> region == night.phones.region(key, night.grid.level(region)))
        .isPresent();
  }
}
