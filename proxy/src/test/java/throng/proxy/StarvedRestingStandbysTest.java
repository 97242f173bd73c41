package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.proxy.phones.EpochScanner;
import throng.testkit.SimCore;

/** The same, with standbys that rest, and takeovers that use all of the 2 s that they have. */
class StarvedRestingStandbysTest extends StarvedStandbysTest {
  /** Each survivor wakes a sixth of the phones. */
  private double scanMillisAPhone = 2000 / 1.9 / (PHONES / 6.0);

  private int followed;
  private double woken;

  /** A standby gives up journals on a thin link, so the first come before any link is thinned. */
  @BeforeEach
  void chargeTakeoversAndRest() {
    cluster.proxies.forEach(proxy -> proxy.workOn(new SimCore(world, this::takingOver)));
    runTo(2, 4000);
    assertThat(followed).as("shards that followed a journal").isPositive();
  }

  @AfterEach
  void someTookOver() {
    assertThat(woken).as("phones that were woken").isPositive();
  }

  /** They have rested on the strength of quick scans, and are starved as the leader is lost. */
  @Test
  void whenATakeoverIsTwentyTimesAsSlowAsWasReckoned() {
    scanMillisAPhone *= 20;
    loseAfter(5, leader);

    assertThat(woken).isGreaterThan(PHONES / 3.0);
  }

  @Override
  long seed() {
    return ProxyCluster.RESTING;
  }

  /** After a crowd that reports once, standbys take so long to rest. */
  @Override
  int epochsAhead() {
    return 10;
  }

  /** A shard whose journal is missed is scanned alone, and takes its part of the 45 s. */
  @Override
  long starved(Object result) {
    return result instanceof EpochScanner.Output scan
        ? (long) (super.starved(result) * Math.min(1, ScanCosts.phones(scan) * 3 / PHONES))
        : super.starved(result);
  }

  @Override
  long takingOver(Object result) {
    followed += result instanceof EpochScanner.Followed ? 1 : 0;
    double phones = result instanceof EpochScanner.Output scan ? ScanCosts.wokenPhones(scan) : 0;
    woken += phones;
    return (long) (phones * scanMillisAPhone);
  }
}
