package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.RuleChange;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerState;

/** A cluster that keeps 92 days, in epochs of ten seconds, and can publish nothing. */
class BacklogTest {
  private static final long HOUR = 360;
  private static final long DAY = 24 * HOUR;
  private static final long START = 500_000 * HOUR;

  private final Parameters parameters =
      Parameters.defaults(new Bounds(10, 45, 10.02, 45.01), ClockSource.WALL);
  private List<RuleChange> changes = List.of();
  private LedgerState state =
      new LedgerState(
          null, gap(START, LedgerState.NOTHING).decision().manifest(), List.of(), List.of(), false);

  @Test
  void gapsExpireAnHourAndThenOnlyAShorterRetentionDoesMore() {
    long published = state.last().expiredBefore();

    assertThat(lose(START + 1, START + 3 * HOUR) - published).isBetween(HOUR, 2 * HOUR);
    int decided = state.unpublished().size();

    RuleChange was = RuleChange.initial(parameters);
    changes =
        List.of(
            new RuleChange(
                START + 4 * HOUR, was.bounds(), was.k(), was.carryMillis(), 30 * DAY * 10_000));
    assertThat(lose(START + 3 * HOUR, START + 6 * HOUR) - published).isBetween(62 * DAY, 63 * DAY);
    assertThat(state.unpublished()).hasSize(decided + 1);
  }

  @Test
  void noneIsDecidedAfterARecovery() {
    LedgerState recovered = new LedgerState(null, state.last(), List.of(), List.of(), true);

    assertThat(Backlog.gapDue(recovered, parameters.epochs(), START + HOUR)).isFalse();
  }

  /** Gives the last mark. */
  private long lose(long first, long end) {
    for (long epoch = first; epoch < end; epoch++) {
      Release gap = gap(epoch, state);
      Manifest manifest = gap.decision().manifest();
      if (Backlog.gapDue(state, parameters.epochs(), epoch)
          && Backlog.takes(state, parameters.epochs(), manifest)) {
        List<Release> waiting =
            Stream.concat(state.unpublished().stream(), Stream.of(gap)).toList();
        state = new LedgerState(null, manifest, List.of(), waiting, false);
      }
    }
    return state.last().expiredBefore();
  }

  private Release gap(long epoch, LedgerState before) {
    Catalog catalog =
        new Catalog(1, List.of(), List.of(), List.of(), List.of(), List.of(), changes);
    return new EpochDraft(epoch, Shedding.ALL, parameters, catalog, before).gap(List.of());
  }
}
