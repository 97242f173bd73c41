package throng.net.rpc;

import com.google.common.net.InetAddresses;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Looks host names up. That can block for as long as a name server is silent, so each name gets a
 * thread of its own, and one look-up at a time.
 */
final class NameResolver {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("names", true));

  private final Executor loop;
  private final Lookup lookup;
  private final Map<String, CompletableFuture<InetAddress>> underWay = new HashMap<>();

  interface Lookup {
    InetAddress find(String host) throws UnknownHostException;
  }

  NameResolver(Executor loop, Lookup lookup) {
    this.loop = loop;
    this.lookup = lookup;
  }

  /** To be called on the loop, where it completes. */
  CompletableFuture<InetAddress> resolve(String host) {
    if (InetAddresses.isInetAddress(host)) {
      return CompletableFuture.supplyAsync(() -> InetAddresses.forString(host), loop);
    }
    return underWay.computeIfAbsent(
        host,
        unused ->
            CompletableFuture.supplyAsync(() -> find(host), THREADS)
                .whenCompleteAsync((address, failure) -> underWay.remove(host), loop));
  }

  private InetAddress find(String host) {
    try {
      return lookup.find(host);
    } catch (UnknownHostException e) {
      throw new CompletionException(e);
    }
  }
}
