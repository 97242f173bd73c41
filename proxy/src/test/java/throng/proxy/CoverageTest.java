package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.wire.Shards;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.testkit.Machine;

/** Holds each epoch's coverage to the share of its reports that were really tallied. */
class CoverageTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final double STEP = 1.0 / Shards.COUNT;

  /** A silent feed's size is an estimate. */
  private static final double DOUBT = 0.02;

  @Test
  void itIsTrueInTheEpochInWhichASplitBegins() {
    LongStream.range(0, 20)
        .forEach(
            seed -> {
              Town town = new Town(seed, 5, EPOCH_MILLIS, ClockSource.WALL);
              Feed feed = town.feed("a");
              town.world.schedule(10_000 + town.world.random().nextInt(10_000), () -> split(town));
              load(town, 30_000, feed);
              town.finish(feed);

              assertTrueThroughout(town, STEP);
              assertThat(released(town)).anyMatch(each -> each.coverage() < 0.7);
            });
  }

  @Test
  void noFaultsOfTheProxiesMakeItTooHigh() {
    LongStream.range(0, Long.getLong("seeds", 150))
        .parallel()
        .forEach(
            seed -> {
              Town town = new Town(seed, seed % 3 == 0 ? 3 : 5, 2000, ClockSource.WALL);
              Feed feed = town.feed("a");
              load(town, 5000, feed);
              for (int faults = 1 + town.world.random().nextInt(6); faults > 0; faults--) {
                town.world.schedule(town.world.random().nextInt(6000), () -> failSome(town));
              }
              load(town, 14_000, feed);
              town.finish(feed);

              for (Manifest manifest : released(town)) {
                assertThat(manifest.coverage())
                    .as("seed %d, epoch %d", seed, manifest.epoch())
                    .isLessThanOrEqualTo(tallied(town, manifest) + DOUBT);
              }
            });
  }

  @Test
  void aFeedOnTheFarSideOfASplitIsMissedAtItsLastSize() {
    Town town = new Town(1, 5, EPOCH_MILLIS, ClockSource.WALL);
    Feed near = town.feed("near");
    Feed far = town.feed("far");
    load(town, 25_000, near, far);
    split(town);
    town.proxies.subList(0, 2).forEach(proxy -> sever(town, "near", proxy.name()));
    town.proxies.subList(2, 5).forEach(proxy -> sever(town, "far", proxy.name()));
    load(town, 40_000, near, far);
    town.finish(near, far);

    List<Manifest> released = released(town);
    for (Manifest manifest : released.subList(0, released.size() - 1)) {
      assertThat(manifest.coverage()).isLessThanOrEqualTo(tallied(town, manifest) + DOUBT);
    }
    assertThat(released.get(released.size() - 2).coverage()).isBetween(0.5 - DOUBT, 0.5 + DOUBT);
  }

  @Test
  void twoProxiesThatAreOnlyDownCostNoCoverage() {
    Town town = new Town(1, 5, EPOCH_MILLIS, ClockSource.WALL);
    town.proxies.subList(0, 2).forEach(Machine::crash);
    Feed feed = town.feed("a");
    load(town, 30_000, feed);
    town.finish(feed);

    assertThat(released(town)).hasSizeGreaterThan(2).allMatch(each -> each.coverage() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void itIsTrueWhenProxiesStandStillThroughAnEpochsEnd(int paused) {
    Town town = new Town(1, 5, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = town.feed("a");
    load(town, 25_000, feed);
    for (Machine<?> proxy : town.proxies.subList(0, paused)) {
      proxy.pause();
      town.world.schedule(9_000, proxy::resume);
    }
    load(town, 25_000, feed);
    town.finish(feed);

    assertTrueThroughout(town, DOUBT);
  }

  /** Until the minority notices the split, it is slow, and the feed may resend most elsewhere. */
  @ParameterizedTest
  @CsvSource({"0, 1.0", "100, 1.0", "1000, 0.8"})
  void aReplayOwnsUpToWhatACutOffMinorityHolds(int splitMillis, double coverageBelow) {
    Town town = new Town(1, 5, EPOCH_MILLIS, ClockSource.FEED);
    Feed feed = town.feed("a");
    town.sendCrowd(feed, 1000, town.world.nowMillis());
    town.world.runFor(1000);
    split(town);
    town.world.runFor(splitMillis);
    for (int phone = 1000; phone < 2000; phone++) {
      sendOne(town, feed, town.sent.get(0).report.timeMillis());
    }
    town.finish(feed);

    assertTrueThroughout(town, STEP);
    assertThat(released(town)).singleElement().matches(each -> each.coverage() < coverageBelow);
  }

  @Test
  void aFeedThatDiesIsMissedUntilAnotherTakesItsLoad() {
    Town town = new Town(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed steady = town.feed("steady");
    load(town, 30_000, steady, town.feed("doomed"));
    town.world.machine("doomed").crash();
    load(town, 40_000, steady);
    assertThat(newest(town).coverage()).isBetween(0.5 - DOUBT, 0.5 + DOUBT);

    load(town, 30_000, steady, town.feed("successor"));
    assertThat(newest(town).coverage()).isEqualTo(1);
  }

  @Test
  void aCityThatWakesUpDoesNotStandInForADeadFeed() {
    Town town = new Town(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed steady = town.feed("steady");
    Feed doomed = town.feed("doomed");
    for (int epoch = 0; epoch < 30; epoch++) {
      town.sendCrowd(steady, 1900 + 10 * epoch, town.world.nowMillis());
      if (epoch < 3) {
        town.sendCrowd(doomed, 100, town.world.nowMillis());
      } else if (epoch == 3) {
        town.world.machine("doomed").crash();
      }
      town.world.runFor(EPOCH_MILLIS);
    }

    assertThat(newest(town).coverage()).isBetween(0.94, 0.96);
  }

  @Test
  void aFeedThatStoodStillDoesNotVouchForTheLittleThatItTook() {
    Town town = new Town(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = town.feed("a");
    load(town, 22_000, feed);
    town.world.machine("a").pause();
    town.world.runFor(8_000);
    town.world.machine("a").resume();
    town.world.runFor(5_000);

    assertThat(newest(town).coverage()).isBetween(0.2, 0.25);
  }

  @Test
  void norDoesAFeedThatHadNoRoom() {
    Town town = new Town(1, 3, EPOCH_MILLIS, ClockSource.WALL, 1 << 26);
    Feed feed = town.feed("a", (tag, epoch, verdict, sent, answered) -> {});
    load(town, 22_000, feed);
    town.world.isolate(List.of("a"));
    for (int phone = 0; feed.hasRoom(); phone++) {
      feed.offer(0, new Report("q" + phone, town.world.nowMillis() + EPOCH_MILLIS, 45, 10, 0, 0));
    }
    town.world.runFor(7_500);
    town.world.heal();
    town.world.runFor(5_000);

    assertThat(newest(town).coverage()).isBetween(0.2, 0.25);
  }

  @Test
  void aSplitHidesItsShareOfAFeedWithNoDocket() {
    Town town = new Town(1, 5, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = town.feed("a");
    Feed brief = town.feed("brief");
    town.proxies.subList(0, 2).forEach(proxy -> sever(town, "a", proxy.name()));
    split(town);
    town.world.runFor(2000);
    for (int i = 0; i < 2000; i++) {
      sendOne(town, brief, town.world.nowMillis());
      sendOne(town, feed, town.world.nowMillis());
    }
    CompletableFuture<Void> ended = brief.finish();
    town.world.runFor(15_000);
    town.world.await(ended);

    Manifest manifest = released(town).get(0);
    assertThat(tallied(town, manifest)).isLessThan(0.85);
    assertThat(manifest.coverage()).isCloseTo(tallied(town, manifest), within(DOUBT));
  }

  @Test
  void aFeedWithNoDocketPutsNoMoreInDoubtThanItSent() {
    Town town = new Town(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed feed = town.feed("a");
    Feed brief = town.feed("brief");
    sendOne(town, brief, town.world.nowMillis());
    CompletableFuture<Void> ended = brief.finish();
    load(town, 2_000, feed);
    town.proxies.subList(0, 2).forEach(Machine::restart);
    town.world.runFor(5_000);
    town.proxies.get(2).pause();
    town.world.schedule(3_500, town.proxies.get(2)::resume);
    town.world.await(ended);

    assertThat(newest(town).coverage()).isEqualTo(1 - STEP);
  }

  @Test
  void aFeedThatDiesIsForgottenAfterAnHour() {
    Town town = new Town(1, 3, 60_000, ClockSource.WALL);
    Feed steady = town.feed("steady");
    Feed doomed = town.feed("doomed");
    List<Double> coverage = new ArrayList<>();
    for (int minute = 0; minute < 67; minute++) {
      town.sendCrowd(steady, 20, town.world.nowMillis());
      if (minute < 2) {
        town.sendCrowd(doomed, 20, town.world.nowMillis());
      } else if (minute == 2) {
        town.world.machine("doomed").crash();
      }
      town.world.runFor(60_000);
      coverage.add(newest(town).coverage());
    }

    assertThat(coverage.subList(3, 62)).containsOnly(0.5);
    assertThat(coverage.subList(65, 67)).containsOnly(1.0);
  }

  @Test
  void aFeedThatClosesIsNotMissedThoughOneProxyNeverHeardSo() {
    Town town = new Town(1, 3, EPOCH_MILLIS, ClockSource.WALL);
    Feed steady = town.feed("steady");
    Feed leaving = town.feed("leaving");
    load(town, 25_000, steady, leaving);
    sever(town, "leaving", town.proxies.get(1).name());
    town.world.runFor(1000);
    CompletableFuture<Void> left = leaving.finish();
    load(town, 40_000, steady);

    assertThat(left).isCompleted();
    assertThat(released(town)).hasSizeGreaterThan(4).allMatch(each -> each.coverage() == 1);
  }

  /** Gives each feed 100 reports a second. */
  private static void load(Town town, long millis, Feed... feeds) {
    for (long end = town.world.nowMillis() + millis; town.world.nowMillis() < end; ) {
      for (Feed feed : feeds) {
        sendOne(town, feed, town.world.nowMillis());
      }
      town.world.runFor(10);
    }
  }

  /** Everyone stands together, so that no report is sparse. */
  private static void sendOne(Town town, Feed feed, long timeMillis) {
    town.send(feed, new Report("p" + town.sent.size(), timeMillis, 45.0005, 10.0005, 0, 0));
  }

  /** Cuts two proxies off from the other three. Feeds still reach them all. */
  private static void split(Town town) {
    for (Machine<?> minor : town.proxies.subList(0, 2)) {
      town.ledger.cutOff().add(minor.name());
      town.proxies.subList(2, 5).forEach(major -> sever(town, minor.name(), major.name()));
    }
  }

  /** Kills, pauses or cuts off some proxies together, for up to 6 s. */
  private static void failSome(Town town) {
    RandomGenerator random = town.world.random();
    List<Machine<ProxyService>> some =
        town.proxies.stream().filter(each -> each.isUp() && random.nextBoolean()).toList();
    int millis = random.nextInt(6000);
    switch (random.nextInt(3)) {
      case 0 -> {
        some.forEach(Machine::crash);
        town.world.schedule(
            millis, () -> some.stream().filter(each -> !each.isUp()).forEach(Machine::start));
      }
      case 1 -> {
        some.forEach(Machine::pause);
        town.world.schedule(
            millis, () -> some.stream().filter(Machine::isUp).forEach(Machine::resume));
      }
      default -> {
        for (Machine<?> other : town.proxies) {
          if (!some.contains(other)) {
            some.forEach(one -> sever(town, one.name(), other.name()));
          }
        }
        town.world.schedule(millis, town.world::heal);
      }
    }
  }

  private static void sever(Town town, String one, String other) {
    town.world.cut(one, other);
    town.world.cut(other, one);
  }

  private static void assertTrueThroughout(Town town, double within) {
    assertThat(released(town))
        .isNotEmpty()
        .allSatisfy(
            manifest -> {
              double truth = tallied(town, manifest);
              assertThat(manifest.coverage()).isBetween(truth - within, truth);
            });
  }

  /** The share of an epoch's reports that storage has. */
  private static double tallied(Town town, Manifest manifest) {
    long sent = town.sent.stream().filter(each -> each.epoch == manifest.epoch()).count();
    return town.archive.weight(manifest) / (double) sent;
  }

  private static List<Manifest> released(Town town) {
    return town.archive.manifests().stream().filter(each -> !each.gap()).toList();
  }

  private static Manifest newest(Town town) {
    List<Manifest> all = town.archive.manifests();
    return all.get(all.size() - 1);
  }
}
