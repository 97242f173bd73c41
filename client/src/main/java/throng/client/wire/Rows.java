package throng.client.wire;

import static throng.client.wire.LittleEndian.CHAR;
import static throng.client.wire.LittleEndian.INT;
import static throng.client.wire.LittleEndian.LONG;

import throng.model.Epochs;

/**
 * Reports as a feed sends them, read in place. All fields are little-endian.
 *
 * <pre>
 *  0  phone      8 bytes  keyed hash
 *  8  latitude   4 bytes  1e-7 degree, rounded down; or {@link #NO_POSITION}
 * 12  longitude  4 bytes  1e-7 degree, rounded down
 * 16  speed      2 bytes  cm/s, unsigned
 * 18  heading    2 bytes  1/100 degree clockwise from north, unsigned; or {@link #NO_VELOCITY}
 * 20  time       4 bytes  ms from the start of the batch's epoch; negative for a late report
 * </pre>
 *
 * <p>A row may also be a <i>notice</i>, that the feed has refused a report of its phone as late. It
 * counts nowhere, and only tells coverage that the phone is on. Its time is {@link #NOTICE} plus
 * that of the refusal. Its speed and heading are the high and low half of the report's age then.
 */
public final class Rows {
  public static final int BYTES = 24;

  public static final int LATITUDE = 8;
  public static final int LONGITUDE = 12;
  public static final int SPEED = 16;
  public static final int HEADING = 18;
  public static final int TIME = 20;

  /** A row of {@link FeedProtocol#SUBMIT_UNTIMED} ends before its time. */
  public static final int UNTIMED_BYTES = TIME;

  /** The latitude of a report whose position is withheld. Its phone is nowhere. */
  public static final int NO_POSITION = Integer.MIN_VALUE;

  /** The heading of a report whose velocity is unknown. Its speed is 0, so it counts as still. */
  public static final int NO_VELOCITY = 0xffff;

  /** No report is nearly as old, so a proxy that knows no notices refuses one as late. */
  public static final int NOTICE = Integer.MIN_VALUE;

  /** A report that is older than its carry by more says little of who is on, and gets no notice. */
  public static final int NOTICE_MILLIS = 300_000;

  private final byte[] bytes;

  public Rows(byte[] bytes) {
    this.bytes = bytes;
  }

  public static boolean isNotice(int time) {
    return time < NOTICE + Epochs.SLOT_MILLIS;
  }

  /** Gives every row of {@link #UNTIMED_BYTES} the same time. */
  public static Rows widen(byte[] untimed, int time) {
    int size = untimed.length / UNTIMED_BYTES;
    byte[] timed = new byte[size * BYTES];
    for (int row = 0; row < size; row++) {
      System.arraycopy(untimed, row * UNTIMED_BYTES, timed, row * BYTES, UNTIMED_BYTES);
      INT.set(timed, row * BYTES + TIME, time);
    }
    return new Rows(timed);
  }

  public byte[] bytes() {
    return bytes;
  }

  public int size() {
    return bytes.length / BYTES;
  }

  public void set(
      int row, long phone, int latitude, int longitude, int speed, int heading, int time) {
    int at = row * BYTES;
    LONG.set(bytes, at, phone);
    INT.set(bytes, at + LATITUDE, latitude);
    INT.set(bytes, at + LONGITUDE, longitude);
    CHAR.set(bytes, at + SPEED, (char) speed);
    CHAR.set(bytes, at + HEADING, (char) heading);
    INT.set(bytes, at + TIME, time);
  }

  public long phone(int row) {
    return (long) LONG.get(bytes, row * BYTES);
  }

  public int latitude(int row) {
    return (int) INT.get(bytes, row * BYTES + LATITUDE);
  }

  public int longitude(int row) {
    return (int) INT.get(bytes, row * BYTES + LONGITUDE);
  }

  public int speed(int row) {
    return (char) CHAR.get(bytes, row * BYTES + SPEED);
  }

  public int heading(int row) {
    return (char) CHAR.get(bytes, row * BYTES + HEADING);
  }

  public int time(int row) {
    return (int) INT.get(bytes, row * BYTES + TIME);
  }
}
