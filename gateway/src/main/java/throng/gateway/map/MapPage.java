package throng.gateway.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Supplier;
import throng.model.Catalog;
import throng.net.http.Response;
import throng.net.http.Routes;

/**
 * The map page's files. They hold no data, so they need no key. Each is read once and has a route
 * of its own, so no path in a request ever names a resource.
 */
public final class MapPage {
  /**
   * The page holds an API key: it may run only these files, and talk only to its gateway. Pictures
   * may also come from the host of the operator's tiles.
   */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'%s; "
          + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final String FOLDER = "throng/gateway/map/";

  private static final List<String> FILES =
      List.of(
          "address.js",
          "api.js",
          "areas.js",
          "basemap.js",
          "board.css",
          "board.js",
          "card.js",
          "chart.js",
          "counts.js",
          "events.js",
          "flowmap.js",
          "flows.css",
          "flows.js",
          "format.js",
          "freshness.js",
          "heat.js",
          "icon.svg",
          "labels.js",
          "layers.css",
          "main.js",
          "page.css",
          "places.js",
          "plot.js",
          "problems.js",
          "refresher.js",
          "regions.js",
          "signin.js",
          "sketch.js",
          "time.js",
          "timeline.js",
          "unit.js",
          "verdict.js",
          "view.js",
          "views.js");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private MapPage() {}

  /** Adds the page at {@code /}, and what it loads under {@code /map/}. */
  public static void serve(Routes http, Supplier<Catalog> catalog) throws IOException {
    Response page = response(FOLDER + "index.html");
    http.on(
        "GET",
        "/",
        request -> completedFuture(withPolicy(page, BaseMap.of(catalog.get()).tileOrigin())));
    for (String file : FILES) {
      serve(http, "/map/" + file, FOLDER + file);
    }
    serve(http, "/map/lib/leaflet.js", inWebJar("leaflet", "leaflet-src.esm.js"));
    serve(http, "/map/lib/leaflet.css", inWebJar("leaflet", "leaflet.css"));
    serve(http, "/map/lib/uplot.js", inWebJar("uplot", "uPlot.esm.js"));
    serve(http, "/map/lib/uplot.css", inWebJar("uplot", "uPlot.min.css"));
  }

  private static void serve(Routes http, String path, String resource) throws IOException {
    Response response = withPolicy(response(resource), Optional.empty());
    http.on("GET", path, request -> completedFuture(response));
  }

  private static Response response(String resource) throws IOException {
    String type = Objects.requireNonNull(TYPES.get(Files.getFileExtension(resource)));
    return Response.of(200, type, Resources.toByteArray(Resources.getResource(resource)))
        .withHeader("Referrer-Policy", "no-referrer")
        .withHeader("Cache-Control", "no-cache");
  }

  private static Response withPolicy(Response response, Optional<String> tileOrigin) {
    return response.withHeader(
        "Content-Security-Policy", POLICY.formatted(tileOrigin.map(" "::concat).orElse("")));
  }

  /** A WebJar's paths hold its version, which is read here so that only the pom states it. */
  private static String inWebJar(String library, String file) throws IOException {
    Properties pom = new Properties();
    String described = "META-INF/maven/org.webjars.npm/" + library + "/pom.properties";
    try (InputStream in = Resources.getResource(described).openStream()) {
      pom.load(in);
    }
    return "META-INF/resources/webjars/%s/%s/dist/%s"
        .formatted(library, pom.getProperty("version"), file);
  }
}
