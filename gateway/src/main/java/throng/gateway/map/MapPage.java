package throng.gateway.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import throng.net.http.Response;
import throng.net.http.Routes;

/**
 * The map page's files. They hold no data, so they need no key. Each is read once and has a route
 * of its own, so no path in a request ever names a resource.
 */
public final class MapPage {
  /** The page holds an API key: it may run only these files, and talk only to its gateway. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
          + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final String FOLDER = "throng/gateway/map/";

  private static final List<String> FILES =
      List.of(
          "api.js",
          "areas.js",
          "chart.js",
          "counts.js",
          "format.js",
          "freshness.js",
          "heat.js",
          "icon.svg",
          "layers.css",
          "main.js",
          "page.css",
          "refresher.js",
          "regions.js",
          "signin.js",
          "sketch.js",
          "timeline.js",
          "view.js");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private MapPage() {}

  /** Adds the page at {@code /}, and what it loads under {@code /map/}. */
  public static void serve(Routes http) throws IOException {
    serve(http, "/", FOLDER + "index.html");
    for (String file : FILES) {
      serve(http, "/map/" + file, FOLDER + file);
    }
    serve(http, "/map/lib/leaflet.js", inWebJar("leaflet", "leaflet-src.esm.js"));
    serve(http, "/map/lib/leaflet.css", inWebJar("leaflet", "leaflet.css"));
    serve(http, "/map/lib/uplot.js", inWebJar("uplot", "uPlot.esm.js"));
    serve(http, "/map/lib/uplot.css", inWebJar("uplot", "uPlot.min.css"));
  }

  private static void serve(Routes http, String path, String resource) throws IOException {
    String type = Objects.requireNonNull(TYPES.get(Files.getFileExtension(resource)));
    Response response =
        Response.of(200, type, Resources.toByteArray(Resources.getResource(resource)))
            .withHeader("Content-Security-Policy", POLICY)
            .withHeader("Referrer-Policy", "no-referrer")
            .withHeader("Cache-Control", "no-cache");
    http.on("GET", path, request -> completedFuture(response));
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
