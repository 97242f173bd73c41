package throng.proxy.peers;

import throng.net.loop.Loop;

/** What this proxy has measured of another, and what that one has told it. */
final class Peer {
  final RoundTrips heartbeats;

  /** These share the work's connection. Heartbeats stay quick while copies pile up on it. */
  final RoundTrips probes;

  final Slowness slowness = new Slowness();

  /** When it last answered a heartbeat. Moments here are by {@link Loop#runningMillis}. */
  long heardAt;

  boolean failed;
  long heldMillis;

  /** When its last heartbeat came, whether as a call or as an answer. */
  long toldAt;

  /** Its own {@link #roundTripMillis()}. */
  long toldRoundTripMillis;

  /** How many proxies it can't reach. */
  int toldDown;

  /** Whether it finds this proxy slow. */
  boolean toldSlow;

  /** Whether its release is from before version 4 of the manifests. */
  boolean older;

  /** A peer is taken to be up until it has had the time to say so. */
  Peer(Loop loop) {
    heartbeats = new RoundTrips(loop);
    probes = new RoundTrips(loop);
    heardAt = loop.runningMillis();
    toldAt = heardAt - PeerClient.CONTACT_MILLIS;
  }

  long roundTripMillis() {
    return Math.max(heartbeats.millis(), probes.millis());
  }
}
