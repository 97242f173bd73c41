package throng.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ReservedPortsTest {
  private static final int PROCESSES = 50;

  @Test
  void aStoppedClustersPortsAreNotSoonGivenToAnother() throws Exception {
    Set<Integer> given = new HashSet<>();
    for (int cluster = 0; cluster < 100; cluster++) {
      try (ReservedPorts ports = ReservedPorts.reserve(24)) {
        for (int port = ports.first(); port < ports.first() + 24; port++) {
          assertThat(given.add(port)).as("port %d is new", port).isTrue();
        }
      }
    }
  }

  @Test
  void norAreTheyOnceAllOthersHaveBeen(@TempDir Path cluster) throws Exception {
    int kept;
    try (ReservedPorts ports = ReservedPorts.reserve(1)) {
      kept = ports.first();
      ReservedPorts.keep(kept, cluster);
    }
    for (int other = 0; other <= ReservedPorts.CHOICE / 24; other++) {
      try (ReservedPorts ports = ReservedPorts.reserve(24)) {
        assertThat(kept - ports.first()).matches(offset -> offset < 0 || offset >= 24);
      }
    }
  }

  @Test
  void aPortWithAServerIsNotFree() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(ReservedPorts.isFree(loopback(server.getLocalPort()))).isFalse();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aPortStaysFreeWhileAnotherThreadStartsProcesses() throws Exception {
    FutureTask<Void> starting =
        new FutureTask<>(
            () -> {
              for (int i = 0; i < PROCESSES; i++) {
                new ProcessBuilder("true").start().waitFor();
              }
              return null;
            });
    try (ReservedPorts ports = ReservedPorts.reserve(1)) {
      new Thread(starting).start();
      do {
        assertThat(ReservedPorts.isFree(loopback(ports.first()))).isTrue();
      } while (!starting.isDone());
    }
    starting.get();
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
