package throng.proxy.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import throng.client.Feed;
import throng.client.Report;
import throng.testkit.World;

/** Phones that stand at one point, and report in turn through whichever feed the town has. */
final class Town {
  static final double WEST = 10.0005;
  static final double EAST = 10.0150;
  static final double LATITUDE = 45.0005;
  static final long STEP_MILLIS = 500;

  final double longitude;
  double latitude = LATITUDE;

  /** Without one, its phones are still on, and their reports are lost. */
  @Nullable Feed feed;

  /** How many are switched on. */
  int phones;

  /** Of those, how many of the last have their reports lost before the feed. */
  int dropped;

  long periodMillis = 20_000;

  /** So many of its phones switch off in each 10 s, and as many others on. */
  int churn;

  /** All its phones report at once, in each period. */
  boolean polled;

  /** The feed gets the reports at this interval. */
  long batchMillis = STEP_MILLIS;

  /** The reports wait for the feed until then. */
  long heldUntil;

  /** How far the reports' times are behind. */
  long lagMillis;

  /** Spoils the reports of so many of each 100 phones. */
  int spoiledPercent;

  UnaryOperator<Report> spoil = UnaryOperator.identity();

  private final List<Report> held = new ArrayList<>();

  Town(double longitude, int phones, @Nullable Feed feed) {
    this.longitude = longitude;
    this.phones = phones;
    this.feed = feed;
  }

  /** Makes one step's reports, and gives those that are due at the feed. */
  List<Report> step(long now, Consumer<Integer> reporting) {
    int turns = (int) (periodMillis / STEP_MILLIS);
    int first = (int) (churn * (now - World.START_MILLIS) / 10_000);
    for (int phone = first; phone < first + phones; phone++) {
      if ((polled ? 0 : phone * 17 % turns) == now / STEP_MILLIS % turns) {
        reporting.accept(phone);
        Report report =
            new Report(longitude + "p" + phone, now - lagMillis, latitude, longitude, 0, 0);
        if (feed != null && phone < first + phones - dropped) {
          // The stride spreads them evenly over the turns.
          held.add(phone * 37 % 101 < spoiledPercent ? spoil.apply(report) : report);
        }
      }
    }
    if (feed == null || now < heldUntil || now % batchMillis >= STEP_MILLIS) {
      return List.of();
    }
    List<Report> due = List.copyOf(held);
    held.clear();
    return due;
  }
}
