package throng.rivals;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Grid;
import throng.rivals.margin.Cloak;
import throng.rivals.margin.Cloaked;
import throng.rivals.margin.Tally;

/**
 * Times cloaking one rush-hour epoch on the sealer against a {@link Shuffle}, checks that both give
 * the same release, and prints a Markdown table of CPU milliseconds. Each argument is a number of
 * phones and of proxies, such as {@code 4000000/5}.
 */
public final class SealingBenchmark {
  private SealingBenchmark() {}

  public static void main(String[] arguments) {
    System.out.println(
        "| Phones | Proxies | Objects | A holder's tally | Tallies, MB | On the sealer | Shuffled |");
    System.out.println("|---|---|---|---|---|---|---|");
    for (String argument : arguments) {
      int slash = argument.indexOf('/');
      int phones = Integer.parseInt(argument.substring(0, slash));
      System.out.println(row(phones, Integer.parseInt(argument.substring(slash + 1))));
    }
  }

  static String row(int phones, int proxies) {
    Recording recording = new Recording(phones);
    Grid grid = recording.frame.grid();
    int[] all =
        Arrays.stream(recording.keys(recording.firstEpoch)).filter(key -> key >= 0).toArray();
    List<int[]> held =
        IntStream.range(0, proxies)
            .mapToObj(
                proxy ->
                    IntStream.iterate(proxy, i -> i < all.length, i -> i + proxies)
                        .map(i -> all[i])
                        .toArray())
            .toList();
    List<Tally> tallies = held.stream().map(keys -> Tally.of(grid, keys, keys.length)).toList();
    Cloaked whole = Cloak.apply(recording.parameters, tallies);

    Shuffle shuffle = new Shuffle(grid, all, proxies);
    List<List<Tally>> pieces = held.stream().map(shuffle::cut).toList();
    List<List<Tally>> ranges =
        IntStream.range(0, proxies)
            .mapToObj(range -> pieces.stream().map(holder -> holder.get(range)).toList())
            .toList();
    List<Cloaked> parts =
        ranges.stream().map(each -> Cloak.apply(recording.parameters, each)).toList();
    if (!Shuffle.join(parts).equals(whole)) {
      throw new IllegalStateException("the shuffle gives another release");
    }

    double slowestRange =
        ranges.stream().mapToDouble(range -> cloakMillis(recording, range)).max().orElseThrow();
    return "| %,d | %d | %,d | %.0f | %.1f | %.0f | %.0f |"
        .formatted(
            phones,
            proxies,
            whole.objects().size(),
            Stopwatch.micros(held, keys -> Tally.of(grid, keys, keys.length)) / 1e3,
            tallies.stream().mapToLong(tally -> tally.bytes().length).sum() / 1e6,
            cloakMillis(recording, tallies),
            slowestRange + Stopwatch.micros(List.of(parts), Shuffle::join) / 1e3);
  }

  private static double cloakMillis(Recording recording, List<Tally> tallies) {
    return Stopwatch.micros(List.of(tallies), each -> Cloak.apply(recording.parameters, each))
        / 1e3;
  }
}
