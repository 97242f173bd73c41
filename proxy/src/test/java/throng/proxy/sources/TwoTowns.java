package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Coverage;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Revocations;
import throng.model.Role;
import throng.model.Source;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;
import throng.testkit.SimMachine;

/**
 * Two towns in tiles of their own, each with its own feed. The east's has the troubles. After each
 * test, every epoch is held to the two promises, in each town and in all: an area that is not said
 * to be incomplete lacks at most 2% of its phones, and a coverage that is given is within 0.02.
 */
abstract class TwoTowns {
  static final int PHONES = 800;
  static final double DOUBT = 0.02;
  static final long HOUR_MILLIS = 3_600_000;

  Scenario scenario = new Scenario(ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL));
  ProxyCluster cluster = scenario.cluster;
  Town west;
  Town east;

  /** The number of manifests before the fault. */
  int before;

  /** The epochs in which a loss is one that {@link UnseenLossesTest} shows nobody can see. */
  Set<Long> unseen = Set.of();

  /** What a failure says of the run. */
  String description = "";

  private int clients;

  @AfterEach
  void keepsBothPromises() {
    assertNoShortCountIsWhole();
    assertThat(seen())
        .as("coverages that are off %s", description)
        .filteredOn(each -> Math.abs(each.said().share() - each.counted()) > DOUBT + each.blur())
        .isEmpty();
  }

  void assertNoShortCountIsWhole() {
    assertThat(seen())
        .as("short counts that pass for whole ones %s", description)
        .filteredOn(each -> each.whole() && each.counted() < 1 - DOUBT - each.blur())
        .isEmpty();
  }

  void assertNoShortCountIsComplete(Town town) {
    assertThat(since(town))
        .filteredOn(each -> each.counted() < 1 - DOUBT - each.blur())
        .isNotEmpty()
        .extracting(Reading::said)
        .doesNotContain(Coverage.COMPLETE);
  }

  private List<Reading> seen() {
    return released().stream()
        .filter(each -> !unseen.contains(each.epoch()))
        .flatMap(this::readings)
        .toList();
  }

  void use(ProxyCluster another) {
    cluster = another;
    scenario = new Scenario(another);
  }

  Town town(double longitude, int phones, @Nullable Feed feed) {
    return scenario.add(new Town(longitude, phones, feed));
  }

  /** Makes both towns. Without a feed of its own, the east is smaller, and shares the west's. */
  void build(@Nullable Feed eastern) {
    west = town(Town.WEST, PHONES, cluster.feed("west"));
    east =
        eastern == null ? town(Town.EAST, PHONES / 2, west.feed) : town(Town.EAST, PHONES, eastern);
  }

  void start(@Nullable Feed eastern) {
    build(eastern);
    settle();
  }

  /** Runs to an epoch's start, by when the sources have been complete. */
  void settle() {
    run(60_000 - cluster.world.nowMillis() % 10_000);
    assertThat(newest().totals().overall().isIncomplete())
        .as("complete before the fault")
        .isFalse();
    before = released().size();
  }

  void run(long millis) {
    scenario.run(millis);
  }

  /** The east's feed: the library, or a JSON client that declares nothing. */
  Feed eastern(boolean library) {
    return library ? cluster.feed("east") : cluster.mute("east");
  }

  /** Another run of a source, on a machine of its own. */
  Feed runOf(String source) {
    return runOf(FeedSource.named(source));
  }

  Feed runOf(FeedSource source) {
    return cluster.feed("run-" + ++clients, source);
  }

  /** A run that holds all partitions of a log, and has turned to the first. */
  Feed memberOf(FeedSource source, String log, int partitions) {
    Feed feed = runOf(source.shared());
    feed.parts().nameLog(log);
    hold(feed, partitions);
    return feed;
  }

  static void hold(Feed feed, int partitions) {
    feed.parts().hold(ContiguousSet.closedOpen(0, partitions), partitions);
    feed.parts().turnTo(0);
  }

  void kill(Town town) {
    cluster.crash(town.feed);
    town.feed = null;
  }

  void close(Town town) {
    assertThat(town.feed.finish()).isNotNull();
    town.feed = null;
  }

  void stop(Town town, boolean closes) {
    if (closes) {
      close(town);
    } else {
      kill(town);
    }
  }

  /** Loses the east's reports before they reach its feed. */
  void silence(long millis) {
    Feed feed = east.feed;
    east.feed = null;
    run(millis);
    east.feed = feed;
  }

  void restart(int proxies, boolean disksLost) {
    List<? extends SimMachine<?>> some = cluster.proxies.subList(0, proxies);
    some.forEach(SimMachine::crash);
    if (disksLost) {
      cluster.ledger.wipe();
    }
    run(5000);
    some.forEach(SimMachine::start);
  }

  /** Sets a source's area to a town's, so that what it can't place stays there. */
  void declare(String source, Town town) {
    String area =
        "POLYGON ((%1$s 45, %2$s 45, %2$s 45.001, %1$s 45.001, %1$s 45))"
            .formatted(town.longitude - 1e-4, town.longitude + 1e-4);
    change(
        catalog ->
            catalog.withSource(
                catalog.source(source).orElse(Source.named(source, null)).withArea(area)));
  }

  void retire(String source) {
    change(catalog -> catalog.withoutSource(source));
  }

  void revoke(String certificate) {
    change(new Revocations(Set.of(certificate), Set.of())::applyTo);
  }

  void change(UnaryOperator<Catalog> change) {
    Network operator = cluster.world.client("operator-" + ++clients, Role.OPERATOR).network();
    Node proxy = cluster.proxies.get(0).node();
    Catalog old =
        cluster.world.await(operator.call(proxy, AdminProtocol.READ, Empty.VALUE, 5000)).catalog();
    Catalog next = change.apply(old).withVersion(old.version() + 1);
    cluster.world.await(operator.call(proxy, AdminProtocol.PROPOSE, next, 5000));
  }

  /** The rules that a source failed in the newest epoch. */
  List<SourceRule> failed(String source) {
    return cluster.sources().stream()
        .filter(each -> each.name().equals(source))
        .flatMap(each -> each.failures().stream())
        .map(Failure::rule)
        .toList();
  }

  List<Report> sentFromEast() {
    return cluster.sent.stream()
        .map(each -> each.report)
        .filter(each -> each.lon() == Town.EAST)
        .toList();
  }

  Set<Long> epochsSinceFault() {
    return lastEpochs(afterFault().size());
  }

  Set<Long> fallenEpochs() {
    return sinceEverywhere().stream()
        .filter(each -> each.said().fallen())
        .map(Reading::epoch)
        .collect(Collectors.toSet());
  }

  Set<Long> lastEpochs(int many) {
    return Lists.reverse(released()).stream()
        .limit(many)
        .map(Manifest::epoch)
        .collect(Collectors.toSet());
  }

  Reading now(Town town) {
    return scenario.inTile(newest(), town.longitude);
  }

  List<Reading> since(Town town) {
    return afterFault().stream().map(each -> scenario.inTile(each, town.longitude)).toList();
  }

  List<Reading> sinceEverywhere() {
    return afterFault().stream().map(scenario::everywhere).toList();
  }

  /** The fault kept phones out, and every epoch since has a coverage, in the east and in all. */
  void assertShortAndNumbered() {
    assertThat(since(east))
        .anyMatch(each -> each.counted() < 1 - DOUBT)
        .allMatch(Reading::numbered);
    assertThat(sinceEverywhere()).allMatch(Reading::numbered);
  }

  /** Nobody knows whether brief phones that had to be evicted only report seldom. */
  void assertNumberedButAsASurgeIsForgotten() {
    for (List<Reading> readings : List.of(since(west), since(east), sinceEverywhere())) {
      assertThat(readings)
          .filteredOn(each -> !each.numbered())
          .hasSizeLessThanOrEqualTo(2)
          .allMatch(each -> each.said().fallen());
    }
  }

  void assertWholeThroughout() {
    assertThat(sinceEverywhere()).hasSizeGreaterThan(2).allMatch(Reading::whole);
  }

  void assertWholeNow() {
    assertThat(scenario.everywhere(newest())).matches(Reading::whole);
  }

  void assertCompleteThroughout(Town town) {
    assertThat(since(town)).isNotEmpty().allMatch(each -> each.said().equals(Coverage.COMPLETE));
  }

  /** No epoch is incomplete, and only those after a large fall are not known to be complete. */
  void assertCompleteUntilFallen(Town town, String source) {
    assertThat(since(town).stream().map(Reading::said).distinct())
        .containsExactly(Coverage.COMPLETE, Coverage.FALLEN);
    assertThat(failed(source)).contains(SourceRule.FALLEN);
  }

  List<Manifest> afterFault() {
    List<Manifest> all = released();
    return all.subList(before, all.size());
  }

  List<Manifest> released() {
    return cluster.archive.manifests().stream().filter(each -> !each.gap()).toList();
  }

  Manifest newest() {
    List<Manifest> all = released();
    return all.get(all.size() - 1);
  }

  private Stream<Reading> readings(Manifest manifest) {
    return Stream.concat(
        Stream.of(scenario.everywhere(manifest)),
        scenario.towns.stream()
            .map(town -> town.longitude)
            .distinct()
            .map(each -> scenario.inTile(manifest, each)));
  }
}
