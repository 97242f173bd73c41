package throng.net.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import throng.model.Node;
import throng.model.Role;
import throng.net.AbstractNetTest;
import throng.net.NetFixture;
import throng.net.loop.NettyLoop;
import throng.net.node.ClientEndpoint;

class NameResolverTest extends AbstractNetTest {
  private static final int MORE_THAN_THE_WORKERS = 50;

  private final CountDownLatch stuck = new CountDownLatch(1);

  @Test
  void lookUpsShareNoThreadsWithOtherWork() throws Exception {
    Node node = fixture.start("s1", Role.STORAGE).node();
    Node named = new Node("s1", Role.STORAGE, "localhost", node.port(), "", false, false);
    ClientEndpoint endpoint = fixture.endpoint("g1", Role.GATEWAY);
    fixture.keep((AutoCloseable) stuck::countDown);
    for (int i = 0; i < MORE_THAN_THE_WORKERS; i++) {
      endpoint.loop().when(endpoint.loop().offload(this::block), done -> {}, failure -> {});
    }

    assertThat(NetFixture.echo(endpoint.network(), named, 1).join()).hasSize(1);
  }

  @Test
  void aSilentNameIsLookedUpOnceAtATimeAndHoldsUpNoOther() {
    NettyLoop loop = fixture.keep(new NettyLoop(0, Throwable::printStackTrace));
    AtomicInteger lookUps = new AtomicInteger();
    NameResolver names =
        new NameResolver(
            loop,
            host -> {
              if (host.equals("silent")) {
                lookUps.incrementAndGet();
                block();
                throw new UnknownHostException(host);
              }
              return InetAddress.getLoopbackAddress();
            });
    List<CompletableFuture<InetAddress>> waiting = new ArrayList<>();
    for (int i = 0; i < MORE_THAN_THE_WORKERS; i++) {
      waiting.add(resolve(loop, names, "silent"));
    }
    assertThat(resolve(loop, names, "other").join()).isEqualTo(InetAddress.getLoopbackAddress());

    stuck.countDown();
    assertThat(waiting).noneMatch(NetFixture::succeeds);
    assertThat(lookUps).hasValue(1);
    assertThat(NetFixture.succeeds(resolve(loop, names, "silent"))).isFalse();
    assertThat(lookUps).as("a failure is not kept").hasValue(2);
  }

  private static CompletableFuture<InetAddress> resolve(
      NettyLoop loop, NameResolver names, String host) {
    return CompletableFuture.completedFuture(host).thenComposeAsync(names::resolve, loop);
  }

  private boolean block() {
    Uninterruptibles.awaitUninterruptibly(stuck);
    return true;
  }
}
