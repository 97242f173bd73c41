package throng.cluster.folder;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;

class TopologyRulesTest {
  private static final ClusterSpec SPEC =
      ClusterSpec.of(Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL));

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 3", "5, 5", "9, 5"})
  void threeOrFiveProxiesVote(int proxies, int voters) {
    assertThat(SPEC.withNodes(proxies, 4, 1).nodes(7000))
        .filteredOn(Node::voter)
        .hasSize(voters)
        .allMatch(node -> node.role() == Role.PROXY);
  }

  @Test
  void votersStayAndNewOnesComeFromOtherRacks() {
    List<Node> proxies =
        List.of(proxy("a1", false), proxy("a2", true), proxy("b1", false), proxy("c1", false));
    assertThat(TopologyRules.withVoters(proxies))
        .filteredOn(Node::voter)
        .map(Node::name)
        .containsExactly("a2", "b1", "c1");
  }

  @Test
  void aDrainingVoterGivesItsVoteToAListener() {
    List<Node> proxies =
        List.of(drainingVoter("a1"), proxy("b1", true), proxy("c1", true), proxy("c2", false));
    assertThat(TopologyRules.withVoters(proxies))
        .filteredOn(Node::voter)
        .map(Node::name)
        .containsExactly("b1", "c1", "c2");
  }

  @Test
  void aDrainingVoterKeepsAVoteThatNobodyCanTake() {
    List<Node> proxies = List.of(drainingVoter("a1"), proxy("b1", true), proxy("c1", true));
    assertThat(TopologyRules.withVoters(proxies)).isEqualTo(proxies);
  }

  @ParameterizedTest
  @CsvSource({
    // proxies, storage, gateways, who leaves, who is dead, whether it may
    "3, 4, 1, proxy-1, '', true",
    "3, 4, 1, proxy-1, proxy-2, false",
    "4, 4, 1, proxy-1, proxy-2, false",
    "4, 4, 1, proxy-4, proxy-2, true",
    "5, 4, 1, proxy-1, proxy-2, true",
    "5, 4, 1, proxy-1, proxy-2 proxy-3, false",
    "3, 4, 1, storage-1, '', true",
    "3, 4, 1, storage-1, storage-2, false",
    "3, 7, 1, storage-1, storage-2 storage-3, true",
    "3, 8, 1, storage-1, storage-2 storage-3 storage-4, false",
    "3, 4, 1, gateway-1, '', false",
    "3, 4, 2, gateway-1, proxy-1, true",
    "3, 4, 2, gateway-1, gateway-2, false"
  })
  void aNodeMayLeaveOnlyIfEnoughOthersWork(
      int proxies, int storage, int gateways, String name, String dead, boolean may) {
    List<Node> nodes = SPEC.withNodes(proxies, storage, gateways).nodes(7000);
    Node leaving = nodes.stream().filter(n -> n.name().equals(name)).findFirst().orElseThrow();
    Set<String> ready =
        nodes.stream().map(Node::name).filter(n -> !dead.contains(n)).collect(toSet());

    assertThat(TopologyRules.whyNeeded(leaving, nodes, ready).isEmpty()).isEqualTo(may);
  }

  @Test
  void votersThatDrainDoNotCountThoughTheyAreReady() {
    Node leaving = proxy("c1", true);
    List<Node> proxies =
        List.of(
            drainingVoter("a1"),
            drainingVoter("b1"),
            leaving,
            proxy("d1", true),
            proxy("e1", true));

    assertThat(TopologyRules.whyNeeded(leaving, proxies, Set.of("a1", "b1", "c1", "d1", "e1")))
        .contains("the cluster would stop without c1: first start, resume or replace a1, b1");
  }

  @Test
  void aProxyThatLeavesGivesItsVoteToOneThatAnswers() {
    Node leaving = proxy("a1", true);
    List<Node> proxies =
        List.of(
            leaving, proxy("b1", true), proxy("c1", true), proxy("d1", true), proxy("e1", true));

    List<Node> after = TopologyRules.withoutVote(leaving, proxies, Set.of("b1"));

    assertThat(after).filteredOn(Node::voter).map(Node::name).containsExactly("c1", "d1", "e1");
    assertThat(TopologyRules.withVoters(after)).as("after another change").isEqualTo(after);
  }

  @ParameterizedTest(name = "{0} of {1} answer")
  @CsvSource({"4, 7, true", "3, 7, true", "5, 7, false", "3, 6, false", "2, 4, false"})
  void noServerIsAddedThatRaisesTheMajorityOutOfReach(int answering, int of, boolean refused) {
    List<Node> after =
        SPEC.withNodes(3, of + 1, 1).nodes(7000).stream()
            .filter(node -> node.role() == Role.STORAGE)
            .toList();
    Set<String> running = after.stream().limit(answering).map(Node::name).collect(toSet());

    assertThat(
            TopologyRules.whyTooSoon(after.get(of), after.subList(0, of), after, running)
                .isPresent())
        .isEqualTo(refused);
  }

  @Test
  void aSpecListsAllOfItsProblems() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SPEC.withBasePort(65_500).withNodes(2, 30, 0))
        .withMessageContainingAll("3 proxies", "1 gateway", "base-port");
  }

  private static Node drainingVoter(String name) {
    return TopologyRules.with(proxy(name, true), true, true);
  }

  private static Node proxy(String name, boolean voter) {
    return new Node(name, Role.PROXY, name, 7410, name.substring(0, 1), voter, false);
  }
}
