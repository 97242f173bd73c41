package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.model.Coverage;
import throng.model.Manifest;
import throng.model.Source;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;

/**
 * Phones pass from one sender to another as they walk. Each spends one minute in three at a station
 * in the east, and the rest in the city.
 */
@Execution(ExecutionMode.CONCURRENT)
class WalkersTest {
  private static final int PHONES = 2400;
  private static final int TURNS = 20;
  private static final int PARTITIONS = 4;
  private static final long CARRY = 120_000;
  private static final FeedSource TOPIC = FeedSource.named("topic");

  private final TwoTowns towns = new TwoTowns() {};
  private final Random random = new Random(1);
  private @Nullable Feed city;
  private @Nullable Feed station;
  private Keys keys = Keys.NO_LOG;
  private long faultMillis;
  private boolean stalled;
  private boolean open = true;

  private enum Keys {
    NO_LOG,
    CELL,
    EVENT
  }

  WalkersTest() {
    towns.use(ProxyCluster.withCarry(CARRY, 12, Long.MAX_VALUE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStationWhoseFeedHasStoppedIsMissedUntilItReturns(boolean closes) {
    start(towns.runOf("city"), towns.runOf("station"));
    stopStation(closes);
    run(100_000);
    city = deployed(city, "city");
    run(CARRY + 60_000);
    assertNeverWholeOnceSilent();
    assertThat(towns.failed("station")).contains(SourceRule.SILENT);

    station = towns.runOf("station");
    run(40_000);
    assertThat(atStation()).last().isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void orIsRetiredAndOnlyInItsArea() {
    start(towns.runOf("city"), towns.runOf("station"));
    towns.declare("station", new Town(Town.EAST, 0, null));
    stopStation(false);
    run(100_000);
    assertNeverWholeOnceSilent();
    assertThat(towns.scenario.inTile(towns.newest(), Town.WEST).whole()).isTrue();

    towns.retire("station");
    run(30_000);
    assertThat(atStation()).last().isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void soIsOneWhoseNeighbourIsYounger() {
    startStationFirst();
    stopStation(false);
    run(100_000);
    assertNeverWholeOnceSilent();
  }

  @Test
  void evenIfItCloses() {
    startStationFirst();
    stopStation(true);
    run(100_000);
    assertNeverWholeOnceSilent();
  }

  @Test
  @ExpectedToFail(
      value = "cover-135: another run of its source seems to have taken a dead run's phones over",
      withExceptions = AssertionError.class)
  void orIsAnotherRunOfTheSameSource() {
    start(towns.runOf("city"), towns.runOf("city"));
    stopStation(false);
    run(100_000);
    assertNeverWholeOnceSilent();
  }

  @Test
  void orAnotherPart() {
    start(towns.runOf(TOPIC.part(0, 2)), towns.runOf(TOPIC.part(1, 2)));
    stopStation(false);
    run(100_000);
    assertNeverWholeOnceSilent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"station", "renamed"})
  void oneThatIsRestartedOrRenamedIsSoonComplete(String name) {
    start(towns.runOf("city"), towns.runOf("station"));
    stopStation(false);
    run(10_000);
    station = towns.runOf(name);
    run(CARRY);
    assertThat(atStation().stream().skip(4)).isNotEmpty().containsOnly(Coverage.COMPLETE);
  }

  @Test
  void soIsOneThatEmptiesWhileItsFeedRuns() {
    start(towns.runOf("city"), towns.runOf("station"));
    open = false;
    run(CARRY);
    assertThat(atStation().stream().skip(3)).isNotEmpty().containsOnly(Coverage.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CELL", "EVENT"})
  void aStalledPartitionIsMissedThoughItsPhonesComeThroughOthers(Keys by) {
    Feed member = startMember(by);
    stall(member, true);
    run(CARRY);
    assertNeverWholeOnceSilent();

    stall(member, false);
    run(40_000);
    assertThat(atStation()).last().isEqualTo(Coverage.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CELL", "EVENT"})
  void aRebalanceIsNoStall(Keys by) {
    Feed member = startMember(by);
    city = towns.memberOf(TOPIC, "a", PARTITIONS);
    station = city;
    towns.cluster.crash(member);
    run(60_000);
    assertThat(atStation()).containsOnly(Coverage.COMPLETE);
  }

  @Test
  void norIsAPartitionThatHasNoRecords() {
    startMember(Keys.CELL);
    open = false;
    run(CARRY);
    assertThat(atStation().stream().skip(3)).isNotEmpty().containsOnly(Coverage.COMPLETE);
  }

  private Feed startMember(Keys by) {
    keys = by;
    Feed member = towns.memberOf(TOPIC, "a", PARTITIONS);
    start(member, member);
    return member;
  }

  private void startStationFirst() {
    station = towns.runOf("station");
    run(CARRY + 30_000);
    start(towns.runOf("city"), station);
  }

  private void start(Feed ofCity, Feed ofStation) {
    city = ofCity;
    station = ofStation;
    run(2 * CARRY);
    faultMillis = towns.cluster.world.nowMillis();
    towns.before = towns.released().size() - 1;
    assertThat(atStation()).as("before the fault").containsOnly(Coverage.COMPLETE);
  }

  private void stall(Feed member, boolean now) {
    stalled = now;
    member.parts().describe(0, now, false);
  }

  private void stopStation(boolean closes) {
    if (closes) {
      assertThat(station.finish()).isNotNull();
    } else {
      towns.cluster.crash(station);
    }
    station = null;
  }

  private Feed deployed(Feed old, String source) {
    Feed next = towns.runOf(source);
    assertThat(old.finish()).isNotNull();
    return next;
  }

  private void assertNeverWholeOnceSilent() {
    long silent =
        towns.cluster.parameters.epochs().at(faultMillis + Source.DEFAULT_MAX_DELAY_MILLIS);
    assertThat(
            towns.afterFault().stream()
                .filter(each -> each.epoch() >= silent)
                .map(each -> saidAtStation(each).complete()))
        .isNotEmpty()
        .containsOnly(false);
  }

  private List<Coverage> atStation() {
    return towns.afterFault().stream().map(this::saidAtStation).toList();
  }

  private Coverage saidAtStation(Manifest manifest) {
    return towns.scenario.inTile(manifest, Town.EAST).said();
  }

  private void run(long millis) {
    for (long left = millis; left > 0; left -= Town.STEP_MILLIS) {
      long now = towns.cluster.world.nowMillis();
      for (int phone = (int) (now / Town.STEP_MILLIS % TURNS); phone < PHONES; phone += TURNS) {
        report(phone, now);
      }
      towns.cluster.world.runFor(Town.STEP_MILLIS);
    }
  }

  private void report(int phone, long now) {
    boolean there = open && (now + phone * 79_190L) % 180_000 < 60_000;
    Feed feed = there ? station : city;
    if (feed == null) {
      return;
    }
    if (keys != Keys.NO_LOG) {
      int byCell = there ? 0 : 1 + phone % (PARTITIONS - 1);
      int partition = keys == Keys.EVENT ? random.nextInt(PARTITIONS) : byCell;
      if (stalled && partition == 0) {
        return;
      }
      feed.parts().turnTo(partition);
    }
    double longitude = there ? Town.EAST : Town.WEST;
    towns.cluster.send(feed, new Report("p" + phone, now, Town.LATITUDE, longitude, 0, 0));
  }
}
