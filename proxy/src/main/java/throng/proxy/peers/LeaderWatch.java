package throng.proxy.peers;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.ledger.Ledger;
import throng.model.Node;
import throng.model.Quorum;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/**
 * Takes the lead from a proxy that most voters find slow or gone. That is left to them, since a
 * leader that is short of CPU or bandwidth is also slow to notice it and to hand over.
 */
final class LeaderWatch {
  private final String self;
  private final PeerClient peers;
  private final Ledger ledger;
  private final LeadersWork leadersWork;
  private @Nullable String slowLeader;

  LeaderWatch(String self, PeerClient peers, Ledger ledger, LeadersWork leadersWork) {
    this.leadersWork = leadersWork;
    this.self = self;
    this.peers = peers;
    this.ledger = ledger;
  }

  /** The leader, if this proxy would be much quicker to commit. */
  @Nullable String slowLeader() {
    return slowLeader;
  }

  /** Takes over if it is this proxy's turn, and says whether the others have news to hear. */
  boolean poll() {
    String before = slowLeader;
    slowLeader =
        ledger
            .leader()
            .filter(
                leader ->
                    !leader.equals(self) && peers.links().slowToLead(leader, this::busyMillis))
            .orElse(null);
    if (slowLeader == null) {
      return false;
    }
    if (successorOf(slowLeader).filter(self::equals).isPresent()) {
      ledger.takeOverFrom(slowLeader);
    }
    return !slowLeader.equals(before);
  }

  /** Whoever leads has the same work, so what it cost an earlier leader excuses this one too. */
  private long busyMillis() {
    return peers
        .recentWords()
        .mapToLong(Heartbeat::busyMillis)
        .reduce(leadersWork.delayMillis(), Math::max);
  }

  /**
   * Only one stands, so that the vote is not split. It is the first of those who agree, or of all
   * who are up if the leader has only just gone, since the rest are about to agree.
   */
  private Optional<String> successorOf(String leader) {
    List<String> voters = peers.all().stream().filter(Node::voter).map(Node::name).toList();
    Predicate<String> agrees = voter -> voter.equals(self) || peers.findsLeaderSlow(voter, leader);
    boolean justGone = peers.peer(leader).failed && peers.inContact(leader);
    return Quorum.reached(voters.stream().filter(agrees).count(), voters.size())
        ? voters.stream().filter(justGone ? peers::up : agrees).filter(peers::couldLead).findFirst()
        : Optional.empty();
  }
}
