package throng.rivals.privacy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import throng.client.wire.Shards;
import throng.cloak.Tally;

/**
 * Compares releases across the worst failover: one after which a shard's phones are missing. It
 * names every finest cell whose weight fell as the place of one of them.
 *
 * <p>If the new sealer cloaked the same epoch again, the two releases would differ in those phones
 * alone. Throng's ledger lets only one out, so what is left to compare is the next epoch.
 */
final class FailoverObserver implements Observer {
  private static final int EPOCHS_APART = 30;

  private final Night night;
  private final int[] lost;
  private final int[] kept;

  FailoverObserver(Night night) {
    this.night = night;
    lost = Arrays.stream(night.residents).filter(phone -> phone % Shards.COUNT == 0).toArray();
    kept = Arrays.stream(night.residents).filter(phone -> phone % Shards.COUNT != 0).toArray();
  }

  @Override
  public void observe(Scheme scheme, Release opening, Scores scores) {
    List<Release> releases = night.play(scheme, opening, epoch -> new int[0]);
    for (int epoch = 1; epoch + 1 < night.epochs; epoch += EPOCHS_APART) {
      BitSet cells = new BitSet();
      Arrays.stream(night.phones.keys(lost, epoch))
          .filter(key -> key >= 0)
          .forEach(key -> cells.set(night.phones.region(key, 0)));
      Release first = releases.get(epoch);
      BitSet twice = fallen(first, scheme.release(survivors(epoch), releases.get(epoch - 1)));
      BitSet once = fallen(first, scheme.release(survivors(epoch + 1), first));
      cells.stream()
          .forEach(cell -> scores.add(PrivacyMeasure.LOST_IF_CLOAKED_TWICE, twice.get(cell)));
      twice.stream()
          .forEach(cell -> scores.add(PrivacyMeasure.RIGHT_IF_CLOAKED_TWICE, cells.get(cell)));
      cells.stream().forEach(cell -> scores.add(PrivacyMeasure.LOST, once.get(cell)));
      once.stream().forEach(cell -> scores.add(PrivacyMeasure.RIGHT, cells.get(cell)));
    }
  }

  private List<Tally> survivors(int epoch) {
    return List.of(night.phones.tally(night.phones.keys(kept, epoch)));
  }

  private BitSet fallen(Release before, Release after) {
    int[] rise = after.since(before, night.grid);
    BitSet cells = new BitSet();
    IntStream.range(0, rise.length)
        .filter(region -> rise[region] < 0 && night.grid.level(region) == 0)
        .forEach(cells::set);
    return cells;
  }
}
