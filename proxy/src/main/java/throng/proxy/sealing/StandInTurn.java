package throng.proxy.sealing;

import com.google.common.primitives.Longs;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import throng.ledger.Ledger;
import throng.model.ClockSource;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.holding.SealerActivity;
import throng.proxy.peers.PeerClient;

/**
 * Says when a proxy that is not sealing a closed epoch should stand in. It does so at once if no
 * leader or other sealer is up, so that the work goes on during an election. Otherwise it waits
 * until no follower has had anything to do for a while, and then only one proxy joins the first.
 *
 * <p>Each process also joins the first tallies that it sees, as a rehearsal. Sealing and publishing
 * load hundreds of classes when they first run, which on busy cores takes longer than a failover
 * may.
 */
final class StandInTurn {
  /** Or as long as the work so far took, since under load every step is slow. */
  private static final long QUIET_MILLIS = 1000;

  /** Between one proxy's turn and the next one's, so that the next hears of it. */
  private static final long STAGGER_MILLIS = 150;

  private final String self;
  private final Loop loop;
  private final ClockSource clock;
  private final PeerClient peers;
  private final Ledger ledger;
  private final SealerActivity activity;
  private long dueSince = Long.MAX_VALUE;
  private long attendedAt;
  private long othersWorkedAt;
  private boolean rehearsed;

  StandInTurn(NodeContext context, PeerClient peers, Ledger ledger, SealerActivity activity) {
    this.peers = peers;
    this.ledger = ledger;
    this.activity = activity;
    self = context.self().name();
    loop = context.loop();
    clock = context.settings().parameters().clock();
  }

  /** Notes that the ledger has moved on, or that there is nothing to seal. */
  void reset() {
    dueSince = Long.MAX_VALUE;
  }

  /** Whether there is a leader, and its tally has yet to arrive. */
  boolean awaitsLeader() {
    return ledger.leader().filter(leader -> !activity.tallying().contains(leader)).isPresent();
  }

  /** To be asked several times a second while an epoch is due. */
  boolean hasCome() {
    long now = loop.elapsedMillis();
    dueSince = Math.min(dueSince, now);
    Optional<String> leader = ledger.leader().filter(peers::up);
    if (leader.isEmpty() && othersAmong(activity.freezing()).findAny().isEmpty()) {
      return now >= Math.max(dueSince, attendedAt) + stagger(leader);
    }
    attendedAt = now;
    if (!rehearsed && leader.filter(activity.tallying()::contains).isPresent()) {
      rehearsed = true;
      return true;
    }
    // A sealer that waits for a slow follower is not slow, and a second would wait as long.
    if (peers.working().anyMatch(proxy -> !leader.equals(Optional.of(proxy)))) {
      othersWorkedAt = now;
    }
    long quietSince = Longs.max(dueSince, activity.lastAt(), othersWorkedAt);
    long patience = Math.max(clock.timeoutMillis(QUIET_MILLIS), quietSince - dueSince);
    return now >= quietSince + patience + stagger(leader)
        && othersAmong(activity.tallying()).filter(sealer -> canOffer(sealer, leader)).count() < 2;
  }

  private Stream<String> othersAmong(Set<String> sealers) {
    return sealers.stream().filter(proxy -> !proxy.equals(self) && peers.up(proxy));
  }

  private boolean canOffer(String sealer, Optional<String> leader) {
    return leader.filter(name -> peers.findsLeaderSlow(sealer, name)).isEmpty();
  }

  private long stagger(Optional<String> leader) {
    return clock.timeoutMillis(STAGGER_MILLIS)
        * peers.all().stream()
            .map(Node::name)
            .takeWhile(proxy -> !proxy.equals(self))
            .filter(proxy -> peers.up(proxy) && !leader.equals(Optional.of(proxy)))
            .count();
  }
}
