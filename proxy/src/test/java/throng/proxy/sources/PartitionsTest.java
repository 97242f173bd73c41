package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.model.Coverage;
import throng.model.SourceRule;

/** Feeds read partitioned logs, as {@code feed --kafka} does. */
class PartitionsTest extends TwoTowns {
  private static final FeedSource TOPIC = FeedSource.named("topic");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionWithNoRowYetIsMissedOnlyIfRecordsWaitInIt(boolean stalled) {
    Feed member = memberOf(TOPIC, "a", 2);
    member.parts().describe(1, stalled, false);
    west = town(Town.WEST, PHONES, member);
    east = town(Town.EAST, stalled ? PHONES : 0, null);
    run(80_000);

    assertThat(now(west).said().complete()).isEqualTo(!stalled);
  }

  @Test
  void soIsAPartWhoseOwnFeedGetsNoRow() {
    west = town(Town.WEST, PHONES, runOf(TOPIC.part(0, 2)));
    east = town(Town.EAST, PHONES, runOf(TOPIC.part(1, 2)));
    silence(80_000);
    assertThat(failed("topic")).containsExactly(SourceRule.SILENT);

    run(50_000);
    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void thePartitionsOfOneLogDoNotStandInForAnothers() {
    west = town(Town.WEST, 10 * PHONES, memberOf(TOPIC, "a", 1));
    east = town(Town.EAST, PHONES, memberOf(TOPIC, "b", 1));
    settle();
    kill(east);
    run(100_000);
    assertShortAndNumbered();

    east.feed = memberOf(TOPIC, "b", 1);
    run(50_000);
    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void aHoleAmongTheFirstRowsOfATakeoverIsSeen() {
    build(memberOf(TOPIC, "a", 1));
    east.periodMillis = 25_000;
    settle();
    run(6000);
    List<Report> again = Lists.reverse(Lists.reverse(sentFromEast()).subList(0, 20));
    kill(east);
    run(7000);
    east.feed = memberOf(TOPIC, "a", 1);
    again.forEach(each -> cluster.send(east.feed, each));
    run(50_000);

    assertShortAndNumbered();
  }

  @Test
  void aSourceCanMoveToAnotherLog() {
    start(memberOf(TOPIC, "a", 1));
    Feed next = memberOf(TOPIC, "b", 3);
    close(east);
    east.feed = next;
    run(80_000);

    assertCompleteThroughout(east);
  }

  @Test
  void orToFewerPartitionsOfTheSame() {
    build(memberOf(TOPIC, "a", 6));
    east.feed.parts().turnTo(5);
    settle();
    hold(east.feed, 3);
    run(80_000);

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void recordsWithNoKeyMayFillOnePartitionAtATime(int percentSwitchingOff) {
    build(memberOf(TOPIC, "a", 24));
    east.periodMillis = 10_000;
    east.churn = percentSwitchingOff == 0 ? 12 : 3;
    ContiguousSet.closedOpen(0, 24).forEach(part -> east.feed.parts().describe(part, false, true));
    Random random = new Random(1);
    for (int batch = 0; batch < 800; batch++) {
      before = batch == 100 ? released().size() : before;
      east.phones -= batch % 300 == 299 ? east.phones * percentSwitchingOff / 100 : 0;
      east.feed.parts().turnTo(random.nextInt(24));
      run(Town.STEP_MILLIS);
    }

    assertCompleteThroughout(east);
  }

  @Test
  void butOneThatHadThemSteadilyIsMissed() {
    Feed western = memberOf(TOPIC, "a", 2);
    build(memberOf(TOPIC, "a", 2));
    west.feed = western;
    east.feed.parts().turnTo(1);
    east.feed.parts().describe(1, false, true);
    settle();
    silence(60_000);

    assertShortAndNumbered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void asIsOneThatHadThemInBatches(boolean even) {
    west = town(Town.WEST, 10 * PHONES, memberOf(TOPIC, "a", 2));
    east = town(Town.EAST, PHONES, memberOf(TOPIC, "a", 2));
    east.feed.parts().turnTo(1);
    east.feed.parts().describe(1, false, true);
    east.batchMillis = even ? 5000 : Town.STEP_MILLIS;
    settle();
    for (int seconds : even ? new int[0] : new int[] {3, 8, 5, 7, 4, 6, 3, 8, 5, 7, 4, 6}) {
      long millis = 1000L * seconds;
      east.heldUntil = cluster.world.nowMillis() + millis - Town.STEP_MILLIS;
      run(millis + Town.STEP_MILLIS);
    }

    silence(90_000);
    run(40_000);

    assertShortAndNumbered();
  }

  @Test
  void aSilentPartitionIsStillMissedWhenItGetsTheNameOfItsLog() {
    west = town(Town.WEST, 4 * PHONES, holding(0, runOf(TOPIC.shared())));
    east = town(Town.WEST + 1e-5, PHONES / 3, holding(1, runOf(TOPIC.shared())));
    settle();
    east.dropped = east.phones;
    run(60_000);

    for (Town town : List.of(west, east)) {
      town.feed.parts().nameLog("a");
    }
    for (int epoch = 0; epoch < 40; epoch++) {
      west.phones += 10;
      run(10_000);
    }

    assertThat(failed(cluster.sources().get(0).name())).containsExactly(SourceRule.SILENT);
    assertNoShortCountIsWhole();
    // Phones that switch on meanwhile put the coverage off.
    unseen = lastEpochs(40);
  }

  @Test
  void andAfterTheLedgerIsLostUntilItsSourceIsRetired() {
    west = town(Town.WEST, PHONES, holding(0, runOf(TOPIC.shared())));
    east = town(Town.EAST, PHONES, holding(1, runOf(TOPIC.shared())));
    east.feed.parts().noteUsed(1);
    settle();
    east.dropped = PHONES;
    run(60_000);
    restart(3, true);
    run(120_000);
    assertThat(now(east).whole()).isFalse();

    east.phones = 0;
    run(40_000);
    retire(cluster.sources().get(0).name());
    run(60_000);
    assertWholeNow();
  }

  private static Feed holding(int partition, Feed member) {
    member.parts().hold(Set.of(partition), 2);
    member.parts().turnTo(partition);
    return member;
  }
}
