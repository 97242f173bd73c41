package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import throng.model.Catalog;
import throng.model.KeyScope;
import throng.model.PartnerKey;

@Execution(ExecutionMode.CONCURRENT)
class LostSecretTest extends StubbedCluster {
  @Test
  void aKeyThatOneGatewayDoesNotHearOfIsGivenOrNotMade() throws IOException {
    Catalog old = catalog;
    run("proxy-1", "proxy-2", "gateway-1");
    run("gateway-2", () -> old);

    try {
      String secret =
          new KeyAdmin(cluster.admin()).create("harborline", 1, 1, KeyScope.UNLIMITED).secret();
      assertThat(catalog.keys()).map(PartnerKey::hash).contains(PartnerKey.hashOf(secret));
    } catch (IOException e) {
      assertThat(catalog.keys())
          .as("the keys after: %s", e)
          .map(PartnerKey::name)
          .doesNotContain("harborline");
    }
  }
}
