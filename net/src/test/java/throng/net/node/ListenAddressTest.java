package throng.net.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.net.InetAddresses;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.Settings;

/** No name is looked up, and nothing is bound. */
class ListenAddressTest {
  @ParameterizedTest
  @CsvSource({"127.0.1.1, 192.0.2.7", "127.0.0.1, 192.0.2.7", "127.0.1.1, 127.0.0.2"})
  void aNameThatIsLoopbackOnlyHereIsRefused(String own, String other) throws Exception {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> address("", own, other))
        .withMessageContainingAll("here.test", own, "/etc/hosts");
    assertThat(address("192.0.2.8", own, other)).isEqualTo("192.0.2.8");
  }

  @ParameterizedTest
  @CsvSource({"192.0.2.8, 192.0.2.7", "127.0.1.1, 127.0.1.1", "127.0.0.2, 127.0.0.3"})
  void anyOtherIsBound(String own, String other) throws Exception {
    assertThat(address("", own, other)).isEqualTo(own);
  }

  private static String address(String listen, String own, String other)
      throws UnknownHostException {
    Node self = new Node("storage-1", Role.STORAGE, "here.test", 7400, "a", false, false);
    Node peer = new Node("storage-2", Role.STORAGE, "there.test", 7403, "b", false, false);
    Settings settings =
        new Settings(
            self.name(),
            Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL),
            new Catalog(1, List.of(self, peer), List.of(), List.of(), List.of()),
            listen,
            Map.of(),
            0);
    Map<String, String> hosts = Map.of(self.host(), own, peer.host(), other);
    return ListenAddress.of(
            settings, self, host -> InetAddresses.forString(hosts.getOrDefault(host, host)))
        .getHostAddress();
  }
}
