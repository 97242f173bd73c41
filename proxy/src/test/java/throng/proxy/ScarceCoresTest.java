package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Manifest;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.catalog.Geography;
import throng.proxy.decisions.Decision;
import throng.proxy.phones.EpochScanner;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.SenderCount;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Scans take time by their phones, on one core that all proxies share. */
class ScarceCoresTest {
  /** The core tallies so many phones in 2 s, which is the most that is counted in time. */
  private static final int BEST = 1000;

  private static final int USUAL = BEST * 7 / 10;
  private static final int RISE = 3;
  private static final int FALL = 12;
  private static final int END = FALL + 6;
  private static final long START = World.START_MILLIS + 10_000;

  private ProxyCluster cluster;
  private int slowdown = 1;
  private int extraForNewPhones;
  private long indexingMillis;
  private final Set<Long> begunWithoutATable = new TreeSet<>();

  @ParameterizedTest
  @CsvSource({"abc, 700, 2", "abcab, 700, 4", "abcab, 300, 2", "abc, 300, 4"})
  void anOverloadIsShedDownToWhatTheCoresCanDo(String racks, int usual, int times) {
    start(racks);
    run(epoch -> epoch >= RISE && epoch < FALL ? times * BEST : usual);

    assertEveryEpochIsSealedFromItsTables();
    assertThat(IntStream.range(RISE, FALL).mapToObj(this::counted))
        .allMatch(phones -> phones >= BEST * 8 / 10);
    assertInTime(FALL - 2, END);
    assertWhole(FALL + 3, END);
  }

  /** On real processes, the tally of a leap took about three times as long for each phone. */
  @ParameterizedTest
  @CsvSource({"abc, 400, 2, 2", "abcab, 400, 4, 3"})
  void theCostOfTakingInNewPhonesDoesNotCutLaterEpochs(
      String racks, int usual, int times, int extra) {
    start(racks);
    at(RISE, () -> extraForNewPhones = extra);
    run(epoch -> epoch > RISE && epoch < FALL ? times * BEST : usual);

    assertEveryEpochIsSealedFromItsTables();
    assertThat(IntStream.range(RISE + 1, FALL).mapToObj(this::counted))
        .allMatch(phones -> phones >= BEST * 8 / 10);
    assertInTime(RISE + 3, FALL);
    assertWhole(FALL + 3, END);
  }

  @Test
  void aTenfoldLeapIsShedFromItsFirstEpoch() {
    start("abc");
    run(epoch -> epoch > RISE && epoch < FALL ? 10 * BEST : 300);

    assertEveryEpochIsSealedFromItsTables();
    assertThat(IntStream.range(RISE + 1, FALL).mapToObj(this::counted))
        .allMatch(phones -> phones >= BEST * 8 / 10 && phones <= BEST * 5 / 4);
    assertInTime(0, END);
    assertWhole(FALL + 3, END);
  }

  /** Taken whole, its first tally would last two epochs. */
  @ParameterizedTest
  @ValueSource(ints = {0, RISE})
  void oneThatComesColdOrAfterAHandfulOfPhonesIsShedFromItsFirstEpoch(int first) {
    start("abc");
    run(epoch -> epoch < first ? 9 : epoch < FALL ? 10 * BEST : 300);

    assertEveryEpochIsSealedFromItsTables();
    assertThat(IntStream.range(first, FALL).mapToObj(this::counted))
        .allMatch(phones -> phones >= BEST * 8 / 10 && phones <= BEST * 5 / 4);
    assertInTime(0, END);
    assertWhole(FALL + 3, END);
  }

  /** Its first tally takes two epochs, and the next few share the core with its second scans. */
  @Test
  void onCoresFarSlowerThanWasRiskedItIsShedWhileItsFirstEpochIsInHand() {
    start("abc");
    slowdown = 10;
    int best = BEST / slowdown;
    run(epoch -> epoch < FALL ? 10 * best : best * 3 / 10);

    assertEveryEpochIsSealedFromItsTables();
    assertThat(IntStream.range(1, FALL).mapToObj(this::counted))
        .allMatch(phones -> phones >= best * 8 / 10 && phones <= 2 * best);
    assertInTime(FALL - 2, END);
    assertWhole(FALL + 3, END);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void soIsTheUsualLoadWhenTheCoresGetScarce(int times) {
    start("abc");
    at(RISE, () -> slowdown = times);
    at(FALL, () -> slowdown = 1);
    run(epoch -> USUAL);

    assertEveryEpochIsSealedFromItsTables();
    assertThat(IntStream.range(RISE, FALL).map(this::counted).average().orElseThrow())
        .isGreaterThan(0.8 * BEST / times);
    assertInTime(FALL - 2, END);
    assertWhole(FALL + 3, END);
  }

  @ParameterizedTest
  @CsvSource({"abc, a", "abc, c", "abcab, b"})
  void oneSlowSiteSetsNobodysShare(String racks, String slow) {
    start(racks);
    SimCore crowded = new SimCore(cluster.world, result -> 12 * cost(result));
    for (SimMachine<?> proxy : cluster.proxies) {
      if (proxy.node().rack().equals(slow)) {
        at(RISE, () -> proxy.workOn(crowded));
      }
    }
    run(epoch -> BEST / 2);

    assertEveryEpochIsSealedFromItsTables();
    assertWhole(0, END);
    assertInTime(0, END);
  }

  /** Copies between two of the proxies take longer than is waited for when there is no overload. */
  @Test
  void whileAllAreSlowNoParcelGetsAThirdHolder() {
    start("abc");
    SetMultimap<Long, String> holders = HashMultimap.create();
    cluster.world.tap(
        call ->
            call.request(FeedProtocol.SUBMIT)
                .or(() -> call.request(ProxyProtocol.HOLD))
                .filter(batch -> within(batch.epoch(), RISE + 2, FALL - 1))
                .ifPresent(
                    batch ->
                        batch
                            .parcels()
                            .forEach(
                                parcel ->
                                    holders.put(
                                        (batch.epoch() * Shards.COUNT + parcel.shard()) * 1000
                                            + parcel.sequence(),
                                        call.to()))));
    at(RISE + 1, () -> cluster.world.delay("proxy-0", "proxy-1", 105));
    run(epoch -> epoch >= RISE && epoch < FALL ? 2 * BEST : USUAL);

    assertThat(holders.asMap().values()).isNotEmpty().extracting(Collection::size).containsOnly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nothingIsShedForAnEpochOrTwoOfColdCode(int epochs) {
    start("abc");
    slowdown = 3;
    at(epochs + 1, () -> slowdown = 1);
    run(epoch -> USUAL);

    assertWhole(0, END);
  }

  @Test
  void norForIndexingThePlaces() {
    indexingMillis = 12_000;
    start("abc");
    cluster.proxies.forEach(SimMachine::restart);
    run(epoch -> USUAL);

    assertWhole(0, END);
  }

  @Test
  void thePlacesAreIndexedBeforeTheFirstEpochCloses() {
    indexingMillis = 2000;
    start("abc");
    cluster.proxies.forEach(SimMachine::restart);
    run(epoch -> USUAL);

    assertInTime(0, END);
  }

  private void start(String racks) {
    cluster = ProxyCluster.limitedByCores(1, racks);
    SimCore core = new SimCore(cluster.world, result -> slowdown * cost(result));
    cluster.proxies.forEach(proxy -> proxy.workOn(core));
    cluster.world.tap(
        call ->
            call.request(ProxyProtocol.TALLY)
                .filter(
                    task -> task.duties().stream().anyMatch(duty -> duty.base() == Decision.NONE))
                .ifPresent(task -> begunWithoutATable.add(task.terms().epoch())));
  }

  private long cost(Object result) {
    if (result instanceof Geography) {
      return indexingMillis;
    }
    if (!(result instanceof EpochScanner.Output scan)) {
      return ScanCosts.ofJournals(result, 2000.0 / BEST);
    }
    long newcomers = scan.counts().senders().stream().mapToLong(SenderCount::newcomers).sum();
    return (long) ((ScanCosts.phones(scan) + (double) extraForNewPhones * newcomers) * 2000 / BEST);
  }

  private void at(int epoch, Runnable change) {
    cluster.world.schedule(START + epoch * 10_000L - cluster.world.nowMillis(), change);
  }

  private void run(IntUnaryOperator phonesIn) {
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    for (int epoch = 0; epoch < END; epoch++) {
      for (int phone = 0; phone < phonesIn.applyAsInt(epoch); phone++) {
        long time = START + epoch * 10_000L + phone * 7919L % 10_000;
        Report report = new Report("p" + phone, time, 45.0005, 10.0005, 0, 0);
        world.schedule(time - world.nowMillis(), () -> cluster.send(feed, report));
      }
    }
    world.runFor(START + END * 10_000L - world.nowMillis());
    cluster.finish(feed);
  }

  private void assertEveryEpochIsSealedFromItsTables() {
    StorageAudit.check(cluster);
    assertThat(begunWithoutATable).containsExactly(START / 10_000);
    assertThat(cluster.totals().keySet()).isSubsetOf(Verdict.COUNTED, Verdict.OVERLOADED);
    assertThat(manifests(0, END)).hasSize(END).noneMatch(Manifest::gap);
  }

  private void assertInTime(int from, int to) {
    assertThat(sentIn(from, to)).allMatch(each -> each.answeredAt - each.sentAt <= 15_000, "P2");
  }

  private void assertWhole(int from, int to) {
    assertThat(manifests(from, to))
        .extracting(each -> ProxyCluster.coverage(each).admitted())
        .containsOnly(Shedding.ALL);
    assertThat(sentIn(from, to)).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  private int counted(int epoch) {
    return (int)
        sentIn(epoch, epoch + 1).stream().filter(each -> each.verdict == Verdict.COUNTED).count();
  }

  private List<Sent> sentIn(int from, int to) {
    return cluster.sent.stream().filter(each -> within(each.epoch, from, to)).toList();
  }

  private List<Manifest> manifests(int from, int to) {
    return cluster.archive.manifests().stream()
        .filter(each -> within(each.epoch(), from, to))
        .toList();
  }

  private static boolean within(long epoch, int from, int to) {
    return epoch >= START / 10_000 + from && epoch < START / 10_000 + to;
  }
}
