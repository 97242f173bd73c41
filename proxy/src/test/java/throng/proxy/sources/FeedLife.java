package throng.proxy.sources;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import throng.proxy.sources.TownRecord.Row;
import throng.testkit.World;

/** The processes that carry one town's reports, as they come and go. */
final class FeedLife {
  final TownRecord town;
  final int part;

  /** Oldest first. Each sends every report, so there are two while a deploy overlaps. */
  final List<WayIn> running = new ArrayList<>();

  private final World world;

  /** Whether its reports wait in a log until they have verdicts. */
  private final boolean logged;

  private final List<Row> waiting = new ArrayList<>();
  private final List<Row> read = new ArrayList<>();
  private Flow flow = Flow.STEADY;

  /** What happens to reports before they reach the feed. */
  enum Flow {
    STEADY,
    HELD,
    LOST
  }

  FeedLife(World world, TownRecord town, int part, boolean logged) {
    this.world = world;
    this.town = town;
    this.part = part;
    this.logged = logged;
  }

  void step(long now) {
    List<Row> made = town.step(now);
    if (flow != Flow.LOST && (!running.isEmpty() || (logged && hasStarted()))) {
      waiting.addAll(made);
    }
    if (flow == Flow.STEADY && !running.isEmpty()) {
      List<Row> rows = List.copyOf(waiting);
      waiting.clear();
      read.addAll(rows);
      rows.forEach(row -> town.send(row, world.nowMillis()));
      running.forEach(way -> way.send(part, rows));
    } else if (hasStarted()) {
      noteFault();
    }
  }

  boolean hasStarted() {
    return town.firstRowMillis < Long.MAX_VALUE;
  }

  void setFlow(Flow flow) {
    this.flow = flow;
  }

  void start(WayIn way) {
    way.take(part);
    running.add(way);
  }

  /** Lets go of the oldest process. A log is then read again from its first row with no verdict. */
  void drop(boolean killed) {
    WayIn old = running.remove(0);
    if (!killed) {
      old.release(part);
    } else {
      noteFault();
      if (logged) {
        waiting.addAll(0, read.stream().dropWhile(row -> row.answered).toList());
      }
    }
    read.clear();
  }

  private void noteFault() {
    long now = world.nowMillis();
    town.faults.add(Range.closed(now - Town.STEP_MILLIS, now + Town.STEP_MILLIS));
  }
}
