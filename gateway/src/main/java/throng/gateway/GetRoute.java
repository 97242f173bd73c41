package throng.gateway;

import java.util.concurrent.CompletableFuture;
import throng.gateway.partner.Caller;
import throng.gateway.question.Address;
import throng.gateway.question.Problem;
import throng.net.http.Request;
import throng.net.http.Response;

/** A route whose question is in the address of a GET. */
record GetRoute(RequestPipeline.Handler route) implements RequestPipeline.Handler {
  @Override
  public void check(Request request) {
    route.check(Address.asBody(request));
  }

  /** A layer must show the newest counts, and a shared cache must keep no key's. */
  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    return route
        .handle(caller, Address.asBody(request))
        .thenApply(response -> response.withHeader("Cache-Control", "no-store"));
  }

  /** Nothing of an address with a parameter that is not ours, since that may hold a key. */
  @Override
  public byte[] audited(Request request) {
    try {
      return Address.asBody(request).body();
    } catch (Problem refused) {
      return new byte[0];
    }
  }
}
