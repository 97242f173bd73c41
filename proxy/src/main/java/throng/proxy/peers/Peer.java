package throng.proxy.peers;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import throng.net.loop.Loop;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/** What this proxy has measured of another, and what that one has told it. */
final class Peer {
  final RoundTrips heartbeats;

  /** These share the work's connection. Heartbeats stay quick while copies pile up on it. */
  final RoundTrips probes;

  /** The slower of the two at each of the last heartbeats' ticks, oldest first. */
  final Queue<Long> roundTrips = EvictingQueue.create(SlowLinks.LASTING_TICKS);

  /** The mean of the latest of them. Every heartbeat asks for it several times. */
  long meanMillis;

  /** When it last answered a heartbeat. Moments here are by {@link Loop#runningMillis}. */
  long heardAt;

  boolean failed;
  long heldMillis;

  /** Its last heartbeat, whether that came as a call or as an answer. */
  @Nullable Heartbeat told;

  long toldAt;

  PeerClient.@Nullable Answer answer;

  /** A peer is taken to be up until it has had the time to say so. */
  Peer(Loop loop) {
    heartbeats = new RoundTrips(loop);
    probes = new RoundTrips(loop);
    heardAt = loop.runningMillis();
  }
}
