package throng.proxy.intake;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.client.ListCopies;
import throng.client.PhoneSet;
import throng.client.wire.OptOutProtocol;
import throng.model.Node;
import throng.model.Quorum;
import throng.net.loop.Loop;
import throng.net.loop.StallDetector;
import throng.net.node.NodeContext;
import throng.proxy.peers.PeerClient;

/**
 * The other proxies' opt-out lists, whose versions their heartbeats give. They hold here too, so it
 * does not matter which proxy a report comes through, nor whether this one's catalog is behind.
 */
final class PeerOptOuts {
  /** A new entry holds within this time. */
  private static final long STALL_MILLIS = 2000;

  /** A list of ten million phones takes some seconds to read. */
  private static final long USUAL_WAIT_MILLIS = 30_000;

  private final Loop loop;
  private final PeerClient peers;
  private final ListCopies copies;
  private final StallDetector stalls;

  /** By proxy, when the last heartbeat that it answered was sent. */
  private final Map<String, Long> askedAt = new HashMap<>();

  private long wokeAt;
  private boolean caughtUp;
  private boolean hasOwn;

  PeerOptOuts(NodeContext context, PeerClient peers) {
    this.peers = peers;
    loop = context.loop();
    copies = new ListCopies(loop, context.network(), OptOutProtocol.PEERS_PAGE, () -> {});
    stalls = new StallDetector(loop, STALL_MILLIS);
    wokeAt = loop.elapsedMillis();
  }

  /** Takes this proxy's own reading, and what the heartbeats have said. */
  void follow(Optional<PhoneSet> own) {
    if (stalls.check()) {
      wokeAt = loop.elapsedMillis();
      caughtUp = false;
    }
    for (Node proxy : peers.others()) {
      peers
          .lastAnswer(proxy)
          .filter(answer -> answer.askedAt() > askedAt(proxy))
          .ifPresent(
              answer -> {
                askedAt.put(proxy.name(), answer.askedAt());
                copies.hear(proxy, answer.heartbeat().optOuts(), answer.askedAt());
              });
    }
    hasOwn = own.isPresent();
    copies.have(own);
    copies.review();
    caughtUp = caughtUp || (hasHeardMostVoters() && hasEveryList());
  }

  void fetch() {
    copies.fetch();
  }

  /** Empty after a start or a stall, until the others have said anew what they have. */
  Optional<List<PhoneSet>> lists() {
    return caughtUp && !copies.noRoom() ? Optional.of(copies.lists()) : Optional.empty();
  }

  /** Why there are no {@link #lists}, if that may last. */
  Optional<String> problem() {
    if (copies.noRoom()) {
      return Optional.of(
          "another proxy's opt-out list is too long for its heap; give it 1 GB for each ten million phones");
    }
    if (caughtUp) {
      return Optional.empty();
    }
    if (!copies.failure().isEmpty()) {
      return Optional.of("another proxy's opt-out list can't be fetched: " + copies.failure());
    }
    return (hasOwn || copies.anyList()) && loop.elapsedMillis() - wokeAt > USUAL_WAIT_MILLIS
        ? Optional.of("it still waits for the other proxies' opt-out lists")
        : Optional.empty();
  }

  /** One of them would know of a list that was chosen meanwhile. */
  private boolean hasHeardMostVoters() {
    List<Node> voters = peers.all().stream().filter(Node::voter).toList();
    long unheard =
        peers.others().stream().filter(proxy -> proxy.voter() && !isHeard(proxy)).count();
    return Quorum.reached(voters.size() - unheard, voters.size());
  }

  private boolean hasEveryList() {
    return !copies.anyList()
        || peers.others().stream()
            .filter(proxy -> peers.up(proxy) || isHeard(proxy))
            .allMatch(proxy -> copies.hasSince(proxy, wokeAt));
  }

  /** One that answered and then fell silent is not waited for, and makes no majority either. */
  private boolean isHeard(Node proxy) {
    return askedAt(proxy) >= wokeAt && copies.hasSay(proxy);
  }

  private long askedAt(Node proxy) {
    return askedAt.getOrDefault(proxy.name(), Long.MIN_VALUE);
  }
}
