package throng.proxy.phones;

import throng.cloak.Doubt;

/** What a {@link PlainTable} has of one phone. Times are Unix milliseconds. */
final class PlainPhone {
  static final long NEVER = -1;

  enum State {
    UNKNOWN,
    STANDS,
    MISSING,
    OFF,
    SAMPLED
  }

  State state = State.UNKNOWN;
  int sender;
  long position = PositionRule.NOWHERE;
  int word;
  long fixTime = NEVER;
  long heard = NEVER;

  /** In Unix seconds; 0 if it has no mark. */
  long markedUntil;

  int expectedSeconds;

  /** In units of 1,024 ms. */
  long youngUntil;

  /** The last epoch had it as counted or as missing. */
  boolean seen;

  // Of the epoch in hand.
  boolean evicted;
  boolean newcomer;
  long standsFrom;
  long firstReport;
  long rough;
  int winner;

  /** Begins the epoch that starts in some Unix second. */
  void begin(long second) {
    markedUntil = markedUntil > second ? markedUntil : 0;
    seen = false;
    newcomer = false;
    firstReport = Long.MAX_VALUE;
    rough = PositionRule.NOWHERE;
    winner = -1;
    boolean extended = (word & Renewal.EXTENDED) != 0 && fixTime != NEVER;
    standsFrom = extended ? Math.min(heard, fixTime + Doubt.FRESH_MILLIS) : fixTime;
  }

  /** Of what the rows' rule compares with. */
  PlainPhone copy() {
    PlainPhone copy = new PlainPhone();
    copy.state = state;
    copy.sender = sender;
    copy.standsFrom = standsFrom;
    return copy;
  }

  void fix(long time, long at, int velocity) {
    fixTime = time;
    position = at;
    word = velocity;
  }

  void heardLongAgo(long time) {
    heard = time;
    fixTime = NEVER;
    markedUntil = 0;
  }

  /** An entry has room for one. */
  void keepOneNote() {
    expectedSeconds = isMarked() ? 0 : Math.max(0, expectedSeconds);
    youngUntil = isMarked() || expectedSeconds > 0 ? 0 : youngUntil;
  }

  boolean stands() {
    return state == State.STANDS;
  }

  boolean reported() {
    return firstReport != Long.MAX_VALUE;
  }

  boolean isMarked() {
    return markedUntil != 0;
  }

  boolean isYoung() {
    return heard >> 10 < youngUntil;
  }

  boolean isOff() {
    return (state == State.OFF || state == State.SAMPLED) && !isMarked();
  }

  /** The higher, the sooner it is evicted. */
  long priority(long now) {
    long age = Math.min(719, Math.max(0, now - heard) / 10_000);
    return age + (expectedSeconds > 0 ? 0 : isYoung() ? 1000 : 2000);
  }
}
