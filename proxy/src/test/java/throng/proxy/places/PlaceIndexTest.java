package throng.proxy.places;

import static org.assertj.core.api.Assertions.assertThat;
import static org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator.isContained;
import static throng.proxy.places.VisitsTest.place;
import static throng.proxy.places.VisitsTest.units;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;
import throng.model.Epochs;
import throng.model.Place;

class PlaceIndexTest {
  private static final Epochs EPOCHS = new Epochs(10_000);

  @Test
  void depthIsTheMostPlacesAtOnePointAtOneTime() {
    List<Place> places =
        List.of(
            place(1, 0, 1000, 0),
            place(2, 100, 300, 0),
            place(3, 300, 500, 0),
            place(4, 400, 450, 0).retiredAt(10),
            place(5, 1000, 1200, 0),
            place(2000, 1199.98, 1400, 0).retiredAt(10));
    PlaceIndex index = new PlaceIndex(EPOCHS, places);

    assertThat(places.stream().map(p -> index.depth(p.id(), 9))).containsExactly(3, 2, 3, 3, 2, 2);
    assertThat(IntStream.of(1, 2, 3, 5).map(id -> index.depth(id, 10))).containsExactly(2, 2, 2, 1);
    assertThat(index.at(units(420), 0, 9)).isEqualTo(4L << 34 | 3 << 17 | 1);
    assertThat(index.at(units(420), 0, 10)).isEqualTo(3 << 17 | 1);
    assertThat(index.partitions(299)).containsExactly(1024, 1025);
    assertThat(index.partitions(300)).containsExactly(1024);
  }

  /** Rings with holes, in two parts, from 10 m to 1,000 km across, with few points or many. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aPositionIsInThePlacesThatJtsPutsItIn(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Geometry> outlines = new ArrayList<>();
    List<Place> places = new ArrayList<>();
    for (int id = 1; id <= 12; id++) {
      double size = Math.pow(10, random.nextDouble(-4, 1));
      Point middle = point(random.nextDouble(-size, size), random.nextDouble(-size, size));
      Geometry ring = middle.buffer(size, id * id / 4 + 1).difference(middle.buffer(size / 2, 1));
      outlines.add(ring.union(middle.buffer(size / 5, 1)));
      places.add(new Place(id, "" + id, outlines.get(id - 1).toText(), 0, 1));
    }
    PlaceLocator locator = new PlaceLocator(new PlaceShapes(places).all().iterator());
    long[] positions = new long[5000];
    long[] expected = new long[positions.length];
    for (int i = 0; i < positions.length; i++) {
      int reach = (int) Math.pow(10, random.nextDouble(3, 8));
      int x = random.nextInt(-reach, reach);
      int y = random.nextInt(-reach, reach);
      Coordinate position = new Coordinate((x + 0.5) / 1e7, (y + 0.5) / 1e7);
      long ids = 0;
      for (int id = outlines.size(); id >= 1; id--) {
        ids = isContained(position, outlines.get(id - 1)) ? ids << 17 | id : ids;
      }
      positions[i] = (long) y << Integer.SIZE | Integer.toUnsignedLong(x);
      expected[i] = ids & ((1L << 3 * 17) - 1);
      assertThat(locator.at(x, y, 0)).isEqualTo(expected[i]);
    }

    long[] found = new long[positions.length];
    locator.locate(positions, positions.length, 0, found, new long[positions.length]);
    assertThat(found).isEqualTo(expected);
    locator.locate(positions, positions.length, 1, found, new long[positions.length]);
    assertThat(found).containsOnly(0);
  }

  private static Point point(double x, double y) {
    return new GeometryFactory().createPoint(new Coordinate(x, y));
  }

  @Test
  void withNoPlaceNothingIsWatched() {
    assertThat(new PlaceIndex(EPOCHS, List.of()).watches(0, 0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theSquaresAreThoseThatTheBoxesTouch(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Envelope> boxes =
        Stream.generate(
                () -> {
                  double x = random.nextDouble(-0.5, 0.5);
                  double y = random.nextDouble(-0.5, 0.5);
                  return new Envelope(x, x + random.nextDouble(0.4), y, y + random.nextDouble(0.4));
                })
            .limit(6)
            .toList();
    SquareSet squares = new SquareSet(boxes);
    double side = 4096 / 1e7;
    for (int i = 0; i < 20_000; i++) {
      int x = random.nextInt(-10_000_000, 10_000_000);
      int y = random.nextInt(-10_000_000, 10_000_000);
      Envelope square =
          new Envelope(
              (x >> 12) * side, ((x >> 12) + 1) * side, (y >> 12) * side, ((y >> 12) + 1) * side);
      assertThat(squares.holds(x, y)).isEqualTo(boxes.stream().anyMatch(square::intersects));
    }
  }
}
