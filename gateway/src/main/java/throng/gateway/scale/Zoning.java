package throng.gateway.scale;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.geom.util.PolygonExtracter;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import throng.model.Place;
import throng.model.ScaleChange;

/** One scale: a factor for everywhere, or zones with one each. Threads may share it. */
public final class Zoning {
  /** Less of both a shape and a zone is only an outline that was drawn a little otherwise. */
  private static final double SLIVER = 0.01;

  /** The part of a shape that is in one zone, in degrees. */
  public record Piece(Geometry shape, double factor) {}

  private record Zone(int number, Geometry shape, PreparedGeometry prepared, double factor) {}

  private final ScaleChange change;
  private final Supplier<STRtree> zones;

  /** By a place's outline. A board asks for the same ones in each epoch. */
  private final Cache<String, Factor> ofPlaces =
      CacheBuilder.newBuilder().maximumSize(Place.MAX_ID).build();

  Zoning(ScaleChange change, List<String> shapes) {
    this.change = change;
    zones = Suppliers.memoize(() -> index(change.factors(), shapes));
  }

  private static STRtree index(List<Double> factors, List<String> shapes) {
    STRtree index = new STRtree();
    for (int i = 0; i < shapes.size(); i++) {
      Geometry shape = read(shapes.get(i));
      index.insert(
          shape.getEnvelopeInternal(),
          new Zone(i, shape, PreparedGeometryFactory.prepare(shape), factors.get(i)));
    }
    index.build();
    return index;
  }

  private static Geometry read(String shape) {
    try {
      return new WKTReader().read(shape);
    } catch (ParseException e) {
      throw new IllegalStateException("the catalog has a shape that is not well-known text", e);
    }
  }

  public boolean hasZones() {
    return change.hasZones();
  }

  /**
   * A shape's pieces, of which there is at least one. Ground outside every zone goes by the rest of
   * the shape or, if there is none, by the nearest zone. With zones, it may be slow.
   */
  public List<Piece> cut(Geometry shape) {
    if (!hasZones()) {
      return List.of(new Piece(shape, change.factors().get(0)));
    }
    List<Zone> near = new ArrayList<>();
    zones.get().query(shape.getEnvelopeInternal(), zone -> near.add((Zone) zone));
    near.sort(Comparator.comparingInt(Zone::number));
    List<Piece> pieces = new ArrayList<>();
    for (Zone zone : near) {
      if (zone.prepared.covers(shape)) {
        return List.of(new Piece(shape, zone.factor));
      }
      if (zone.prepared.intersects(shape)) {
        Geometry both =
            shape
                .getFactory()
                .buildGeometry(
                    PolygonExtracter.getPolygons(
                        OverlayNGRobust.overlay(shape, zone.shape, OverlayNG.INTERSECTION)));
        if (both.getArea() >= SLIVER * Math.min(shape.getArea(), zone.shape.getArea())) {
          pieces.add(new Piece(both, zone.factor));
        }
      }
    }
    return pieces.isEmpty() ? List.of(new Piece(shape, nearest(shape).factor)) : pieces;
  }

  private Zone nearest(Geometry shape) {
    Geometry middle = shape.getCentroid();
    return (Zone)
        zones
            .get()
            .nearestNeighbour(
                middle.getEnvelopeInternal(),
                middle,
                (one, other) ->
                    ((Zone) (one.getItem() instanceof Zone ? one : other).getItem())
                        .shape.distance(middle));
  }

  /** The factor of a small shape, whose phones are taken to be spread evenly. */
  public Factor byGround(Supplier<Geometry> shape) {
    return hasZones() ? byGround(cut(shape.get())) : Factor.of(change.factors().get(0));
  }

  /** A place's factor, if that takes no work. */
  public @Nullable Factor atHand(Place place) {
    return hasZones() ? ofPlaces.getIfPresent(place.shape()) : Factor.of(change.factors().get(0));
  }

  /** The same, however slow it is. */
  public Factor of(Place place) {
    Factor factor = atHand(place);
    if (factor == null) {
      factor = byGround(() -> read(place.shape()));
      ofPlaces.put(place.shape(), factor);
    }
    return factor;
  }

  public static Factor byGround(List<Piece> pieces) {
    return pieces.size() == 1
        ? Factor.of(pieces.get(0).factor)
        : Factor.mean(
            Lists.transform(
                pieces,
                piece -> new Factor.Weighted(Factor.of(piece.factor), piece.shape.getArea())));
  }
}
