package throng.proxy.coverage;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import throng.model.Epochs;

/**
 * One seeded run of two towns. The west is sound. The east's feed has random habits and troubles,
 * and each epoch's coverage is held to the share of its reporting phones that were counted.
 */
final class RandomFeeds {
  private static final double DOUBT = 0.02;
  private static final Epochs EPOCHS = ModelTables.PARAMETERS.epochs();

  /** A carry and two epochs, from the end of the epoch in which something ends. */
  private static final long AFTERMATH_MILLIS = ModelTables.CARRY_MILLIS + 30_000;

  private static final long NEW_MILLIS = 110_000;

  /** cover-12: so many of a batching source's phones can run out unseen. */
  private static final double BATCH_DOUBT = 0.05;

  final List<String> story = new ArrayList<>();
  final List<String> wrong = new ArrayList<>();

  private final Random random;
  private final ModelTables tables = new ModelTables();
  private final ModelTown west;
  private final ModelTown east;
  private final boolean library;
  private final long start = 1_800_000_000_000L;
  private long now = start;

  /** Until then the east's source may not have been well for long enough to be known as even. */
  private long newUntil = start + 60_000;

  /** Phones that have switched off may be missing: cover-1 and cover-15. */
  private final RangeSet<Long> troubled = TreeRangeSet.create();

  private final RangeSet<Long> mayBeUnknown = TreeRangeSet.create();

  /** Phones may be kept out unseen, for a reason that is a known issue. */
  private final RangeSet<Long> mayBeHigh = TreeRangeSet.create();

  RandomFeeds(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    library = random.nextBoolean();
    west = new ModelTown(0, feed("west", true), List.of(10_000), random);
    List<Integer> periods =
        pick(List.of(10_000), List.of(20_000), List.of(5000, 10_000, 20_000, 30_000));
    east = new ModelTown(1, feed("east", library), periods, random);
    east.churn = pick(0, 0, 4, 20);
    if (random.nextInt(3) == 0) {
      east.batchMillis = pick(1000, 3000, 7000, 13_000, 15_000, 20_000);
      east.polled = random.nextBoolean();
    }
    tell(
        "%s, periods %s, churn %.0f, batches %d%s",
        library ? "library" : "JSON",
        periods,
        east.churn,
        east.batchMillis,
        east.polled ? " polled" : "");
  }

  void play() {
    run(between(60, 150));
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      switch (random.nextInt(11)) {
        case 0, 1, 2 -> silence(pick(between(2, 15), between(15, 35), between(15, 70)));
        case 3 -> pause(between(2, 70));
        case 4 -> lag(pick(between(3, 40), between(40, 280)), between(20, 90));
        case 5 -> runAgain(pick(0L, between(0, 60)), pick(0L, between(40, 280), 400_000L));
        case 6 -> mirror(pick(between(0, 20), between(40, 280), 400_000L), between(20, 90));
        case 7 -> staleRequest();
        case 8 -> copy();
        case 9 -> restart(library && random.nextBoolean());
        default -> switchOff();
      }
      run(pick(between(10, 60), between(10, 60), between(60, 150)));
    }
    run(150_000);
  }

  private void silence(long millis) {
    trouble(millis, "silent for %d ms", millis);
    excuseUnseenSilence(millis);
    east.silent = true;
    run(millis);
    east.silent = false;
  }

  private void pause(long millis) {
    trouble(millis, "held up for %d ms", millis);
    excuseUnseenSilence(millis);
    east.heldUntil = now + millis;
    run(millis);
  }

  /** cover-16: a hole shows only in times that have been even, and the library's an epoch late. */
  private void excuseUnseenSilence(long millis) {
    if (batches() || now < newUntil) {
      allow(mayBeHigh, millis + east.batchMillis);
    } else if (library) {
      mayBeHigh.add(Range.closed(now, now + EPOCHS.lengthMillis()));
    }
    newUntil = now < newUntil ? now + millis + NEW_MILLIS : newUntil;
  }

  private boolean batches() {
    return east.batchMillis > 1000;
  }

  private void lag(long lagMillis, long millis) {
    trouble(millis, "%d ms behind for %d ms", lagMillis, millis);
    // cover-2: phones are not missed before their first late report, nor when a lag skips some.
    allow(mayBeHigh, lagMillis < ModelTables.CARRY_MILLIS ? millis : -AFTERMATH_MILLIS / 2);
    east.lagMillis = lagMillis;
    run(millis);
    east.lagMillis = 0;
    allow(mayBeHigh, 0);
    newUntil = now < newUntil + millis ? now + NEW_MILLIS : newUntil;
  }

  private void runAgain(long pauseMillis, long lagMillis) {
    if (!library) {
      return;
    }
    tell("closed for %d ms", pauseMillis);
    east.deliver(now);
    east.feed.close(now);
    east.feed = null;
    run(pauseMillis);
    east.feed = feed("east", true);
    newUntil = now + NEW_MILLIS;
    if (batches()) {
      // Nobody knows of the new run before its first batch.
      allow(mayBeHigh, 0);
    }
    if (lagMillis > 0) {
      long millis = between(20, 90);
      if (lagMillis > 330_000) {
        allow(mayBeUnknown, millis);
      }
      lag(lagMillis, millis);
    }
  }

  private void mirror(long lagMillis, long millis) {
    tell("a mirror %d ms behind for %d ms", lagMillis, millis);
    if (lagMillis < 330_000) {
      troubled.add(Range.closed(now - lagMillis, now + millis + AFTERMATH_MILLIS));
    }
    ModelFeed mirror = feed("mirror", true);
    int[] next = {east.made.size()};
    run(
        millis,
        time -> {
          for (; next[0] < east.made.size(); next[0]++) {
            ModelTown.Made each = east.made.get(next[0]);
            mirror.offer(time, each.phone(), each.timeMillis() - lagMillis);
          }
        });
    mirror.close(now);
  }

  private void staleRequest() {
    int reports = pick(100, 5000);
    tell("a request of %d reports of yesterday", reports);
    ModelFeed client = feed("stale " + now, false);
    for (int phone = 0; phone < reports; phone++) {
      client.offer(now, phone, now - 86_400_000);
    }
  }

  private void copy() {
    tell("the last 90 s again");
    // It also has what was lost, or what the tables have forgotten.
    if (troubled.intersects(Range.closed(now - 90_000, now))) {
      troubled.add(Range.closed(now - 90_000, now + AFTERMATH_MILLIS));
    }
    east.made.stream()
        .filter(each -> each.atMillis() > now - 90_000)
        .forEach(each -> east.feed.offer(now, each.phone(), each.timeMillis()));
  }

  private void restart(boolean withFeed) {
    long downMillis = withFeed ? between(0, 40) : 0;
    trouble(
        downMillis, "the proxies restart%s", withFeed ? ", and the feed after " + downMillis : "");
    allow(mayBeUnknown, downMillis + 30_000);
    tables.restart(EPOCHS.at(now));
    if (withFeed) {
      east.feed.crash(now);
      east.silent = true;
      east.heldUntil = now + downMillis;
      run(downMillis);
      east.silent = false;
      east.feed = feed("east", true);
      newUntil = now + NEW_MILLIS;
    }
  }

  private void switchOff() {
    tell("4%% switch off");
    east.phones -= east.phones / 25;
  }

  private void trouble(long millis, String format, Object... values) {
    tell(format, values);
    allow(troubled, millis + east.batchMillis);
    if (mayBeUnknown.contains(now)) {
      allow(mayBeUnknown, millis + east.batchMillis);
    }
  }

  private void allow(RangeSet<Long> spans, long millis) {
    spans.add(
        Range.closed(now - ModelTables.PARAMETERS.graceMillis(), now + millis + AFTERMATH_MILLIS));
  }

  private void run(long millis) {
    run(millis, time -> {});
  }

  private void run(long millis, LongConsumer eachStep) {
    for (long end = now + millis; now < end; now += ModelTown.STEP_MILLIS) {
      long sealed = now - ModelTables.PARAMETERS.graceMillis();
      if (sealed > start && sealed % EPOCHS.lengthMillis() == 0) {
        check(EPOCHS.at(sealed) - 1);
      }
      west.step(now);
      east.step(now);
      eachStep.accept(now);
    }
  }

  private void check(long epoch) {
    List<ModelTables.Town> towns = tables.seal(epoch);
    long end = EPOCHS.endMillis(epoch);
    double coverage = towns.get(1).coverage();
    double counted = towns.get(1).counted();
    BitSet reporting = east.reporting(ModelTables.oldest(epoch), end);
    double truth = share(counted, reporting.cardinality());
    double most = share(counted, reporting.stream().filter(tables::heardOf).count());
    // A source that sends in batches is in some trouble all the time.
    Range<Long> trouble =
        batches() ? Range.closed(end - 200_000, end) : troubled.rangeContaining(end);
    double least =
        trouble == null
            ? truth
            : share(
                counted,
                east.reporting(trouble.lowerEndpoint() - AFTERMATH_MILLIS, end).cardinality());
    String verdict = "";
    if (Double.isNaN(coverage)) {
      verdict = mayBeUnknown.contains(end) ? "" : "unknown";
    } else if (coverage > most + DOUBT + (batches() ? BATCH_DOUBT : 0)) {
      verdict = mayBeHigh.contains(end) ? "" : "too high";
    } else if (coverage < least - DOUBT || towns.get(0).coverage() < 1) {
      verdict = "too low";
    }
    story.add(
        "    until %d s: %.3f for a true %.3f %s"
            .formatted((end - start) / 1000, coverage, truth, verdict));
    if (!verdict.isEmpty()) {
      wrong.add(verdict);
    }
  }

  private double share(double counted, long all) {
    return all == 0 ? 1 : Math.min(1, counted / all);
  }

  private ModelFeed feed(String certificate, boolean saysProgress) {
    ModelFeed feed = new ModelFeed(1 + tables.feeds.size(), certificate, saysProgress);
    tables.feeds.add(feed);
    return feed;
  }

  private void tell(String format, Object... values) {
    story.add((now - start) / 1000.0 + " s: " + format.formatted(values));
  }

  private long between(int fromSeconds, int toSeconds) {
    return 1000L * fromSeconds + 500L * random.nextInt(2 * (toSeconds - fromSeconds));
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
