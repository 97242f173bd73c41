package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.gateway.map.BaseMap;
import throng.gateway.map.MapPage;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;

/** How the page is served. What it does is tested in a browser, by the cli module's PartnerIT. */
class MapPageTest {
  private final Routes routes = new Routes();
  private Catalog catalog = new Catalog(1, List.of(), List.of(), List.of(), List.of());

  @BeforeEach
  void serve() throws IOException {
    MapPage.serve(routes, () -> catalog);
  }

  private Response get(String path) {
    return routes.handle(Request.of("GET", path, Map.of(), new byte[0])).join();
  }

  @Test
  void everyFileOfThePageIsServedWithoutAKeyUnderAStrictPolicy() throws Exception {
    Path index = Path.of(Resources.getResource(MapPage.class, "index.html").toURI());
    try (Stream<Path> files = Files.list(index.getParent())) {
      for (Path file : files.filter(one -> !one.toString().endsWith(".class")).toList()) {
        Response response = get(file.equals(index) ? "/" : "/map/" + file.getFileName());

        assertThat(response.body()).as("%s", file).isEqualTo(Files.readAllBytes(file));
        assertThat(response.headers().get("Content-Security-Policy"))
            .startsWith("default-src 'none'")
            .doesNotContain("unsafe", "*", ":");
      }
    }
  }

  @Test
  void onlyPicturesMayComeFromTheHostOfTheOperatorsTiles() {
    catalog =
        catalog.with(CatalogPart.BASE_MAP, "https://{s}.example.com/{z}/{x}/{y}.png?t=secret");

    assertThat(get("/").headers().get("Content-Security-Policy"))
        .contains("img-src 'self' https://*.example.com;")
        .containsOnlyOnce("example")
        .doesNotContain("secret");
  }

  @Test
  void aBaseMapThatThePageCouldNotDrawIsRefused(@TempDir Path folder) throws IOException {
    Path metres =
        Files.writeString(
            folder.resolve("utm.json"),
            "\uFEFF{\"features\": [{\"geometry\": {\"coordinates\": [[500000, 4980000]]}}]}");

    Map.of(
            "https://example.com/tiles",
            "must be like",
            "https://example.com;script-src/{z}/{x}/{y}",
            "must be like",
            "https://example.com/{z}/{x}/{y}?key={key}",
            "must be like",
            folder.resolve("none").toString(),
            "no file",
            metres.toString(),
            "EPSG:4326")
        .forEach(
            (typed, cause) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> BaseMap.checked(typed))
                    .withMessageContaining(cause));
  }

  @Test
  void nothingElseOnTheClassPathIsServed() {
    assertThat(get("/map/MapPage.class").status()).isEqualTo(404);
    assertThat(get("/map/../openapi.json").status()).isEqualTo(404);
  }
}
