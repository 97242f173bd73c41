package throng.gateway;

import java.util.Optional;
import throng.gateway.partner.Partners;
import throng.model.PartnerKey;
import throng.net.http.Request;
import throng.net.http.Response;

/** CORS: lets a browser give a key's answers to the web pages that its scope names. */
record CrossOrigin(Partners partners) {
  private static final String ORIGIN = "Origin";

  /** A preflight carries no key, so it passes if any key names the page. */
  Response preflight(Request request) {
    String origin = request.header(ORIGIN);
    if (origin == null || !partners.isOriginOfAnyKey(origin)) {
      return Response.problem(403, "Origin: no API key may be used from this web page");
    }
    return allow(origin, Response.of(200, "text/plain", new byte[0]))
        .withHeader("Access-Control-Allow-Headers", "Authorization, Content-Type, Last-Event-ID")
        .withHeader("Access-Control-Max-Age", "600");
  }

  /** Any key's page may read why a request was refused, and only the key's own its answer. */
  Response share(Request request, Optional<PartnerKey> key, Response response) {
    String origin = request.header(ORIGIN);
    if (origin == null) {
      return response;
    }
    boolean allowed =
        response.status() >= 400
            ? partners.isOriginOfAnyKey(origin)
            : key.filter(own -> own.scope().origins().contains(origin)).isPresent();
    return allowed
        ? allow(origin, response).withHeader("Access-Control-Expose-Headers", "Retry-After")
        : response;
  }

  private static Response allow(String origin, Response response) {
    return response.withHeader("Access-Control-Allow-Origin", origin).withHeader("Vary", ORIGIN);
  }
}
