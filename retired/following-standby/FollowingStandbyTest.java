package throng.rivals.tables;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.FollowingStandby;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.JournalingTallier;
import throng.proxy.phones.ScanContext;

class FollowingStandbyTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTakesOverWithItsTalliersTable(boolean keepsParcels) {
    int checked = 0;
    for (int seed = 0; seed < 10; seed++) {
      BufferPool pool = new BufferPool(Runnable::run);
      RandomEpochs epochs = new RandomEpochs(new Random(HashCommon.murmurHash3(seed)), 600);
      ScanContext context = epochs.next();
      if (context.epochs().lengthMillis() < 10_000) {
        continue;
      }
      JournalingTallier tallier = new JournalingTallier(0, pool);
      FollowingStandby standby = new FollowingStandby(0, pool, keepsParcels);
      for (int epoch = 0; epoch < 40; epoch++, context = epochs.next()) {
        List<HeldParcel> parcels = epochs.parcels(0);
        tallier.tally(context, parcels);
        standby.follow(context, parcels, tallier.journal());
      }
      EpochScanner.Input input = new EpochScanner.Input(0, standby.takeOver(), epochs.parcels(0));

      assertThat(new EpochScanner(pool).scan(context, List.of(input), true).tallies())
          .containsExactlyInAnyOrderEntriesOf(tallier.tally(context, input.parcels()).tallies());
      checked++;
    }
    assertThat(checked).isGreaterThan(5);
  }
}
