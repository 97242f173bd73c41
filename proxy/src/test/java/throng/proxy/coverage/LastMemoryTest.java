package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Headcount;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.proxy.decisions.CoverageMemory;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerState;
import throng.proxy.sealing.EpochDraft;

class LastMemoryTest {
  private static final long EPOCH = 1000;

  private final Parameters parameters =
      Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL);

  /** It lists no sources, so only the total can show that a feed has died meanwhile. */
  @Test
  void anEarlierReleasesLedgerWaitsForItsPhonesAsALostOneDoes() {
    Manifest last =
        draft(EPOCH, LedgerState.NOTHING)
            .manifest(
                Map.of(),
                EpochTotals.V2.ofGap(parameters.initialRules()),
                new Headcount(EPOCH, 900));
    ImmutableIntArray none = ImmutableIntArray.of();
    Decision earlier = new Decision(last, List.of(), 1, none, none, none, false, false, null);

    assertThat(memory(last, List.of(earlier))).isEqualTo(memory(last, List.of()));
  }

  private CoverageMemory memory(Manifest last, List<Decision> recent) {
    return LastMemory.of(draft(EPOCH + 1, new LedgerState(null, last, recent, List.of(), false)));
  }

  private EpochDraft draft(long epoch, LedgerState before) {
    Catalog catalog = new Catalog(1, List.of(), List.of(), List.of(), List.of());
    return new EpochDraft(epoch, Shedding.ALL, parameters, catalog, before);
  }
}
