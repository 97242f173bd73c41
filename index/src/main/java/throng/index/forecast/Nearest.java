package throng.index.forecast;

import static throng.index.forecast.Rows.square;

/**
 * Finds the earlier moments that are most like one. A fit does so hundreds of times. Whether a
 * moment is near goes either way, so no branch depends on that.
 */
final class Nearest {
  /** Being so many slots earlier or later in the day is as unlike as a difference of 1 in roots. */
  private static final float SLOTS_APART = 2;

  private final Days days;
  private final float[] unlike;
  private final Moment moment;
  private final int slot;
  private final int wanted;

  /**
   * Each is the bits of a distance, the turn in which its slot was searched, and its day. So of two
   * that are as near, the one found first is less.
   */
  private final long[] keys;

  private int found;

  /** A moment has to be nearer than this to get in. */
  private float furthest = Float.POSITIVE_INFINITY;

  /**
   * Searches up to a window of slots each way.
   *
   * @param days as far into their slots as the moment is into its own
   * @param unlike what each day adds to a distance, or NaN to leave it out
   */
  Nearest(Days days, float[] unlike, Moment moment, int window, int wanted) {
    this.days = days;
    this.unlike = unlike;
    this.moment = moment;
    this.wanted = wanted;
    slot = (int) Math.floor(moment.position());
    keys = new long[2 * wanted + days.size()];
    search(0);
    for (int apart = 1; apart <= window && square(apart / SLOTS_APART) < furthest; apart++) {
      search(2 * apart - 1);
      search(2 * apart);
    }
    trim();
  }

  /** Lets go of those that are over so many times as far as the nearest, and so much more. */
  void keepWithin(double times, double more) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < found; i++) {
      least = Math.min(least, keys[i]);
    }
    double most = times * distance(least) + more;
    int kept = 0;
    for (int i = 0; i < found; i++) {
      keys[kept] = keys[i];
      kept += distance(keys[i]) > most ? 0 : 1;
    }
    found = kept;
  }

  int size() {
    return found;
  }

  /** The root of one of them, so many slots after it. */
  float root(int which, int slots) {
    return rootIn(days, which, slots);
  }

  /** The same in other rows of the same days. */
  float rootIn(Days rows, int which, int slots) {
    int low = (int) keys[which];
    return rows.root(slot + offset(low >> Short.SIZE) + slots, (char) low);
  }

  /** The turns go 0, -1, 1, -2, 2 and so on. */
  private static int offset(int turn) {
    return (turn >> 1) ^ -(turn & 1);
  }

  private static float distance(long key) {
    return Float.intBitsToFloat((int) (key >> Integer.SIZE));
  }

  private void search(int turn) {
    int at = slot + offset(turn);
    float[] roots = days.roots();
    int now = days.start(at);
    int before15 = days.start(at - 3);
    int before60 = days.start(at - 12);
    float apart = (float) square(offset(turn) / SLOTS_APART);
    float level = (float) moment.level();
    float in15 = (float) moment.in15();
    float in60 = (float) moment.in60();
    int limit = Float.floatToRawIntBits(furthest);
    int size = found;
    for (int day = 0; day < unlike.length; day++) {
      float root = roots[now + day];
      float distance =
          unlike[day]
              + apart
              + (level - root) * (level - root)
              + squareOrZero(in15 - root + roots[before15 + day])
              + squareOrZero(in60 - root + roots[before60 + day]);
      // Without their sign, the bits are ordered as distances are, and those of NaN come last.
      int bits = Float.floatToRawIntBits(distance) & Integer.MAX_VALUE;
      keys[size] = (long) bits << Integer.SIZE | turn << Short.SIZE | day;
      size += (bits - limit) >>> (Integer.SIZE - 1);
    }
    found = size;
    if (found >= 2 * wanted) {
      trim();
    }
  }

  private static float squareOrZero(float value) {
    return Float.isNaN(value) ? 0 : value * value;
  }

  /** Keeps the least keys, by quickselect. */
  private void trim() {
    if (found <= wanted) {
      return;
    }
    // Once the first that is left out is in its place, all before it are less.
    for (int from = 0, to = found; to - from > 1; ) {
      int place = partition(from, to);
      from = place <= wanted ? place + (place < wanted ? 1 : 0) : from;
      to = place >= wanted ? place : to;
    }
    found = wanted;
    furthest = distance(keys[wanted]);
  }

  /** Puts the middle key of a run in its place, with the lesser before it, and gives that place. */
  private int partition(int from, int to) {
    long pivot = keys[(from + to) >>> 1];
    keys[(from + to) >>> 1] = keys[to - 1];
    int place = from;
    for (int i = from; i < to - 1; i++) {
      long key = keys[i];
      keys[i] = keys[place];
      keys[place] = key;
      place += (int) ((key - pivot) >>> (Long.SIZE - 1));
    }
    keys[to - 1] = keys[place];
    keys[place] = pivot;
    return place;
  }
}
