package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import throng.model.Bounds;
import throng.model.Completeness;
import throng.proxy.ProxyCluster;

/**
 * The losses that the holdback, or the bound on the proxies' memory, hides. Each has a twin run
 * with another truth, of which storage is told the same.
 */
@Execution(ExecutionMode.CONCURRENT)
class BlurredLossesTest {
  private final TwoTowns lost = new TwoTowns() {};
  private final TwoTowns twin = new TwoTowns() {};

  @Test
  void fewerPhonesThanAreHeldBackLookLikeNone() {
    tellBoth(
        (towns, loses) -> {
          towns.use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.05), Long.MAX_VALUE));
          towns.west = towns.town(Town.WEST, 1000, towns.cluster.feed("west"));
          Town few = towns.town(Town.WEST + 1e-5, 40, towns.west.feed);
          few.periodMillis = 30_000;
          towns.settle();
          few.spoil = Flaw.LATE;
          few.spoiledPercent = 101;
          few.phones = loses ? few.phones : 0;
          towns.run(60_000);
        });
    assertThat(lost.sinceEverywhere()).anyMatch(each -> each.whole() && each.counted() < 0.98);
    assertThat(twin.sinceEverywhere()).allMatch(each -> each.whole() && each.counted() == 1);
  }

  /** Beside a churn that overfills the tables, they are still remembered until they come back. */
  @Test
  void seldomPhonesAreNotForgottenAmongThoseThatLeave() {
    lost.use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.05), Long.MAX_VALUE));
    lost.west = lost.town(Town.WEST, 8000, lost.cluster.feed("west"));
    lost.west.periodMillis = 10_000;
    lost.west.churn = 280;
    lost.east = lost.town(10.15, 300, lost.west.feed);
    lost.east.periodMillis = 200_000;
    lost.settle();
    lost.run(2 * lost.east.periodMillis);
    assertThat(lost.now(lost.east).whole()).isFalse();
  }

  @Test
  void aLossOnOneSideOfAPlotLooksLikeOneOnTheOther() {
    tellBoth(
        (towns, loses) -> {
          towns.use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.05), Long.MAX_VALUE));
          towns.west = towns.town(Town.WEST, 1000, towns.cluster.feed("west"));
          towns.east = towns.town(Town.WEST + 0.002, 1000, towns.west.feed);
          towns.settle();
          Town failing = loses ? towns.east : towns.west;
          failing.spoil = Flaw.LATE;
          failing.spoiledPercent = 101;
          towns.run(60_000);
        });
    assertThat(lost.now(lost.east)).matches(each -> Math.abs(each.said().share() - 0.5) < 0.05);
  }

  private void tellBoth(BiConsumer<TwoTowns, Boolean> story) {
    story.accept(lost, true);
    story.accept(twin, false);
    assertThat(stated(lost)).isEqualTo(stated(twin));
  }

  private static List<Completeness> stated(TwoTowns towns) {
    return towns.afterFault().stream()
        .map(each -> each.totals().completeness().orElseThrow())
        .toList();
  }
}
