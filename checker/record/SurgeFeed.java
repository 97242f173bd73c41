import java.nio.file.Path;
import java.util.Arrays;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Verdict;

/**
 * Sends one report a phone and epoch, as cheaply as the library allows. Its arguments are a feed's
 * folder, its part and the number of parts, the first epoch, and all parts' phones in each epoch.
 * It prints, for each, the reports that were counted, shed and lost, and the slowest count in ms.
 */
public final class SurgeFeed {
  private static final long EPOCH_MILLIS = 10_000;
  private static final int STEPS = 500;

  private SurgeFeed() {}

  public static void main(String[] args) throws Exception {
    int part = Integer.parseInt(args[1]);
    int parts = Integer.parseInt(args[2]);
    long start = Long.parseLong(args[3]) * EPOCH_MILLIS;
    int[] loads = Arrays.stream(args).skip(4).mapToInt(n -> Integer.parseInt(n) / parts).toArray();
    long[][] results = new long[loads.length][4];
    try (Feed feed =
        Feed.connect(
            Path.of(args[0]),
            FeedSource.DEFAULT.part(part, parts),
            (due, epoch, verdict, sent, answered) ->
                note(results[(int) ((due - start) / EPOCH_MILLIS)], verdict, answered - due))) {
      long[] phones = new long[Arrays.stream(loads).max().orElseThrow()];
      Arrays.setAll(phones, i -> feed.phone("p" + part + "-" + i));
      for (int step = 0; step < loads.length * STEPS; step++) {
        long due = start + step * EPOCH_MILLIS / STEPS;
        Thread.sleep(Math.max(0, due - System.currentTimeMillis()));
        for (int i = step % STEPS; i < loads[step / STEPS]; i += STEPS) {
          long phone = phones[i];
          feed.sendAt(due, phone, due, 45 + spread(phone), 10 + spread(phone >> 20), 0, 0, 10);
        }
      }
    }
    Arrays.stream(results).map(Arrays::toString).forEach(System.out::println);
  }

  /** Up to a tenth of a degree either way, and most often little. */
  private static double spread(long bits) {
    return ((bits & 1023) - (bits >> 10 & 1023)) / 1e4;
  }

  private static void note(long[] result, Verdict verdict, long millis) {
    if (verdict == Verdict.COUNTED) {
      result[3] = Math.max(result[3], millis);
    }
    int column =
        switch (verdict) {
          case COUNTED, DUPLICATE, SPARSE -> 0;
          case OVERLOADED -> 1;
          default -> 2;
        };
    result[column]++;
  }
}
