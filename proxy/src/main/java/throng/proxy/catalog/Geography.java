package throng.proxy.catalog;

import java.util.List;
import throng.index.area.ExcludedGround;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Rules;
import throng.proxy.flows.FlowSchedule;
import throng.proxy.places.PlaceIndex;

/**
 * An epoch's rules, with their grid, named places, excluded ground and flows. Threads may share it.
 */
public record Geography(
    Rules rules,
    Grid grid,
    Motions motions,
    PlaceIndex places,
    ExcludedGround excluded,
    FlowSchedule flows) {
  /** With no flows. */
  public Geography(
      Rules rules, Grid grid, Motions motions, PlaceIndex places, ExcludedGround excluded) {
    this(rules, grid, motions, places, excluded, FlowSchedule.OFF);
  }

  /** With no excluded ground. */
  public Geography(Rules rules, Grid grid, Motions motions, PlaceIndex places) {
    this(rules, grid, motions, places, new ExcludedGround(grid, List.of()));
  }
}
