package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.TopologyRules;
import throng.model.Build;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.net.node.NodeStatus;
import throng.proxy.decisions.FeedSilenceDetector;

/** When a node may stop, and when an upgrade may finish. */
class UpgradeTest {
  private final Map<String, Member> members = new LinkedHashMap<>();

  @BeforeEach
  void allAreWell() {
    ClusterSpec.of(Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL))
        .withNodes(3, 4, 2)
        .nodes(1000)
        .forEach(node -> put(Member.answered(node, status(false))));
  }

  @Test
  void noHolderMayStopWhileAnotherIsCopyingOrSilent() {
    assertThat(obstacles("proxy-1")).isEmpty();

    put(Member.answered(node("proxy-2"), status(false, "is copying")));
    assertThat(obstacles("proxy-1")).containsExactly("proxy-2 is ready: is copying");

    put(Member.silent(node("storage-3"), "no link"));
    assertThat(obstacles("storage-1")).contains("storage-3 is silent: no link");
  }

  @Test
  void anIdleClusterWithAnOldCertificateAndADeadGatewayCanBeRestarted() {
    put(
        Member.answered(
            node("proxy-2"),
            status(false, FeedSilenceDetector.PROBLEM, NodeStatus.RENEWAL + "June")));
    put(Member.silent(node("gateway-1"), "no link"));

    assertThat(obstacles("proxy-1")).isEmpty();
  }

  /** One of three leaves each of the others half as much again. */
  @Test
  void noProxyMayStopIfAnotherLacksTheMemoryForItsShards() {
    put(Member.answered(node("proxy-2"), status(false).withPercentFull(60)));
    assertThat(obstacles("proxy-1")).isEmpty();

    put(Member.answered(node("proxy-2"), status(false).withPercentFull(70)));
    assertThat(obstacles("proxy-1"))
        .singleElement()
        .asString()
        .matches("proxy-2 would be at 10.% .*");
    assertThat(obstacles("proxy-2")).isEmpty();
    assertThat(obstacles("storage-1")).isEmpty();
  }

  @Test
  void aDrainedProxyMayStopButNoSecondOfThree() {
    drain("proxy-2", true);

    assertThat(obstacles("proxy-2")).isEmpty();
    assertThat(obstacles("proxy-1")).singleElement().asString().contains("would stop");
  }

  @Test
  void aGatewayMustBeDrainedBesideAnotherThatIsReady() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> obstacles("gateway-1"))
        .withMessageContaining("node drain gateway-1");
    drain("gateway-1", false);
    assertThat(obstacles("gateway-1")).containsExactly("gateway-1 is draining");
    drain("gateway-1", true);
    assertThat(obstacles("gateway-1")).isEmpty();
    put(Member.silent(node("gateway-2"), "no link"));
    assertThat(obstacles("gateway-1")).singleElement().asString().contains("gateway-2");
  }

  @Test
  void finishNamesEachNodeThatIsOldOrUnheard() {
    UpgradeAdmin.requireUpgraded(List.copyOf(members.values()));
    put(Member.silent(node("gateway-2"), "no link"));
    int version = Build.newestVersion();
    put(
        Member.answered(
            node("proxy-3"),
            new NodeStatus(
                true, false, 0, 1, false, List.of(), List.of(), "0.0.1", version, version, 0)));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> UpgradeAdmin.requireUpgraded(List.copyOf(members.values())))
        .withMessageContainingAll("gateway-2 is silent", "proxy-3 runs 0.0.1");
  }

  private List<String> obstacles(String name) {
    return StopCheck.obstacles(new ClusterStatus(List.copyOf(members.values())), name);
  }

  private void drain(String name, boolean done) {
    put(Member.answered(TopologyRules.with(node(name), node(name).voter(), true), status(done)));
  }

  private Node node(String name) {
    return members.get(name).node();
  }

  private void put(Member member) {
    members.put(member.name(), member);
  }

  private static NodeStatus status(boolean drained, String... problems) {
    return new NodeStatus(true, false, 0, 1, drained, List.of(problems));
  }
}
