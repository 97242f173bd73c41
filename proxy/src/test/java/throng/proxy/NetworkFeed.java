package throng.proxy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import throng.client.Report;
import throng.model.Parameters;
import throng.testkit.World;

/**
 * A mobile network's events, 5 to 20 s late. Most phones have a burst every two minutes or so, and
 * a fifth report only every 54. A tenth switch off in each hour, and as many others on.
 */
final class NetworkFeed {
  private static final long IDLE_MILLIS = 54 * 60_000;
  private static final long STEP_MILLIS = 1000;

  /** Takes what is due each second. */
  Consumer<List<Report>> sink;

  /** How many times faster than they come the events are read: 0 in a stall. */
  int speed = 1;

  /** Whether phones that switch off have others take their place. */
  boolean replaced = true;

  private final World world;
  private final Random random = new Random(1);
  private final PriorityQueue<Event> bursts =
      new PriorityQueue<>(Comparator.comparingLong(Event::at));
  private final PriorityQueue<Event> arrivals =
      new PriorityQueue<>(Comparator.comparingLong(Event::at));
  private final Map<Integer, Long> newest = new HashMap<>();
  private final int phones;
  private long readTo;

  private record Event(long at, int phone, long time) {}

  NetworkFeed(World world, int phones, Consumer<List<Report>> sink) {
    this.world = world;
    this.phones = phones;
    this.sink = sink;
    readTo = world.nowMillis();
    for (int phone = 0; phone < phones; phone++) {
      long wait = isIdle(phone) ? random.nextLong(IDLE_MILLIS) : silence(phone);
      bursts.add(new Event(readTo - 20_000 + wait, phone, 0));
    }
  }

  void run(long millis) {
    for (long end = world.nowMillis() + millis; world.nowMillis() < end; ) {
      while (bursts.element().at <= world.nowMillis()) {
        burst(bursts.remove());
      }
      readTo =
          speed == 1
              ? world.nowMillis()
              : Math.min(world.nowMillis(), readTo + speed * STEP_MILLIS);
      List<Report> due = new ArrayList<>();
      while (!arrivals.isEmpty() && arrivals.element().at <= readTo) {
        Event event = arrivals.remove();
        due.add(new Report("p" + event.phone, event.time, 45.002, 10.002, 0, 0));
      }
      sink.accept(due);
      world.runFor(STEP_MILLIS);
    }
  }

  boolean isBehind() {
    return readTo < world.nowMillis() - STEP_MILLIS;
  }

  /** About how many phones the newest epoch counts, if every event has reached it. */
  long standing() {
    long oldest = world.nowMillis() - 15_000 - Parameters.MAX_CARRY_MILLIS;
    return newest.values().stream().filter(time -> time >= oldest).count();
  }

  private void burst(Event start) {
    long time = start.at;
    do {
      arrivals.add(new Event(time + random.nextInt(5000, 20_000), start.phone, time));
      newest.put(start.phone, time);
      time += random.nextInt(1000, 10_000);
    } while (!isIdle(start.phone) && random.nextInt(3) == 0);
    long silence = silence(start.phone);
    boolean off = random.nextDouble() < 0.1 * (double) silence / Parameters.MAX_CARRY_MILLIS;
    if (!off || replaced) {
      bursts.add(new Event(time + silence, start.phone + (off ? phones : 0), 0));
    }
  }

  private long silence(int phone) {
    return isIdle(phone) ? IDLE_MILLIS : (long) (150_000 * random.nextExponential());
  }

  private static boolean isIdle(int phone) {
    return phone % 5 == 0;
  }
}
