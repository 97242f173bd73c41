package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import throng.index.area.Area;
import throng.index.area.AreaException;
import throng.index.forecast.Event;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.Raster;
import throng.index.zones.TimeZones;
import throng.model.Bounds;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * How people are spread over a view, in one epoch or on average over a period.
 *
 * @param cell the least side of the raster's cells, in metres
 * @param regions whether the cloaked objects in the view are wanted too
 * @param mostDaysAgo of the days that its forecast may learn from
 * @param hidden the cells that the key may not see, by their places in the rows
 */
public record GridQuestion(
    ReferenceFrame frame,
    Bounds bbox,
    Raster raster,
    long cell,
    int minCell,
    boolean regions,
    Events events,
    long mostDaysAgo,
    Set<Integer> hidden) {
  private static final List<String> FIELDS =
      List.of(
          "bbox",
          "cell",
          "time",
          "from",
          "to",
          "step",
          "unit",
          "regions",
          "events",
          "time_zone",
          "max_staleness");

  /** With no {@code cell} given, cells double until there are no more than this. */
  private static final int DEFAULT_CELLS = 10_000;

  /** Nor are the cells times the epochs of a period more than this: a few seconds' work. */
  private static final long DEFAULT_CELL_EPOCHS = 10_000_000;

  /** Of all the steps of a map together. */
  private static final int MAX_PREDICTED_CELLS = 10_000;

  /** A cell of this level is wider than any service area is in cells. */
  private static final int MAX_LEVEL = 24;

  /**
   * The body of {@code POST /v1/grid}, which is on no grid until its time is known.
   *
   * @param startField the field that has the start of its time
   * @param level of the cells, if that is given
   */
  public record Body(
      String startField,
      @Nullable Bounds bbox,
      int minCell,
      @Nullable Integer level,
      boolean regions,
      Terms terms) {

    public static Body read(Parameters parameters, TimeZones zones, byte[] body) {
      Fields fields = Fields.read(body, FIELDS, zones);
      JsonNode bbox = fields.get("bbox");
      JsonNode cell = fields.get("cell");
      String start = fields.get("from") == null && fields.get("to") == null ? "time" : "from";
      if (start.equals("from") && fields.get("time") != null) {
        throw Problem.invalid("time", "give 'time', or 'from' and 'to', not both");
      }
      if (start.equals("time") && fields.get(Step.FIELD) != null) {
        throw Problem.invalid(Step.FIELD, "cuts up a period, so give 'from' and 'to'");
      }
      return new Body(
          start,
          bbox == null ? null : bounds(bbox),
          parameters.minCell(),
          cell == null ? null : levelOf(cell, parameters.minCell()),
          fields.flag("regions"),
          Terms.ofMap(fields, start));
    }

    public When when() {
      return terms.when();
    }

    public Events events() {
      return terms.events();
    }

    /** The window of each step; none if it has no {@code step}. */
    public List<Window> steps(Epochs epochs, Window window) {
      Series series = Series.of(terms, epochs, window);
      if (series.points(window) > Limits.MAX_GRID_STEPS) {
        throw Problem.invalid(
            Step.FIELD,
            "gives %d maps, and the limit is %d; use a longer step or a shorter window"
                .formatted(series.points(window), Limits.MAX_GRID_STEPS));
      }
      return IntStream.range(0, (int) series.points(window))
          .mapToObj(point -> series.windowOf(window, point))
          .toList();
    }

    public GridQuestion in(ReferenceFrame frame, Window window) {
      List<Window> steps = steps(frame.epochs(), window);
      if (regions && (window.length() > 1 || !steps.isEmpty())) {
        throw Problem.invalid("regions", "are those of one epoch, so a period has none");
      }
      // Each cell of a period is a count of its own, and a forecast of its own if that is open.
      int limit =
          window.closed() || window.length() == 1 ? Limits.MAX_GRID_CELLS : Limits.MAX_BATCH_ITEMS;
      if (!steps.isEmpty()) {
        long open = steps.stream().filter(step -> !step.closed()).count();
        limit = Math.min(limit, Limits.MAX_GRID_CELLS / steps.size());
        limit = open == 0 ? limit : (int) Math.min(limit, MAX_PREDICTED_CELLS / open);
      }
      long most =
          level == null
              ? Math.min(
                  Math.min(limit, DEFAULT_CELLS),
                  Math.max(4, DEFAULT_CELL_EPOCHS / window.length()))
              : Math.min(limit, Limits.MAX_BATCH_EPOCHS / window.length());
      Bounds view = bbox == null ? frame.rules().bounds() : bbox;
      int chosen = level == null ? 0 : level;
      Raster raster = rasterOf(frame, view, chosen, most);
      while (raster == null) {
        if (level != null) {
          throw Problem.invalid(
              "cell",
              "gives more than %d cells%s; use a larger cell or a smaller bbox"
                  .formatted(
                      most,
                      most < Limits.MAX_GRID_CELLS
                          ? ", the limit for this period" + (steps.isEmpty() ? "" : " and step")
                          : ""));
        }
        raster = rasterOf(frame, view, ++chosen, most);
      }
      return new GridQuestion(
          frame,
          view,
          raster,
          (long) minCell << chosen,
          minCell,
          regions,
          events(),
          Long.MAX_VALUE,
          Set.of());
    }
  }

  /** Whether it is on an epoch's grid. It is on a later one if that epoch did not serve it. */
  public boolean isIn(ReferenceFrame other) {
    return other.rules().equals(frame.rules());
  }

  public GridQuestion withoutRegions() {
    return new GridQuestion(frame, bbox, raster, cell, minCell, false, events, mostDaysAgo, hidden);
  }

  /** As a key's scope lets it be asked. */
  public GridQuestion limitedTo(List<Event> allowed, long days, Set<Integer> hiddenCells) {
    return new GridQuestion(
        frame, bbox, raster, cell, minCell, regions, Events.of(allowed), days, hiddenCells);
  }

  /** Without the cells that jut out of its {@code bbox}, if any are left. */
  public Optional<GridQuestion> trimmed() {
    return raster
        .inside(bbox)
        .map(
            inner ->
                new GridQuestion(
                    frame, bbox, inner, cell, minCell, regions, events, mostDaysAgo, Set.of()));
  }

  /** Those of some earlier days that its forecast may learn from. */
  public List<Integer> allowed(List<Integer> daysAgo) {
    return daysAgo.stream().filter(ago -> ago <= mostDaysAgo).toList();
  }

  /** All its cells together. */
  public Area view() {
    return Area.ofView(
        frame,
        new Envelope(
            raster.longitude(0),
            raster.longitude(raster.columns()),
            raster.latitude(0),
            raster.latitude(raster.rows())));
  }

  /** One cell as an area, by its place in the rows. */
  public Area area(int index) {
    return Area.ofView(frame, square(index));
  }

  /** One cell's bounds, in degrees. */
  public Envelope square(int index) {
    int row = index / raster.columns();
    int column = index % raster.columns();
    return new Envelope(
        raster.longitude(column),
        raster.longitude(column + 1),
        raster.latitude(row),
        raster.latitude(row + 1));
  }

  /** The outline of one cell, in sides of the smallest. */
  public long cellOutline() {
    return 4 * cell / minCell;
  }

  /** The cells that are not hidden, in order. */
  public IntStream shown() {
    return IntStream.range(0, cells()).filter(index -> !hidden.contains(index));
  }

  public int cells() {
    return raster.columns() * raster.rows();
  }

  /** The squares of a level that meet a view, or null if there are more than {@code most}. */
  private static @Nullable Raster rasterOf(
      ReferenceFrame frame, Bounds view, int level, long most) {
    try {
      Raster raster = Raster.cells(frame, view, level);
      return (long) raster.columns() * raster.rows() <= most ? raster : null;
    } catch (AreaException e) {
      if (e.kind() == AreaException.Kind.OUTSIDE) {
        throw e;
      }
      return null;
    }
  }

  private static int levelOf(JsonNode cell, int minCell) {
    for (int level = 0; level <= MAX_LEVEL; level++) {
      if (cell.isNumber() && cell.doubleValue() == (double) ((long) minCell << level)) {
        return level;
      }
    }
    throw Problem.invalid(
        "cell", "must be the smallest cell, " + minCell + " metres, doubled any number of times");
  }

  private static Bounds bounds(JsonNode bbox) {
    if (!bbox.isArray() || bbox.size() != 4 || !Streams.stream(bbox).allMatch(JsonNode::isNumber)) {
      throw Problem.invalid("bbox", "must be four numbers: [west, south, east, north]");
    }
    Bounds view =
        new Bounds(
            bbox.get(0).doubleValue(),
            bbox.get(1).doubleValue(),
            bbox.get(2).doubleValue(),
            bbox.get(3).doubleValue());
    if (!(-180 <= view.west() && view.west() < view.east() && view.east() <= 180)
        || !(-90 <= view.south() && view.south() < view.north() && view.north() <= 90)) {
      throw Problem.invalid(
          "bbox", "needs -180 <= west < east <= 180 and -90 <= south < north <= 90");
    }
    return view;
  }
}
