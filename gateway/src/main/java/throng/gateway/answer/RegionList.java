package throng.gateway.answer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.index.geometry.MotionZone;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.Raster;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Rest;

/** Lists the cloaked objects in a view. */
public final class RegionList {
  /** One object, in the columns of {@code throng dump}. */
  public record Region(
      BigDecimal west,
      BigDecimal south,
      BigDecimal east,
      BigDecimal north,
      @JsonProperty("east_mps") BigDecimal eastMps,
      @JsonProperty("north_mps") BigDecimal northMps,
      int weight,
      String kind,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigDecimal excluded) {
    Region withExcluded(@Nullable BigDecimal share) {
      return new Region(west, south, east, north, eastMps, northMps, weight, kind, share);
    }
  }

  private final ReferenceFrame frame;
  private final Raster view;
  private final long steps;
  private final List<Region> found = new ArrayList<>();

  /** For those that overlap a raster once they are moved so many epochs. */
  RegionList(ReferenceFrame frame, Raster view, long steps) {
    this.frame = frame;
    this.view = view;
    this.steps = steps;
  }

  void add(Block block) {
    CloakedObjects objects = block.objects();
    for (int i = 0; i < objects.size(); i++) {
      add(
          frame.grid().box(objects.region(i)),
          frame.zone(frame.grid().tile(objects.region(i))),
          objects.motion(i),
          objects.weight(i),
          "cell");
    }
  }

  /** Ends the list. */
  List<Region> withRest(EpochTotals totals) {
    Rest rest = totals.restOn(frame.grid());
    if (rest != null) {
      add(rest.box(), frame.zone(0), Motions.STILL, rest.weight(), "rest");
    }
    return found;
  }

  private void add(Box box, MotionZone zone, int motion, int weight, String kind) {
    Grid grid = frame.grid();
    double west = grid.longitude(box.west() + zone.stepEast(motion) * steps);
    double east = grid.longitude(box.east() + zone.stepEast(motion) * steps);
    double south = grid.latitude(box.south() + zone.stepNorth(motion) * steps);
    double north = grid.latitude(box.north() + zone.stepNorth(motion) * steps);
    if (east <= view.longitude(0)
        || west >= view.longitude(view.columns())
        || north <= view.latitude(0)
        || south >= view.latitude(view.rows())) {
      return;
    }
    if (found.size() == Limits.MAX_GRID_REGIONS) {
      throw Problem.invalid(
          "regions",
          "the view holds more than " + Limits.MAX_GRID_REGIONS + " of them; use a smaller bbox");
    }
    found.add(
        new Region(
            Decimals.degrees(west),
            Decimals.degrees(south),
            Decimals.degrees(east),
            Decimals.degrees(north),
            Decimals.of(frame.motions().east(motion)),
            Decimals.of(frame.motions().north(motion)),
            weight,
            kind,
            null));
  }
}
