package throng.net.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Json;
import throng.model.Node;
import throng.model.Output;
import throng.model.Role;
import throng.net.NetFixture;
import throng.net.tls.Identity;

class VersionCheckTest {
  private static final int OWN = Build.newestVersion();
  private static final String TOO_OLD = Build.tooOldFor(OWN + 1);
  private static final Identity PROXY = new Identity("p1", Role.PROXY);
  private static final Catalog CATALOG =
      NetFixture.catalog(
          1,
          IntStream.range(0, 4)
              .mapToObj(i -> new Node("s" + i, Role.STORAGE, "", 1, "", false, false))
              .toList());

  private final List<String> stops = new ArrayList<>();
  @TempDir Path data;

  @Test
  void aLaterReleaseIsCalledUntilTheVersionIsRaisedAndByAFeedAfterwardsToo() {
    VersionCheck operator = VersionCheck.ofClient(Role.OPERATOR, CATALOG);
    VersionCheck feed = VersionCheck.ofClient(Role.FEED, CATALOG);

    assertThat(operator.refusal(PROXY, greeting(OWN + 1, OWN))).isEmpty();
    assertThat(operator.refusal(PROXY, greeting(OWN + 1, OWN + 1))).contains(TOO_OLD);
    assertThat(feed.refusal(PROXY, greeting(OWN + 1, OWN + 1))).isEmpty();
  }

  @Test
  void onlyThePreviousReleaseRunsBesideThisOne() throws IOException {
    assertThat(node().refusal(PROXY, greeting(Build.PREVIOUS_VERSION, 5))).isEmpty();
    assertThat(node().refusal(PROXY, greeting(Build.PREVIOUS_VERSION - 1, 5)).orElseThrow())
        .contains("only the previous release");
  }

  @Test
  void aNodeThatStatesNoVersionIsNotCalled() throws IOException {
    assertThat(node().refusal(PROXY, Json.MAPPER.createObjectNode()).orElseThrow())
        .contains("upgrade it");
  }

  @Test
  void onlyTheWordOfMostStorageServersStopsANode() throws IOException {
    VersionCheck node = node();
    for (String server : List.of("s0", "s1", "s1", "s0")) {
      assertThat(node.refusal(new Identity(server, Role.STORAGE), greeting(OWN + 1, OWN + 1)))
          .isPresent();
    }
    assertThat(stops).isEmpty();
    assertThat(node.clusterVersion()).isEqualTo(CatalogPart.CLUSTER_VERSION.absent());

    assertThat(node.refusal(new Identity("s2", Role.STORAGE), greeting(OWN + 1, OWN + 1)))
        .isPresent();
    assertThat(stops).containsExactly(TOO_OLD);
  }

  @Test
  void aDiskOfALaterVersionIsRefusedButNotOneWhoseRecordIsDamaged() throws IOException {
    byte[] record = VersionCheck.FORMAT.wrap(new Output().unsigned(OWN + 1).toByteArray());
    Files.write(data.resolve(VersionCheck.FILE), record);
    assertThatThrownBy(this::node).hasMessage(data + ": " + TOO_OLD);

    record[record.length - 1]++;
    Files.write(data.resolve(VersionCheck.FILE), record);
    VersionCheck node = node();
    node.learn(CATALOG.with(CatalogPart.CLUSTER_VERSION, OWN + 1));
    node.learn(CATALOG);
    node.keepRecorded(data);
    assertThatThrownBy(this::node).hasMessage(data + ": " + TOO_OLD);
  }

  @Test
  void aCallDoesNotHideThatItsCatalogIsTooNew() {
    Codec<Catalog> codec = Codec.cbor(Catalog.class);
    ByteBuf bytes = Unpooled.buffer();
    codec.write(CATALOG.with(CatalogPart.CLUSTER_VERSION, OWN + 1), bytes);

    assertThatThrownBy(() -> codec.read(bytes)).hasMessage(TOO_OLD);
  }

  private VersionCheck node() throws IOException {
    return VersionCheck.ofNode(Role.PROXY, CATALOG, data, stops::add);
  }

  private static JsonNode greeting(int newest, int cluster) {
    return Json.MAPPER
        .createObjectNode()
        .put("newestVersion", newest)
        .put("clusterVersion", cluster);
  }
}
