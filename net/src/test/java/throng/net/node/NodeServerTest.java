package throng.net.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.model.Json;
import throng.model.Node;
import throng.model.Role;
import throng.net.AbstractNetTest;
import throng.net.NetFixture;
import throng.net.Settings;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;

class NodeServerTest extends AbstractNetTest {
  private static final RpcMethod<byte[], byte[]> BREAK = NetFixture.method(201);

  /** A node in a process of its own, which leaves a file when it is closed. */
  static final class Child {
    public static void main(String[] arguments) throws IOException {
      NodeServer.run(
          Path.of(arguments[0]),
          (context, credentials, http) -> {
            context
                .router()
                .answer(
                    BREAK,
                    bytes -> {
                      context.loop().execute(() -> List.of().get(0));
                      return bytes;
                    });
            return new Service() {
              @Override
              public NodeStatus status() {
                return new NetFixture.Idle().status();
              }

              @Override
              public void close() {
                context.data().resolve("closed").toFile().mkdir();
              }
            };
          });
    }
  }

  @Test
  void processHoldsItsFolderUntilSigtermClosesIt() throws Exception {
    Node node = fixture.node("s1", Role.STORAGE);
    Process child = fixture.spawn(node, Child.class, List.of());
    assertThatIOException()
        .isThrownBy(() -> fixture.start(node, (context, http) -> {}))
        .withMessageContaining("in use by a running node");

    child.destroy();
    child.waitFor();
    assertThat(fixture.folder("s1/data/closed")).exists();
    assertThat(fixture.start(node, (context, http) -> {}).server().failure()).isNotDone();
  }

  @Test
  void taskThatThrowsHaltsTheProcess() throws Exception {
    Node node = fixture.node("s1", Role.STORAGE);
    Network operator = fixture.endpoint("op", Role.OPERATOR).network();
    Process child = fixture.spawn(node, Child.class, List.of());
    operator.call(node, BREAK, new byte[0], NetFixture.TIMEOUT_MILLIS);
    assertThat(child.waitFor()).isEqualTo(1);
    assertThat(fixture.folder("s1/data/closed")).doesNotExist();
  }

  @Test
  void takenPortIsNamedAndLeavesNothingHeld() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    try (ServerSocket taken =
        new ServerSocket(node.httpPort(), 1, InetAddress.getLoopbackAddress())) {
      assertThatIOException()
          .isThrownBy(() -> fixture.start(node, (context, http) -> {}))
          .withMessageContaining("can't listen on 127.0.0.1:" + taken.getLocalPort());
    }
    assertThat(fixture.start(node, (context, http) -> {}).server().failure()).isNotDone();
  }

  @Test
  void settingsRoundTripAndOffsetTheClock() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    long hour = 3_600_000;
    Settings settings =
        new Settings(
            "s1",
            NetFixture.PARAMETERS,
            NetFixture.catalog(1, List.of(node)),
            "",
            Map.of("a:1", "b:2"),
            hour);
    settings.write(fixture.folder("s1"));
    NodeContext context = fixture.start(node, (given, http) -> {}).context();
    assertThat(context.settings()).isEqualTo(settings);
    long before = System.currentTimeMillis();
    assertThat(context.loop().wallMillis() - hour).isBetween(before, System.currentTimeMillis());
  }

  @Test
  void aFolderWithTheRetiredSettingOpens() throws IOException {
    fixture.node("s1", Role.STORAGE);
    Path folder = fixture.folder("s1");
    Settings plain = Settings.read(folder);
    Path file = folder.resolve(Settings.FILE);
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    json.withObject("/parameters").put("revisedFrom", "2027-03-01T00:00:00Z");
    Files.write(file, Json.write(json));

    assertThat(Settings.read(folder)).isEqualTo(plain);
  }

  @Test
  void everyProblemInTheSettingsIsNamed() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    Path file = fixture.folder("s1").resolve(Settings.FILE);
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    json.put("lsten", "x").remove("name");
    json.withObject("/parameters").put("k", 1).put("graceMillis", -1);
    json.withObject("/routes").put("a:1", "nowhere");
    json.withObject("/catalog/nodes/0").put("port", 70_000);
    Files.write(file, Json.write(json));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> fixture.start(node, (context, http) -> {}))
        .withMessageContainingAll(
            "name is missing",
            "lsten is not a setting",
            "k must be",
            "grace must be",
            "must both be host:port",
            "can't have port 70000");

    Files.writeString(file, "{\n\"name\": }");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Settings.read(fixture.folder("s1")))
        .withMessageContaining("settings.json, line 2");
  }
}
