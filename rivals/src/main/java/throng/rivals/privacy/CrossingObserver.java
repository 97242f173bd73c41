package throng.rivals.privacy;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Links two successive reports of a jittering phone in the living city. When a region on one side
 * of its edge loses weight just as one on the other side gains, that is the phone crossing.
 */
final class CrossingObserver implements Observer {
  private final Night night;

  CrossingObserver(Night night) {
    this.night = night;
  }

  @Override
  public void observe(Scheme scheme, Release opening, Scores scores) {
    List<Release> releases = night.play(scheme, opening, epoch -> night.jitter[epoch]);
    for (int epoch = 1; epoch < night.epochs; epoch++) {
      int[] rise = releases.get(epoch).since(releases.get(epoch - 1), night.grid);
      for (int phone = 0; phone < night.haunts.length; phone++) {
        int from = night.jitter[epoch - 1][phone];
        int to = night.jitter[epoch][phone];
        if (from >= 0 && to >= 0 && night.phones.region(from, 0) != night.phones.region(to, 0)) {
          scores.add(
              PrivacyMeasure.CROSSINGS, shows(rise, from, to, -1) && shows(rise, to, from, 1));
        }
      }
    }
  }

  /** Whether some region that holds one key and not the other changed in a direction. */
  private boolean shows(int[] rise, int key, int other, int sign) {
    return IntStream.rangeClosed(0, night.grid.topLevel())
        .filter(level -> night.phones.region(key, level) != night.phones.region(other, level))
        .anyMatch(level -> rise[night.phones.region(key, level)] * sign > 0);
  }
}
