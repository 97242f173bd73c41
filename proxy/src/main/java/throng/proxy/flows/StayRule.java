package throng.proxy.flows;

import static throng.proxy.flows.Fix.NONE;

import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.function.Consumer;

/**
 * One sweep's look at each phone's newest fix. A phone has a <em>stay</em>, where it last spent 15
 * minutes, and a <em>pause</em>, where it may be doing so now. Each is a {@link Fix}. A trip ends
 * when the pause becomes the stay. To see a fix again changes no trip.
 *
 * <p>A marked pause is still. A marked stay has no time: the phone was there at the last sweep, by
 * a new fix. So a phone at rest changes nothing, and a standby that follows a journal need not hear
 * of it.
 */
public final class StayRule {
  public static final int SWEEP_MILLIS = 60_000;
  public static final int STAY_MILLIS = 15 * 60_000;

  private static final int SWEEP_TICKS = SWEEP_MILLIS / Fix.TICK_MILLIS;
  private static final int STAY_TICKS = STAY_MILLIS / Fix.TICK_MILLIS;
  static final int LONGEST_TRIP_TICKS = 4 * 60 * SWEEP_TICKS;

  /** No trip can use an older stay or pause, and its time must not wrap. */
  static final int FORGOTTEN_TICKS = 2 * LONGEST_TRIP_TICKS;

  /**
   * The times are in ticks from 1970.
   *
   * @param left when the phone was last seen at the origin
   * @param came when it was first seen at rest at the destination
   */
  record Trip(long phone, long origin, long destination, long left, long came) {
    /** It left, on average, half a sweep after it was last seen. */
    long start() {
      return Math.min(left + SWEEP_TICKS / 2, end());
    }

    long end() {
      return came - SWEEP_TICKS / 2;
    }
  }

  private final long lastSweep;
  private final long now;
  private final Consumer<Trip> trips;
  private final LongLongBiConsumer seen;

  // The phone in hand.
  private long stay;
  private long pause;

  /**
   * {@code seen} takes each phone that has a fix, and the earliest that its next trip can leave.
   */
  StayRule(long lastSweep, long now, Consumer<Trip> trips, LongLongBiConsumer seen) {
    this.seen = seen;
    this.lastSweep = lastSweep;
    this.now = now;
    this.trips = trips;
  }

  public long stay() {
    return stay;
  }

  public long pause() {
    return pause;
  }

  /**
   * Lists the phones that {@link #load} and {@link #see} may change, and gives how many. It takes
   * no branch, since they come in no order.
   *
   * @param kept a stay and a pause for each
   */
  public int findChanging(long[] kept, long[] fixes, int count, int[] into) {
    long recent = now - lastSweep - FORGOTTEN_TICKS;
    int found = 0;
    for (int i = 0; i < count; i++) {
      long paused = kept[2 * i + 1] | -kept[2 * i + 1];
      long fresh = now - Fix.time(fixes[i], now) - SWEEP_TICKS;
      into[found] = i;
      found += (int) (~(Fix.confirms(kept[2 * i], fixes[i]) & fresh & recent & ~paused) >>> 63);
    }
    return found;
  }

  /** Takes a phone in hand. That is all for one with no position. */
  public void load(long lastStay, long lastPause) {
    long timed = timed(lastStay, lastSweep);
    stay = isForgotten(timed) ? NONE : timed;
    pause = isForgotten(lastPause) ? NONE : lastPause;
    if (Fix.isAway(lastPause) && (pause == NONE || now - Fix.time(pause, now) >= STAY_TICKS)) {
      stay = NONE;
      pause = NONE;
    }
  }

  /**
   * The phone in hand is outside, or on excluded ground. A trip may pass there. But after 15
   * minutes the phone may have stayed there, and makes no trip from where it was.
   */
  public void seeAway() {
    if (!Fix.isAway(pause)) {
      pause = stay == NONE ? NONE : Fix.away(now);
    }
  }

  /** A stay with its time, given that of the sweep which last saw it. */
  static long timed(long stay, long sweep) {
    return Fix.isMarked(stay) ? Fix.at(stay, sweep) : stay;
  }

  /** Takes the newest fix of the phone in hand. */
  public void see(long phone, long fix) {
    boolean still = Fix.isMarked(fix);
    long time = Fix.time(fix, now);
    seen.accept(phone, stay == NONE ? time : Fix.time(stay, now));
    if (Fix.isNear(stay, fix)) {
      pause = NONE;
      if (still) {
        stayAt(2 * Fix.accuracy(fix) < Fix.accuracy(stay) ? fix : stay, time);
      }
    } else if (!Fix.isNear(pause, fix) || (still && !Fix.isMarked(pause))) {
      pause = fix;
    } else if (Fix.isMarked(pause) && time - Fix.time(pause, now) >= STAY_TICKS) {
      long finer = Fix.accuracy(fix) <= Fix.accuracy(pause) ? fix : pause;
      long left = Fix.time(stay, now);
      long came = Fix.time(pause, now);
      if (stay != NONE && came - left <= LONGEST_TRIP_TICKS) {
        trips.accept(new Trip(phone, stay, finer, left, came));
      }
      stayAt(finer, time);
      pause = NONE;
    }
  }

  private void stayAt(long position, long time) {
    stay = now - time < SWEEP_TICKS ? Fix.timeless(position) : Fix.at(position, time);
  }

  boolean isForgotten(long fix) {
    return now - lastSweep > FORGOTTEN_TICKS || now - Fix.time(fix, now) > FORGOTTEN_TICKS;
  }
}
