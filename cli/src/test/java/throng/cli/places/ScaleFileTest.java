package throng.cli.places;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;

class ScaleFileTest {
  private static final Bounds SERVED = new Bounds(9, 44, 12, 47);

  @TempDir Path home;
  private final List<String> notes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {"'scale':2.6", "'FACTOR':'2.60'", "'Scale ':' 2,6'", "'scale':2.6,'factor':null"})
  void aFactorIsReadAsProgramsSaveIt(String properties) throws IOException {
    assertThat(read(square(10, 1, properties))).map(ScaleFile.Zone::factor).containsExactly(2.6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'share':0.4",
        "'scale':0.4",
        "'scale':'2,600'",
        "'scale':'40%'",
        "'scale':null",
        "'scale':2,'factor':3"
      })
  void anUnclearFactorIsRefusedWithItsPlaceInTheFile(String properties) {
    assertThatThrownBy(() -> read(square(10, 1, "'scale':2"), square(11, 1, properties)))
        .hasMessageContaining("features[1].properties");
  }

  @Test
  void theSmallerOfTwoZonesKeepsTheirGroundAndOneFarAwayIsLeftOut() throws IOException {
    List<ScaleFile.Zone> zones =
        read(
            square(10, 1, "'scale':2"),
            square(10.25, 0.5, "'scale':4"),
            square(50, 1, "'scale':9"));

    assertThat(zones)
        .map(zone -> zone.factor() + " " + zone.shape().getArea())
        .containsExactly("4.0 0.25", "2.0 0.75");
    assertThat(notes).singleElement().asString().contains("left out 1 of 3");
    assertThatThrownBy(() -> read(square(10, 1, "'scale':2"), square(10, 1, "'scale':3")))
        .hasMessageContaining("same outline");
    assertThatThrownBy(() -> read(square(50, 1, "'scale':2")))
        .hasMessageContaining("longitude first");
  }

  private static String square(double west, double side, String properties) {
    return "{'type':'Feature','properties':{%1$s},'geometry':{'type':'Polygon','coordinates':[[[%2$s,45],[%3$s,45],[%3$s,%4$s],[%2$s,%4$s],[%2$s,45]]]}}"
        .formatted(properties, west, west + side, 45 + side);
  }

  private List<ScaleFile.Zone> read(String... features) throws IOException {
    String json =
        "{'type':'FeatureCollection','features':[%s]}".formatted(String.join(",", features));
    return ScaleFile.read(
        Files.writeString(home.resolve("zones.geojson"), json.replace('\'', '"')),
        SERVED,
        notes::add);
  }
}
