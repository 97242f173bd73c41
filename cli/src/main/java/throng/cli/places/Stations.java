package throng.cli.places;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import throng.model.Wgs84;

/** Sorts GTFS stops into places, and the platforms and entrances that those stand for. */
final class Stations {
  /** A stop that is further from its station is misplaced or misfiled, and would swell it. */
  private static final int MAX_METRES = 1000;

  /** A boarding area's parent is a platform, whose parent is the station. */
  private static final int MAX_DEPTH = 2;

  /**
   * A row of the table.
   *
   * @param position null if it has none that can be read
   */
  record Stop(String line, JsonNode cells, @Nullable Coordinate position) {
    String cell(String column) {
      return cells.path(column).asText();
    }

    /** A spreadsheet may have written a type as 1.0. */
    boolean isOfType(String digits) {
      return cell("location_type").matches("[" + digits + "]([.,]0)?");
    }
  }

  /** Stations come first, so that the bus stops around one don't crowd it out. */
  final List<Stop> places = new ArrayList<>();

  /** By their place's line. */
  final ListMultimap<String, Coordinate> parts = ArrayListMultimap.create();

  private final ListMultimap<String, Stop> byId;

  Stations(List<Stop> stops, Consumer<String> notes) {
    byId = Multimaps.index(stops, stop -> stop.cell(stop.cells.has("stop_id") ? "stop_id" : "id"));
    int covered = 0;
    int orphans = 0;
    int strays = 0;
    for (Stop stop : stops) {
      Stop station = stationOf(stop);
      if (station != null) {
        covered++;
        if (stop.position != null) {
          parts.put(station.line, stop.position);
        }
      } else if (stop.cell("parent_station").isEmpty()) {
        places.add(stop);
      } else if (stop.isOfType("234")) {
        strays++;
      } else {
        orphans++;
        places.add(stop);
      }
    }
    places.sort(Comparator.comparing(stop -> !stop.isOfType("1")));
    String why = "since their parent_station names no stop within " + MAX_METRES + " m";
    if (covered > 0) {
      notes.accept(
          "skipped " + covered + " platforms and entrances, since their stations stand for them");
    }
    if (orphans > 0) {
      notes.accept("took " + orphans + " stops for places of their own, " + why);
    }
    if (strays > 0) {
      notes.accept("skipped " + strays + " entrances, nodes and boarding areas, " + why);
    }
  }

  /** The stop at the top of its parents; null if it has none, or they go round in a circle. */
  private @Nullable Stop stationOf(Stop stop) {
    Stop parent = parentOf(stop);
    for (int depth = 0; parent != null && depth < MAX_DEPTH; depth++) {
      Stop next = parentOf(parent);
      if (next == null) {
        return parent.isOfType("234") ? null : parent;
      }
      parent = next;
    }
    return null;
  }

  /** Feeds that were joined may share ids, so the nearest is taken. */
  private @Nullable Stop parentOf(Stop stop) {
    String id = stop.cell("parent_station");
    return id.isEmpty()
        ? null
        : byId.get(id).stream()
            .filter(
                each ->
                    each.position != null
                        && !each.line.equals(stop.line)
                        && metres(stop, each) <= MAX_METRES)
            .min(Comparator.comparingDouble(each -> metres(stop, each)))
            .orElse(null);
  }

  private static double metres(Stop one, Stop other) {
    Coordinate a = one.position;
    Coordinate b = other.position;
    return a == null || b == null
        ? 0
        : Math.hypot(
            (a.x - b.x) * Wgs84.metresPerDegreeOfLongitude(a.y),
            (a.y - b.y) * Wgs84.metresPerDegreeOfLatitude(a.y));
  }
}
