package throng.rivals;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import throng.city.Scenario;
import throng.client.wire.Shards;
import throng.model.Grid;
import throng.rivals.margin.Tally;

/**
 * Compares dealing reports to proxies by phone with dealing them by place, as the stadium empties.
 * The rival cuts the city into ranges of tiles that were equally busy that morning. It prints the
 * busiest proxy's share against the mean, and how many phones change proxy in one epoch.
 */
public final class ShardingBenchmark {
  private static final int PHONES = 4_000_000;
  private static final int EPOCHS_SINCE_MORNING = 6 * 360;
  private static final int EPOCHS_TO_THE_CRUSH = 60;

  private ShardingBenchmark() {}

  public static void main(String[] arguments) {
    Recording recording = new Recording(PHONES, Scenario.STADIUM);
    Grid grid = recording.frame.grid();
    int[] morning = tiles(grid, recording.keys(recording.firstEpoch - EPOCHS_SINCE_MORNING));
    int[] now = tiles(grid, recording.keys(recording.firstEpoch + EPOCHS_TO_THE_CRUSH));
    int[] next = tiles(grid, recording.keys(recording.firstEpoch + EPOCHS_TO_THE_CRUSH + 1));
    Arrays.sort(morning);
    System.out.println(
        "| Proxies | By phone | By place | Hand-overs an epoch |\n|---|---|---|---|");
    for (int proxies : new int[] {5, 10, 40}) {
      int[] owner = new int[grid.tiles()];
      for (int proxy = 1; proxy < proxies; proxy++) {
        Arrays.fill(owner, morning[PHONES / proxies * proxy], owner.length, proxy);
      }
      System.out.printf(
          "| %d | %.2f | %.2f | %,d |%n",
          proxies,
          busiest(proxies, phone -> Shards.of(phone) % proxies),
          busiest(proxies, phone -> owner[now[phone]]),
          IntStream.range(0, PHONES)
              .filter(phone -> owner[now[phone]] != owner[next[phone]])
              .count());
    }
  }

  private static int[] tiles(Grid grid, int[] keys) {
    return Arrays.stream(keys).map(key -> Tally.tile(grid, Math.max(0, key))).toArray();
  }

  private static double busiest(int proxies, IntUnaryOperator proxyOfPhone) {
    int[] load = new int[proxies];
    IntStream.range(0, PHONES).map(proxyOfPhone).forEach(proxy -> load[proxy]++);
    return (double) Arrays.stream(load).max().orElseThrow() * proxies / PHONES;
  }
}
