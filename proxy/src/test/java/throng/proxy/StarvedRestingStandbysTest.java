package throng.proxy;

/** The same, with standbys that rest whenever they have the time for a takeover. */
class StarvedRestingStandbysTest extends StarvedStandbysTest {
  @Override
  long seed() {
    return ProxyCluster.RESTING;
  }
}
