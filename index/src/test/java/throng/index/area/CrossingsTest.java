package throng.index.area;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.index.IndexSamples.HALVERN;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.locationtech.jts.geom.Polygon;
import throng.model.Json;

/** Valid shapes that would have far more vertices than they were drawn with. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CrossingsTest {
  private static final int STREETS = 40;

  @Test
  void edgesThatRoundingMakesCrossAreRefusedBeforeTheyAreClipped() {
    assertThatThrownBy(() -> comb(100, 1e-13))
        .isInstanceOf(AreaException.class)
        .hasMessageContaining("within 0.1 mm");
  }

  @Test
  void aFewSuchEdgesAreMendedAndThoseACentimetreApartNeedNothing() {
    assertThat(comb(20, 1e-13).clipped()).isTrue();
    assertThat(comb(300, 1e-7).clipped()).isTrue();
  }

  @Test
  void theLimitIsForTheWholeAreaAndNotForEachPolygon() {
    assertThat(blocks(1).clipped()).isFalse();
    assertThatThrownBy(() -> blocks(2))
        .isInstanceOf(AreaException.class)
        .hasMessageContaining("meet more than 10000 times");
  }

  @Test
  void squaresSideBySideMeetOnceAtEachCorner() {
    int side = 44;
    double pitch = 1.0 / 1024;
    List<List<List<double[]>>> squares =
        IntStream.range(0, side * side)
            .mapToObj(i -> List.of(box(10 + i % side * pitch, 45 + i / side * pitch, pitch, pitch)))
            .toList();
    assertThat(read(squares).clipped()).isFalse();
  }

  @Test
  void copiesThatAllCrossAtTheSamePlacesAreTooTangled() {
    List<List<List<double[]>>> streets =
        block(10).stream().skip(1).map(street -> List.of(street)).toList();
    assertThat(read(copies(5, streets)).clipped()).isFalse();
    assertThatThrownBy(() -> read(copies(6, streets)))
        .isInstanceOf(AreaException.class)
        .hasMessageContaining("too tangled");
  }

  private static <T> List<T> copies(int times, List<T> polygons) {
    return Collections.nCopies(times, polygons).stream().flatMap(List::stream).toList();
  }

  @Test
  void aLaneThatCrossesAnAvenueAtItsOwnMiddleIsNoIsland() {
    List<double[]> town = box(10, 45, 0.1, 0.1);
    List<double[]> avenue = box(10.01, 45.04, 0.08, 0.02);
    List<double[]> lane = box(10.049, 45.01, 0.002, 0.08);

    Polygon left = (Polygon) read(List.of(List.of(town, avenue, lane))).geometry();

    assertThat(left.getNumInteriorRing()).isOne();
  }

  @Test
  void holesThatAllShareACornerAreRefusedBeforeTheyAreValidated() {
    assertThat(read(List.of(townWithFan(300))).clipped()).isFalse();
    assertThatThrownBy(() -> read(List.of(townWithFan(800))))
        .isInstanceOf(AreaException.class)
        .hasMessageContaining("too tangled");
  }

  @Test
  void soAreLongSliversSideBySideThatNeverMeet() {
    List<List<List<double[]>>> slivers =
        IntStream.range(0, 800)
            .mapToDouble(i -> 10 + i * 1e-6)
            .mapToObj(
                west ->
                    List.of(
                        List.of(
                            new double[] {west, 45},
                            new double[] {west + 5e-7, 45},
                            new double[] {west + 0.01, 45.01})))
            .toList();

    assertThatThrownBy(() -> read(slivers))
        .isInstanceOf(AreaException.class)
        .hasMessageContaining("too tangled");
  }

  @Test
  void soIsASquareSpiralWhoseTurnsLieInEachOthersCorners() {
    assertThat(spiral(50, 1e-7).clipped()).isTrue();
    assertThatThrownBy(() -> spiral(500, 1e-7))
        .isInstanceOf(AreaException.class)
        .hasMessageContaining("too tangled");
  }

  @Test
  void edgesThatRoundingLaysOnEachOtherAreRefusedBeforeTheyAreClipped() {
    assertThatThrownBy(() -> spiral(50, 1e-13))
        .isInstanceOf(AreaException.class)
        .hasMessageContaining("within 0.1 mm");
  }

  /** A band that winds inwards, over the service area's edge. */
  private static Area spiral(int turns, double gap) {
    double west = HALVERN.rules().bounds().east() - 0.001;
    List<double[]> outer = new ArrayList<>();
    List<double[]> inner = new ArrayList<>();
    for (int i = 0; i < 2 * turns; i++) {
      List<double[]> turn =
          box(west + i * gap, 45 + i * gap, 0.002 - 2 * i * gap, 0.002 - 2 * i * gap);
      turn.get(0)[0] -= 2 * gap;
      (i % 2 == 0 ? outer : inner).addAll(turn);
    }
    outer.addAll(Lists.reverse(inner));
    return read(List.of(List.of(outer)));
  }

  private static List<List<double[]>> townWithFan(int holes) {
    List<List<double[]>> rings = new ArrayList<>(List.of(box(9.99, 44.99, 0.02, 0.02)));
    for (int i = 0; i < holes; i++) {
      rings.add(List.of(new double[] {10, 45}, onRim(i, holes), onRim(i + 0.5, holes)));
    }
    return rings;
  }

  private static double[] onRim(double step, int steps) {
    double angle = 2 * Math.PI * step / steps;
    return new double[] {10 + 0.005 * Math.cos(angle), 45 + 0.005 * Math.sin(angle)};
  }

  /** One simple ring over the service area's edge, with slanted teeth so many degrees apart. */
  private static Area comb(int teeth, double gap) {
    double west = HALVERN.rules().bounds().east() - 0.003;
    Random random = new Random(1);
    List<double[]> ring = new ArrayList<>();
    for (int i = 0; i < 2 * teeth; i++) {
      double along = i % 2 * 0.004 + random.nextDouble(0.001);
      ring.add(new double[] {west + along, 45 + 0.37 * along + i * gap});
    }
    ring.add(new double[] {ring.get(ring.size() - 1)[0], 45.01});
    ring.add(new double[] {west - 0.01, 45.01});
    ring.add(new double[] {west - 0.01, 44.99});
    ring.add(new double[] {ring.get(0)[0], 44.99});
    return read(List.of(List.of(ring)));
  }

  /** Each is a polygon whose holes are streets, which cross 6,400 times. */
  private static Area blocks(int count) {
    return read(IntStream.range(0, count).mapToObj(i -> block(10 + i * 0.01)).toList());
  }

  private static List<List<double[]>> block(double west) {
    double pitch = 1e-4;
    double side = STREETS * pitch;
    List<List<double[]>> rings = new ArrayList<>();
    rings.add(box(west - pitch, 45 - pitch, side + 2 * pitch, side + 2 * pitch));
    for (int i = 0; i < STREETS; i++) {
      rings.add(box(west + (i + 0.5) * pitch, 45, pitch / 4, side));
      rings.add(box(west, 45 + (i + 0.5) * pitch, side, pitch / 4));
    }
    return rings;
  }

  private static List<double[]> box(double west, double south, double width, double height) {
    return List.of(
        new double[] {west, south},
        new double[] {west + width, south},
        new double[] {west + width, south + height},
        new double[] {west, south + height});
  }

  private static Area read(List<List<List<double[]>>> polygons) {
    Map<String, Object> area = Map.of("type", "MultiPolygon", "coordinates", polygons);
    return Area.read(HALVERN, Json.MAPPER.valueToTree(area), "area");
  }
}
