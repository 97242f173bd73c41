package throng.gateway.answer;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Unit;
import throng.gateway.scale.Factor;
import throng.index.prediction.Raster;

/**
 * A heat map with its estimates in a unit, field for field as partners get it.
 *
 * @param unit null in a map whose bytes release 0.6.0 may have given
 * @param factors each cell's, by row and then column, if the unit is people
 * @param series the maps of its steps
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonPropertyOrder({"grid", "unit", "scale", "scales", "series"})
public record GridInUnit(
    @JsonUnwrapped GridAnswer grid,
    @Nullable Unit unit,
    @JsonIgnore List<Factor> factors,
    @Nullable List<GridInUnit> series) {

  public static GridInUnit inPhones(GridAnswer grid, boolean stated) {
    return new GridInUnit(grid, stated ? Unit.PHONES : null, List.of(), null);
  }

  public static GridInUnit inPeople(GridAnswer grid, Raster raster, List<Factor> factors) {
    GridEstimate phones = grid.cells() == null ? null : grid.cells().estimate();
    if (phones == null) {
      return new GridInUnit(grid, Unit.PEOPLE, factors, null);
    }
    List<Estimate> people = new ArrayList<>();
    for (int row = 0; row < raster.rows(); row++) {
      for (int column = 0; column < raster.columns(); column++) {
        people.add(phones.at(column, row).times(factors.get(people.size())));
      }
    }
    return new GridInUnit(grid.with(GridEstimate.of(people, raster)), Unit.PEOPLE, factors, null);
  }

  public GridInUnit with(List<GridInUnit> steps) {
    return new GridInUnit(grid, unit, factors, steps);
  }

  /** That of every cell, if all have the same. */
  @JsonProperty
  @Nullable Factor scale() {
    return factors.stream().mapToDouble(Factor::value).distinct().count() == 1
        ? factors.get(0)
        : null;
  }

  @JsonProperty
  @Nullable List<List<Factor>> scales() {
    return factors.isEmpty() || scale() != null
        ? null
        : Lists.partition(factors, grid.longitudes().size() - 1);
  }
}
