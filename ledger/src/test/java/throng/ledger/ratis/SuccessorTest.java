package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.ledger.gate.MemberStatus;
import throng.ledger.gate.MemberStatus.State;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;
import throng.model.Node;
import throng.model.Role;

/** Five voters in three sites. The leader is a1, and its site-mate has the longest log. */
class SuccessorTest {
  private static final List<Node> PROXIES =
      Stream.of("a1", "a2", "b1", "b2", "c1")
          .map(name -> new Node(name, Role.PROXY, "host", 1000, name.substring(0, 1), true, false))
          .toList();
  private static final MemberConfiguration MEMBERS = MemberConfiguration.of(PROXIES);

  @Test
  void theLeadLeavesTheLeadersSite() {
    List<MemberStatus> answers = List.of(answer("a2", 9), answer("b1", 7), answer("c1", 8));

    assertThat(MembershipReconciler.mostAnswered("a1", MEMBERS, answers)).isTrue();
    assertThat(MembershipReconciler.successor("a1", PROXIES, MEMBERS, answers)).contains("c1");
  }

  @Test
  void aLeaderThatOnlyItsSiteMateAnswersNamesNoSuccessor() {
    assertThat(MembershipReconciler.mostAnswered("a1", MEMBERS, List.of(answer("a2", 9))))
        .isFalse();
  }

  private static MemberStatus answer(String name, long index) {
    return new MemberStatus(name, State.FOLLOWING, 1, new LogPosition(1, index), MEMBERS);
  }
}
