package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Report;

/** Tells late reports that keep phones out from those that only repeat what was counted. */
class LateCopiesAndLagsTest extends TwoTowns {
  /** 3% in each epoch. */
  private static final int CHURN = 24;

  @ParameterizedTest
  @CsvSource({"10000, false", "20000, false", "10000, true"})
  void reportsThatAreSentAgainLowerNothing(long periodMillis, boolean another) {
    assertCopyLowersNothing(periodMillis, another, 1);
  }

  @Test
  @ExpectedToFail(
      value = "cover-15: phones that run out before a slow copy reaches them are missing",
      withExceptions = AssertionError.class)
  void norDoThoseThatAreSentAgainSlowly() {
    assertCopyLowersNothing(20_000, false, 30);
  }

  private void assertCopyLowersNothing(long periodMillis, boolean another, int seconds) {
    build(periodMillis, 0);
    east.churn = CHURN;
    run(100_000);
    Feed feed = another ? cluster.feed("copy") : east.feed;
    List<Report> copy =
        cluster.sent.stream().map(each -> each.report).filter(r -> r.lon() == Town.EAST).toList();
    for (int second = 0; second < seconds; second++) {
      copy.subList(second * copy.size() / seconds, (second + 1) * copy.size() / seconds)
          .forEach(each -> cluster.send(feed, each));
      run(1000);
    }
    if (another) {
      feed.finish();
    }
    run(50_000);

    assertThat(released()).map(east::coverage).containsOnly(1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {8000, 12_000, 17_000})
  void aSmallLagLacksThePhonesThatSeldomReport(int lagMillis) {
    build(30_000, lagMillis);
    run(70_000);
    before = released().size();
    run(60_000);

    assertThat(afterFault()).anyMatch(each -> cluster.archive.weight(each) < 1.95 * PHONES);
    assertTrueThroughout();
  }

  /** A lag also keeps out the phones that have just switched on. The west has no lag. */
  @Test
  void aLagLacksAsManyAsTheTownWouldHaveWithoutIt() {
    build(10_000, 24_000);
    west.churn = CHURN;
    run(100_000);
    double withoutLag = cluster.archive.weight(newest()) - PHONES;
    east.churn = CHURN;
    run(100_000);
    double counted = cluster.archive.weight(newest()) - withoutLag;

    assertThat(counted).isLessThan(0.95 * withoutLag);
    assertThat(east.coverage(newest())).isCloseTo(counted / withoutLag, within(DOUBT));
  }

  @Test
  @ExpectedToFail(
      value = "cover-15: under a lag, phones that switch off are taken to have successors",
      withExceptions = AssertionError.class)
  void aLagThatKeepsNobodyOutLowersNothing() {
    build(10_000, 24_000);
    run(60_000);
    for (int epoch = 0; epoch < 6; epoch++) {
      east.phones -= CHURN;
      run(10_000);
    }

    assertThat(east.coverage(newest())).isGreaterThan(1 - DOUBT);
  }

  private void build(long periodMillis, long lagMillis) {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    west.periodMillis = 10_000;
    east.periodMillis = periodMillis;
    east.lagMillis = lagMillis;
  }
}
