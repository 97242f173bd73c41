package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator's zones, or else a grid. Zones are numbered from 1, in order.
 *
 * @param zones empty if there is a grid
 */
public record Zoning(
    List<Zone> zones, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ZoneGrid grid) {
  public Zoning {
    zones = List.copyOf(zones);
  }

  public static Zoning of(List<Zone> zones) {
    return new Zoning(zones, null);
  }

  public static Zoning of(ZoneGrid grid) {
    return new Zoning(List.of(), grid);
  }

  /** Squares of a tile's side, which is doubled until they are few enough. */
  public static Zoning ofTiles(Bounds area, int tileMetres) {
    int side = tileMetres;
    while (ZoneGrid.covering(area, side).count() > ZoneGrid.MAX_ZONES) {
      side *= 2;
    }
    return of(ZoneGrid.over(area, side));
  }

  /** Such as {@code 12 zones}, or {@code 64 by 60 square zones}. */
  public String text() {
    return grid == null
        ? zones.size() + " zones"
        : "%d by %d square zones".formatted(grid.columns(), grid.rows());
  }

  /** For a catalog's stamp, so the layout must never change. */
  void write(Output out) {
    out.unsigned(zones.size());
    for (Zone zone : zones) {
      List.of(zone.id(), zone.group(), zone.region(), zone.shape())
          .forEach(text -> out.bytes(text.getBytes(UTF_8)));
    }
    if (grid != null) {
      out.decimal(grid.west()).decimal(grid.south()).decimal(grid.width()).decimal(grid.height());
      out.unsigned(grid.columns()).unsigned(grid.rows());
    }
  }
}
