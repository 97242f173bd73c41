package throng.gateway.map;

import java.nio.file.FileSystem;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.gateway.partner.Caller;
import throng.gateway.question.Problem;
import throng.model.Catalog;
import throng.net.http.Response;

/** Gives the page its {@link BaseMap}. It needs a key, since a tile address may hold a token. */
public record BaseMapRoute(Supplier<Catalog> catalog, FileSystem files) {
  public static final String PATH = "/map/base";

  private static final Logger LOG = LoggerFactory.getLogger(BaseMapRoute.class);

  /** The largest file then costs what a default key may spend in a second. */
  private static final double BYTES_PER_COST = 4096;

  public CompletableFuture<Response> answer(Caller caller) {
    BaseMap map = BaseMap.of(catalog.get());
    return caller
        .readOn(() -> response(map))
        .thenApply(
            response -> {
              caller.charge(response.body().length / BYTES_PER_COST);
              return response;
            });
  }

  private Response response(BaseMap map) {
    try {
      return Response.json(200, map.describe(files));
    } catch (IllegalArgumentException e) {
      LOG.warn("The base map can't be served: {}", e.getMessage());
      throw Problem.unavailable("this gateway can't read the base map");
    }
  }
}
