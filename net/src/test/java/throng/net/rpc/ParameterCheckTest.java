package throng.net.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.net.NetFixture.echo;
import static throng.net.NetFixture.eventually;
import static throng.net.NetFixture.failureOf;
import static throng.net.NetFixture.succeeds;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import throng.model.Json;
import throng.model.Node;
import throng.model.Role;
import throng.net.AbstractNetTest;
import throng.net.NetFixture;
import throng.net.Settings;
import throng.net.node.ClientEndpoint;
import throng.net.node.NodeServer;

class ParameterCheckTest extends AbstractNetTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bounds          | {"west": 9.5, "south": 44.0, "east": 10.0, "north": 45.0}
          k               | 21
          margin          | 0
          minCell         | 200
          maxCell         | 800
          speeds          | [1.4]
          epochMillis     | 5000
          graceMillis     | 0
          retentionMillis | 60000
          clock           | "FEED"
          """)
  void aNodeDoesNotStartOnDataThatWasWrittenUnderOthers(String name, String value)
      throws Exception {
    Node node = nodeBeside(Role.GATEWAY, fixture.start("s1", Role.STORAGE).node());
    start(node).server().close();
    byte[] settings = Files.readAllBytes(settingsOf("it"));

    edit("it", name, value);
    assertThatThrownBy(() -> start(node))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("but " + name + " is " + value.replace(" ", ""));

    Files.write(settingsOf("it"), settings);
    start(node);
  }

  @ParameterizedTest
  @EnumSource(names = {"PROXY", "STORAGE", "GATEWAY"})
  void anEmptyNodeWithWrongSettingsNeverBeginsItsJobAndCanBePutRight(Role role) throws Exception {
    Node node =
        nodeBeside(
            role,
            fixture.start("s1", Role.STORAGE).node(),
            fixture.start("s2", Role.STORAGE).node());
    edit("it", "k", "5");
    AtomicBoolean begun = new AtomicBoolean();

    assertThatThrownBy(() -> fixture.start(node, (context, http) -> begun.set(true)))
        .hasMessageContainingAll("s1 and s2", "k is 5 in settings.json and 20 at s");
    assertThat(begun).isFalse();

    edit("it", "k", "20");
    start(node);
    assertThat(recordOf("it")).exists();
  }

  @Test
  void aClusterWithNoCountryCanBeGivenOneButNotAnother() throws Exception {
    NetFixture.Running peer = fixture.start("s1", Role.STORAGE);
    Node node = nodeBeside(Role.GATEWAY, peer.node());
    start(node).server().close();
    peer.server().close();

    edit("s1", "country", "\"RU\"");
    edit("it", "country", "\"RU\"");
    start(peer.node());
    start(node).server().close();

    edit("it", "country", "\"IT\"");
    assertThatThrownBy(() -> start(node)).hasMessageContaining("but country is");
  }

  @Test
  void oneThatStartedAloneIsCutOffAndStopsOnceTwoDisagree() throws Exception {
    Node first = fixture.node("s1", Role.STORAGE);
    Node second = fixture.node("s2", Role.STORAGE);
    Node node = nodeBeside(Role.STORAGE, first, second);
    edit("it", "k", "5");
    NetFixture.Running wrong = start(node);
    NetFixture.Running right = start(first);
    start(second);

    assertThat(failureOf(echo(right.context().network(), node, 1))).hasMessageContaining("k is 20");
    assertThat(failureOf(echo(wrong.context().network(), first, 1))).hasMessageContaining("k is 5");
    assertThat(wrong.server().failure()).isNotDone();
    assertThat(succeeds(echo(wrong.context().network(), second, 1))).isFalse();
    eventually(wrong.server().failure()::isDone);
    assertThat(right.server().failure()).isNotDone();
    assertThat(recordOf("it")).doesNotExist();
  }

  @ParameterizedTest
  @EnumSource(names = {"FEED", "OPERATOR"})
  void aClientWithOtherParametersIsToldWhich(Role role) throws Exception {
    Node node = fixture.start("s1", Role.STORAGE).node();
    fixture.endpoint("client", role);
    edit("client", "epochMillis", "5000");

    Network network = fixture.keep(ClientEndpoint.open(fixture.folder("client"))).network();

    assertThat(failureOf(echo(network, node, 1)))
        .hasMessageContaining("epochMillis is 5000 in settings.json and 10000 at s1");
  }

  @Test
  void aDamagedRecordIsWrittenAgain() throws Exception {
    Node node = nodeBeside(Role.STORAGE, fixture.start("s1", Role.STORAGE).node());
    start(node).server().close();
    byte[] whole = Files.readAllBytes(recordOf("it"));
    Files.write(recordOf("it"), new byte[whole.length]);

    start(node);

    assertThat(recordOf("it")).hasBinaryContent(whole);
  }

  private Node nodeBeside(Role role, Node... others) throws IOException {
    Node node = fixture.node("it", role);
    List<Node> nodes = Lists.asList(node, others);
    new Settings("it", NetFixture.PARAMETERS, NetFixture.catalog(1, nodes), "", Map.of(), 0)
        .write(fixture.folder("it"));
    return node;
  }

  private NetFixture.Running start(Node node) throws IOException {
    return fixture.start(node, (context, http) -> {});
  }

  private void edit(String folder, String name, String value) throws IOException {
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(settingsOf(folder).toFile());
    json.withObject("/parameters").set(name, Json.MAPPER.readTree(value));
    Files.write(settingsOf(folder), Json.write(json));
  }

  private Path settingsOf(String folder) {
    return fixture.folder(folder).resolve(Settings.FILE);
  }

  private Path recordOf(String folder) {
    return fixture.folder(folder).resolve(NodeServer.DATA).resolve(ParameterCheck.FILE);
  }
}
