package throng.rivals.accuracy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.locationtech.jts.geom.Envelope;
import throng.city.Simulation;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Bounds;

/** Many zones on a coarse raster, so that one pass over the phones finds the truth for all. */
final class Zones {
  /** The widths of random zones, in metres. */
  static final List<Integer> WIDTHS = List.of(250, 500, 1000, 2000);

  private static final int SIDE = 256;

  private final List<Zone> zones;
  private final Bounds bounds;
  private final int[][] raster = new int[SIDE * SIDE][0];

  Zones(Bounds bounds, List<Zone> zones) {
    this.bounds = bounds;
    this.zones = List.copyOf(zones);
    for (int zone = 0; zone < zones.size(); zone++) {
      Envelope box = zones.get(zone).envelope();
      for (int row = row(box.getMinY()); row <= row(box.getMaxY()); row++) {
        for (int column = column(box.getMinX()); column <= column(box.getMaxX()); column++) {
          int[] before = raster[row * SIDE + column];
          int[] after = Arrays.copyOf(before, before.length + 1);
          after[before.length] = zone;
          raster[row * SIDE + column] = after;
        }
      }
    }
  }

  /** Some zones followed by {@code each} random ones of every width. */
  static Zones withRandom(List<Zone> first, Simulation simulation, long epoch, int each) {
    Random random = new Random(epoch);
    List<Zone> zones = new ArrayList<>(first);
    for (int across : WIDTHS) {
      for (int i = 0; i < each; i++) {
        zones.add(Zone.random(simulation, epoch, across, random));
      }
    }
    return new Zones(simulation.city().bounds(), zones);
  }

  int size() {
    return zones.size();
  }

  Zone get(int zone) {
    return zones.get(zone);
  }

  List<Area> asked(ReferenceFrame frame) {
    return zones.stream().map(zone -> zone.asked().apply(frame)).toList();
  }

  /** The zones that may hold a position. */
  int[] near(double longitude, double latitude) {
    return raster[row(latitude) * SIDE + column(longitude)];
  }

  boolean holds(int zone, double longitude, double latitude) {
    return zones.get(zone).truth().contains(longitude, latitude);
  }

  private int column(double longitude) {
    return clamp((longitude - bounds.west()) / (bounds.east() - bounds.west()));
  }

  private int row(double latitude) {
    return clamp((latitude - bounds.south()) / (bounds.north() - bounds.south()));
  }

  private static int clamp(double share) {
    return Math.max(0, Math.min(SIDE - 1, (int) (share * SIDE)));
  }
}
