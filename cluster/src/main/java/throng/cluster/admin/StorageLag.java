package throng.cluster.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Epochs;
import throng.model.Role;
import throng.net.node.NodeStatus;

/**
 * A storage server judges its share by the catalog and the manifests that it has. So its word that
 * all is well counts only if it has the newest that any other showed.
 */
record StorageLag(long catalog, long newest) {
  /** For an epoch or a catalog that was on its way to every server just as they were asked. */
  private static final Duration TIME_TO_ARRIVE = Duration.ofSeconds(2);

  /** These members, with a problem for each storage server that is behind and stays so. */
  static List<Member> noted(AdminClient admin, List<Member> asked) throws IOException {
    StorageLag lag =
        new StorageLag(
            asked.stream().mapToLong(AdminClient::version).max().orElse(-1),
            new ClusterStatus(asked)
                .nodes(Role.STORAGE).stream()
                    .map(Member::answer)
                    .filter(Objects::nonNull)
                    .mapToLong(NodeStatus::newest)
                    .max()
                    .orElse(Epochs.NONE));
    List<Member> members = new ArrayList<>(asked);
    Polling.until(
        TIME_TO_ARRIVE,
        () -> {
          members.replaceAll(at -> lag.of(at).isPresent() ? admin.ask(at.node()) : at);
          return members.stream().allMatch(member -> lag.of(member).isEmpty());
        });
    members.replaceAll(member -> lag.of(member).map(member::withProblem).orElse(member));
    return members;
  }

  private Optional<String> of(Member member) {
    NodeStatus answer = member.answer();
    if (answer == null || !member.well() || member.node().role() != Role.STORAGE) {
      return Optional.empty();
    }
    if (answer.catalog() < catalog) {
      return Optional.of("it has yet to get the newest catalog, and so to check its share");
    }
    return answer.newest() < newest
        ? Optional.of("it has yet to get the newest epochs")
        : Optional.empty();
  }
}
