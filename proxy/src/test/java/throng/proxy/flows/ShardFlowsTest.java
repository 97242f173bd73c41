package throng.proxy.flows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.index.zones.TimeZones;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.FlowChange;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.proxy.memory.BufferPool;
import throng.proxy.places.Visits;

class ShardFlowsTest {
  private static final long MIDNIGHT = 20_000L * Epochs.SLOTS_PER_DAY;
  private static final long START = MIDNIGHT * Epochs.SLOT_MILLIS;
  private static final long MINUTE = 60_000;
  private static final long PHONE = 7;

  @Test
  void aTripIsNoLongerUnderEpochsOfAMinute() {
    Parameters parameters = Parameters.defaults(new Bounds(10, 45, 10.2, 45.02), ClockSource.FEED);
    Grid grid = parameters.grid(parameters.initialRules());
    Zoning zones = Zoning.of(new ZoneGrid(10, 45, 0.01, 0.02, 20, 1));
    FlowSchedule schedule =
        FlowSchedule.of(
            List.of(new FlowChange(Place.ALWAYS, true, zones, List.of())),
            new TimeZones("UTC", List.of()),
            List.of(),
            grid);
    ShardFlows flows = new ShardFlows(START, new BufferPool(Runnable::run));
    long[] kept = {Fix.NONE, Fix.NONE};

    // It reports in the middle of each minute, and is on its way from minute 20 until minute 25.
    for (int minute = 0; minute < 45; minute++) {
      long millis = START + minute * MINUTE;
      boolean moving = minute >= 20 && minute < 25;
      int longitude = moving ? 100_550_000 : minute < 20 ? 100_050_000 : 101_050_000;
      long fix = Fix.of(longitude, 450_100_000, 0, !moving, millis + MINUTE / 2);
      flows.follow(
          new ShardFlows.Epoch(
              0,
              millis,
              MINUTE,
              MINUTE,
              true,
              false,
              schedule,
              (x, y) -> grid.cellAt((int) x, (int) y)),
          Visits.NONE,
          rule -> {
            rule.load(kept[0], kept[1]);
            rule.see(PHONE, fix);
            kept[0] = rule.stay();
            kept[1] = rule.pause();
          });
    }

    assertThat(flows.legs().log(MIDNIGHT).of(PHONE).longStream().map(LegRecord::length))
        .containsExactly(5 * MINUTE / Fix.TICK_MILLIS);
  }
}
