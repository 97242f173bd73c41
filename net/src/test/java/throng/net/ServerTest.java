package throng.net;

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

class ServerTest extends RigTest {
  private static final Method<byte[], byte[]> BREAK = Rig.method(201);

  /** A node in a process of its own, which leaves a file when it is closed. */
  static final class Child {
    public static void main(String[] arguments) throws IOException {
      Server.run(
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
                return new Rig.Idle().status();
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
    Node node = rig.node("s1", Role.STORAGE);
    Process child = rig.spawn(node, Child.class, List.of());
    assertThatIOException()
        .isThrownBy(() -> rig.start(node, (context, http) -> {}))
        .withMessageContaining("in use by a running node");

    child.destroy();
    child.waitFor();
    assertThat(rig.folder("s1/data/closed")).exists();
    assertThat(rig.start(node, (context, http) -> {}).server().failure()).isNotDone();
  }

  @Test
  void taskThatThrowsHaltsTheProcess() throws Exception {
    Node node = rig.node("s1", Role.STORAGE);
    Network operator = rig.endpoint("op", Role.OPERATOR).network();
    Process child = rig.spawn(node, Child.class, List.of());
    operator.call(node, BREAK, new byte[0], Rig.PATIENCE_MILLIS);
    assertThat(child.waitFor()).isEqualTo(1);
    assertThat(rig.folder("s1/data/closed")).doesNotExist();
  }

  @Test
  void takenPortIsNamedAndLeavesNothingHeld() throws IOException {
    Node node = rig.node("s1", Role.STORAGE);
    try (ServerSocket taken =
        new ServerSocket(node.httpPort(), 1, InetAddress.getLoopbackAddress())) {
      assertThatIOException()
          .isThrownBy(() -> rig.start(node, (context, http) -> {}))
          .withMessageContaining("can't listen on 127.0.0.1:" + taken.getLocalPort());
    }
    assertThat(rig.start(node, (context, http) -> {}).server().failure()).isNotDone();
  }

  @Test
  void settingsRoundTripAndOffsetTheClock() throws IOException {
    Node node = rig.node("s1", Role.STORAGE);
    long hour = 3_600_000;
    Settings settings =
        new Settings(
            "s1", Rig.PARAMETERS, Rig.catalog(1, List.of(node)), "", Map.of("a:1", "b:2"), hour);
    settings.write(rig.folder("s1"));
    NodeContext context = rig.start(node, (given, http) -> {}).context();
    assertThat(context.settings()).isEqualTo(settings);
    long before = System.currentTimeMillis();
    assertThat(context.loop().wallMillis() - hour).isBetween(before, System.currentTimeMillis());
  }

  @Test
  void aFolderWithTheRetiredSettingOpens() throws IOException {
    rig.node("s1", Role.STORAGE);
    Path folder = rig.folder("s1");
    Settings plain = Settings.read(folder);
    Path file = folder.resolve(Settings.FILE);
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    json.withObject("/parameters").put("revisedFrom", "2027-03-01T00:00:00Z");
    Files.write(file, Json.write(json));

    assertThat(Settings.read(folder)).isEqualTo(plain);
  }

  @Test
  void everyProblemInTheSettingsIsNamed() throws IOException {
    Node node = rig.node("s1", Role.STORAGE);
    Path file = rig.folder("s1").resolve(Settings.FILE);
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    json.put("lsten", "x").remove("name");
    json.withObject("/parameters").put("k", 1).put("graceMillis", -1);
    json.withObject("/routes").put("a:1", "nowhere");
    json.withObject("/catalog/nodes/0").put("port", 70_000);
    Files.write(file, Json.write(json));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> rig.start(node, (context, http) -> {}))
        .withMessageContainingAll(
            "name is missing",
            "lsten is not a setting",
            "k must be",
            "grace must be",
            "must both be host:port",
            "can't have port 70000");

    Files.writeString(file, "{\n\"name\": }");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Settings.read(rig.folder("s1")))
        .withMessageContaining("settings.json, line 2");
  }
}
