import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import throng.client.Feed;
import throng.client.FeedSource;

/**
 * Many feeds of one source, whose phones are all over a country. For a while, half of their rows
 * come five minutes late. The arguments are a feed's folder, the feeds, each one's phones, and when
 * the lateness starts and ends, in Unix seconds. It runs until it is killed.
 */
public final class LateFeeds {
  private static final long EPOCH_MILLIS = 10_000;
  private static final long LATE_MILLIS = 300_000;
  private static final int STEPS = 50;

  /** Each is in a tile of its own, with enough phones to be released. */
  private static final int VILLAGES = 8000;

  private LateFeeds() {}

  public static void main(String[] args) throws Exception {
    int parts = Integer.parseInt(args[1]);
    int phones = Integer.parseInt(args[2]);
    long from = Long.parseLong(args[3]) * 1000;
    long until = Long.parseLong(args[4]) * 1000;
    List<Feed> feeds = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      feeds.add(
          Feed.connect(
              Path.of(args[0]),
              FeedSource.DEFAULT.part(part, parts),
              (tag, epoch, verdict, sent, answered) -> {}));
    }
    for (int part = 0; part < parts; part++) {
      Feed feed = feeds.get(part);
      int own = part;
      new Thread(() -> send(feed, own, phones, from, until)).start();
    }
  }

  private static void send(Feed feed, int part, int count, long from, long until) {
    SplittableRandom random = new SplittableRandom(part);
    long[] phones = new long[count];
    for (int i = 0; i < count; i++) {
      phones[i] = feed.phone("p" + part + "-" + i);
    }
    long start = System.currentTimeMillis();
    for (long step = 0; ; step++) {
      sleepUntil(start + step * EPOCH_MILLIS / STEPS);
      long now = System.currentTimeMillis();
      for (int i = (int) (step % STEPS); i < count; i += STEPS) {
        boolean late = now >= from && now < until && random.nextBoolean();
        int village = i % VILLAGES;
        double lat = 41 + village / 100 * 0.1;
        double lon = 4 + village % 100 * 0.12;
        feed.sendAt(0, phones[i], late ? now - LATE_MILLIS : now, lat, lon, 0, 0, 10);
      }
    }
  }

  private static void sleepUntil(long millis) {
    try {
      Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
