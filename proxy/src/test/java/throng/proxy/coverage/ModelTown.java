package throng.proxy.coverage;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The phones of one of {@link ModelTables}' towns, the way to their feed, and the truth. */
final class ModelTown {
  static final int STEP_MILLIS = 250;
  static final int PHONES = 2000;

  @Nullable ModelFeed feed;

  /** The reports are lost before they reach the feed. */
  boolean silent;

  /** They are kept for the feed until then. */
  long heldUntil;

  /** Their times are so far behind. */
  long lagMillis;

  /** The feed gets them at this interval. */
  long batchMillis = STEP_MILLIS;

  /** All phones report at once, for each batch. */
  boolean polled;

  /** So many of the phones switch off in an epoch, and as many on. */
  double churn;

  int phones = PHONES;

  /** All that was made, in order. */
  final List<Made> made = new ArrayList<>();

  private final int town;
  private final ListMultimap<Integer, Integer> byTurn =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final List<Made> held = new ArrayList<>();
  private double first;

  record Made(int phone, long atMillis, long timeMillis) {}

  /** Each phone takes one of the periods, which divide a minute. */
  ModelTown(int town, ModelFeed feed, List<Integer> periodsMillis, Random random) {
    this.town = town;
    this.feed = feed;
    for (int phone = 0; phone < ModelTables.PHONES / 2; phone++) {
      int turns = periodsMillis.get(random.nextInt(periodsMillis.size())) / STEP_MILLIS;
      for (int turn = random.nextInt(turns); turn < 60_000 / STEP_MILLIS; turn += turns) {
        byTurn.put(turn, phone);
      }
    }
  }

  void step(long now) {
    first += churn * STEP_MILLIS / 10_000;
    boolean due = now % batchMillis == 0;
    if (polled) {
      for (int phone = (int) first; due && phone < (int) first + phones; phone++) {
        make(phone, now);
      }
    } else {
      byTurn.get((int) (now % 60_000 / STEP_MILLIS)).stream()
          .filter(phone -> phone >= (int) first && phone < (int) first + phones)
          .forEach(phone -> make(phone, now));
    }
    if (due && now >= heldUntil) {
      deliver(now);
    }
  }

  void deliver(long now) {
    held.forEach(each -> feed.offer(now, each.phone, each.timeMillis));
    held.clear();
  }

  /** The phones that reported in a span of time. */
  BitSet reporting(long from, long to) {
    BitSet all = new BitSet();
    Lists.reverse(made).stream()
        .takeWhile(each -> each.atMillis >= from)
        .filter(each -> each.atMillis < to)
        .forEach(each -> all.set(each.phone));
    return all;
  }

  private void make(int phone, long now) {
    // A town whose feed has closed is nobody's to count.
    if (feed != null) {
      made.add(new Made(2 * phone + town, now, now - lagMillis));
      if (!silent) {
        held.add(made.get(made.size() - 1));
      }
    }
  }
}
