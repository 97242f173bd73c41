package throng.cli.feed;

import java.util.ArrayList;
import java.util.List;

/** One phone's rows, as <em>stays</em>: stretches in which it is never silent for an hour. */
final class Stays {
  /** After so long a silence, a phone is taken to have been off. */
  static final long OFF_MILLIS = 3_600_000;

  /** Only times that are drawn at random make so many, and they tell nothing. */
  private static final int MAX_STAYS = 1000;

  /** In order of time. */
  private final List<Stay> stays = new ArrayList<>(1);

  /** Its rows outside the recording. */
  private int strays;

  private static final class Stay {
    long first;
    long last;
    int rows;

    Stay(long time) {
      first = time;
      last = time;
    }

    boolean holds(long time) {
      return first <= time && time < last;
    }

    long length() {
      return last - first;
    }
  }

  /** Takes its rows' times in any order. */
  void add(long time) {
    int at = stays.size() - 1;
    while (at >= 0 && stays.get(at).first - time >= OFF_MILLIS) {
      at--;
    }
    if (at < 0 || time - stays.get(at).last >= OFF_MILLIS) {
      if (stays.size() == MAX_STAYS) {
        return;
      }
      stays.add(++at, new Stay(time));
    }
    Stay stay = stays.get(at);
    stay.first = Math.min(stay.first, time);
    stay.last = Math.max(stay.last, time);
    stay.rows++;
    if (at > 0 && stay.first - stays.get(at - 1).last < OFF_MILLIS) {
      Stay earlier = stays.remove(at - 1);
      stay.first = earlier.first;
      stay.rows += earlier.rows;
    }
  }

  void addStray() {
    strays++;
  }

  /**
   * Its strays were made inside the recording, so it may have been on for as many steps before its
   * first row there, or after its last. Gives the start of that, or {@link Long#MAX_VALUE}.
   */
  long allowForStrays() {
    int steps = stays.stream().mapToInt(stay -> stay.rows - 1).sum();
    if (strays == 0 || steps == 0) {
      return Long.MAX_VALUE;
    }
    long millis = strays * (stays.stream().mapToLong(Stay::length).sum() / steps);
    Stay first = stays.get(0);
    Stay last = stays.get(stays.size() - 1);
    first.first -= millis;
    first.rows += strays;
    last.last += millis;
    last.rows += strays;
    return first.first;
  }

  /**
   * Whether it was on at some time, with rows enough to stand throughout. A wrong clock moves rows,
   * and leaves their number.
   */
  boolean shouldStandAt(long time, long carryMillis) {
    return stays.stream()
        .anyMatch(stay -> stay.holds(time) && stay.length() <= (stay.rows - 1L) * carryMillis);
  }

  boolean isOnAt(long time) {
    return stays.stream().anyMatch(stay -> stay.holds(time));
  }

  /** Forgets those that ended before some time, and tells whether none is left. */
  boolean forgetBefore(long time) {
    stays.removeIf(stay -> stay.last < time);
    return stays.isEmpty();
  }
}
