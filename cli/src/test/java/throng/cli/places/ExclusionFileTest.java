package throng.cli.places;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import picocli.CommandLine;
import throng.model.Bounds;
import throng.model.Wgs84;

class ExclusionFileTest {
  @TempDir private Path folder;

  @Test
  void featuresOfOneNameAreOneExclusion() throws IOException {
    Map<String, Geometry> shapes = read(point("10.1,45.1"), point("10.2,45.2"));

    assertThat(shapes).containsOnlyKeys("Clinic");
    assertThat(shapes.get("Clinic").getNumGeometries()).isEqualTo(2);
  }

  @Test
  void aFeatureThatWouldExcludeNothingRefusesTheFile() {
    assertThatThrownBy(() -> read(point("10.1,45.1"), point("45.2,10.2"), feature("null")))
        .hasMessageContaining("features[1]: 'Clinic' is outside the service area")
        .hasMessageContaining("features[2], which has no geometry");
  }

  @Test
  void aRadiusIsReadInItsUnitAndNeverPassedOver() throws IOException {
    String point = point("10.1,45.1");
    String hut =
        feature(
            "{'type':'Polygon','coordinates':[[[10.1,45.1],[10.101,45.1],[10.1,45.101],[10.1,45.1]]]}");

    assertThat(read(point.replace("'name'", "'radius':1.5,'radius_units':'km','name'")))
        .isEqualTo(read(point.replace("'name'", "'radius':1500,'name'")));
    assertThatThrownBy(() -> read(hut.replace("'name'", "'radius':1500,'name'")))
        .hasMessageContaining("radius");
  }

  @Test
  void aUnitThatIsApartFromItsRadiusOrMisnamedIsNotPassedOver() {
    String circle = feature("{'type':'Point','coordinates':[10.1,45.1],'radius':1.5}");
    String point = point("10.1,45.1").replace("'name'", "'radius':1.5,'name'");

    assertThatThrownBy(() -> read(circle.replace("'name'", "'radius_units':'km','name'")))
        .hasMessageContaining("radius_units");
    assertThatThrownBy(() -> read(point.replace("'name'", "'distance_unit':'km','name'")))
        .hasMessageContaining("distance_unit");
  }

  @Test
  void aUnitMayBeInThePlural() throws IOException {
    String point = point("10.1,45.1");

    assertThat(read(point.replace("'name'", "'radius':1.5,'units':'kms','name'")))
        .isEqualTo(read(point.replace("'name'", "'radius':1500,'name'")));
  }

  @Test
  void fiftyMetresAroundAnOutlineAreExcludedToo() throws IOException {
    Geometry ground =
        read(feature(
                "{'type':'Polygon','coordinates':[[[10.1,45.1],[10.101,45.1],[10.1,45.101],[10.1,45.1]]]}"))
            .get("Clinic");
    for (int degrees = 0; degrees < 360; degrees += 5) {
      double east = Math.sin(Math.toRadians(degrees)) / Wgs84.metresPerDegreeOfLongitude(45.1);
      double north = Math.cos(Math.toRadians(degrees)) / Wgs84.metresPerDegreeOfLatitude(45.1);
      assertThat(holds(ground, 10.1 + 50 * east, 45.1 + 50 * north)).isTrue();
      assertThat(holds(ground, 10.1 + 170 * east, 45.1 + 170 * north)).isFalse();
    }
  }

  private static boolean holds(Geometry ground, double lon, double lat) {
    return ground.covers(ground.getFactory().createPoint(new Coordinate(lon, lat)));
  }

  private static String point(String position) {
    return feature("{'type':'Point','coordinates':[" + position + "]}");
  }

  private static String feature(String geometry) {
    return "{'type':'Feature','properties':{'name':'Clinic'},'geometry':" + geometry + "}";
  }

  private Map<String, Geometry> read(String... features) throws IOException {
    String json = "{'type':'FeatureCollection','features':[" + String.join(",", features) + "]}";
    Path file = Files.writeString(folder.resolve("ground.geojson"), json.replace('\'', '"'));
    return CommandLine.populateCommand(new ExclusionFile(), file.toString(), "--radius", "60")
        .read(new Bounds(10, 45, 11, 46));
  }
}
