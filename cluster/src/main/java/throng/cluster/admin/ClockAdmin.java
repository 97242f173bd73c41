package throng.cluster.admin;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Quorum;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.protocol.AdminProtocol;

/** The operator's say over the cluster's time. */
public final class ClockAdmin {
  private ClockAdmin() {}

  /** Moves the cluster's time to what most voters' machines say, and returns that time. */
  public static Instant accept(AdminClient admin) throws IOException {
    if (admin.parameters().clock() != ClockSource.WALL) {
      throw new IllegalArgumentException("this cluster's time follows its feeds, not a clock");
    }
    List<Node> voters =
        admin.status().nodes(Role.PROXY).stream()
            .map(ClusterStatus.Member::node)
            .filter(Node::voter)
            .toList();
    List<Long> times = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (Node voter : voters) {
      try {
        times.add(admin.call(voter, AdminProtocol.ACCEPT_CLOCKS, Empty.VALUE).millis());
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    if (!Quorum.reached(times.size(), voters.size())) {
      throw new IOException("too few proxies took it:\n" + String.join("\n", failures));
    }
    Instant accepted = Instant.ofEpochMilli(times.get(times.size() - 1));
    new AuditAdmin(admin).record("moved the cluster's time to " + accepted);
    return accepted;
  }
}
