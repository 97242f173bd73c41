package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnevenPartitionsTest extends MemberOnATopic {
  /** Half of the partitions bring all of the topic's 2,000 records an epoch. */
  @Test
  void aLoadThatFitsTheProxiesNeverOverfillsAnEpoch() {
    int ofCluster = 2660;
    roomInEpoch = ofCluster / 2;
    onInflow = (ofHeld, ofAll) -> roomInEpoch = (int) (10 * ofHeld + (ofCluster - 10 * ofAll) / 2);
    run(60_000);

    assertThat(sentIn.entrySet()).allMatch(epoch -> epoch.getCount() <= ofCluster);
  }

  @Test
  void theInflowOfPartitionsThatOthersHoldIsToldToo() {
    topicPartitions = 5;
    List<List<Long>> told = new ArrayList<>();
    onInflow = (ofHeld, ofAll) -> told.add(List.of(Math.round(ofHeld), Math.round(ofAll)));
    now = 500_000;
    run(2000);

    assertThat(told).endsWith(List.of(200L, 500L));
  }
}
