package throng.rivals.privacy;

import java.util.Arrays;
import throng.client.wire.Shards;

/**
 * Compares two epochs across the worst failover: one after which a shard's phones are missing. It
 * names every finest cell whose weight fell as the place of one of them.
 */
final class FailoverObserver {
  private static final int STEPS_APART = 30;

  private FailoverObserver() {}

  static void observe(Night night, Scores scores) {
    Phones phones = night.phones;
    Proxies proxies = night.proxies(scores);
    int[] lost = Arrays.stream(night.residents).filter(i -> i % Shards.COUNT == 0).toArray();
    int[] kept = Arrays.stream(night.residents).filter(i -> i % Shards.COUNT != 0).toArray();
    for (int step = 0; step + 1 < Night.STEPS; step += STEPS_APART) {
      Release before = proxies.release(step, night.crowds.get(step));
      Release after = proxies.release(step + 1, Crowd.of(phones.grid, phones.keys(kept, step + 1)));
      Release undisturbed = proxies.release(step + 1, night.crowds.get(step + 1));
      Arrays.stream(phones.keys(lost, step))
          .filter(key -> key >= 0)
          .map(key -> Release.still(phones.region(key, 0)))
          .distinct()
          .forEach(
              cell -> {
                scores.add(PrivacyMeasure.LOST, after.weight(cell) < before.weight(cell));
                scores.add(
                    PrivacyMeasure.LOST_CONTROL, undisturbed.weight(cell) < before.weight(cell));
              });
    }
  }
}
