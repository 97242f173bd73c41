package throng.net.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.net.NetFixture.echo;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import throng.model.Node;
import throng.model.Role;
import throng.net.AbstractNetTest;
import throng.net.node.ClientEndpoint;

class LinkQuotaTest extends AbstractNetTest {
  @Test
  void aFeedForEachPartOfOneSourceLocksNoOtherOut() throws IOException {
    Node node = fixture.start("p1", Role.PROXY).node();
    ClientEndpoint feed = fixture.endpoint("feed", Role.FEED);
    for (int part = 0; part < 1024; part++) {
      fixture.keep(new RawLink(feed.credentials(), node));
    }

    assertThat(echo(feed.network(), node, 1).join()).hasSize(1);
  }

  @Test
  void aFullShareIsNamedUntilALinkCloses() {
    LinkQuota quota = new LinkQuota(512 << 20);
    for (int link = 0; link < 2048; link++) {
      assertThat(quota.problems()).isEmpty();
      quota.add(Role.FEED);
    }

    assertThat(quota.isFull(Role.FEED)).isTrue();
    assertThat(quota.isFull(Role.OPERATOR)).isFalse();
    assertThat(quota.problems()).singleElement().asString().contains("2048 connections from feeds");
    quota.remove(Role.FEED);
    assertThat(quota.problems()).isEmpty();
  }
}
