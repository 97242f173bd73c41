package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnevenPartitionsTest extends MemberOnATopic {
  /** Half of the partitions bring all of the topic's 2,000 records an epoch. */
  @Test
  @ExpectedToFail("feed-45: a member with the busy partitions falls behind, and then floods")
  void aLoadThatFitsTheProxiesNeverOverfillsAnEpoch() {
    int ofCluster = 2660;
    roomInEpoch = ofCluster / 2;
    run(60_000);

    assertThat(sentIn.entrySet()).allMatch(epoch -> epoch.getCount() <= ofCluster);
  }
}
