package throng.client.wire;

import static throng.client.wire.LittleEndian.CHAR;
import static throng.client.wire.LittleEndian.INT;
import static throng.client.wire.LittleEndian.LONG;

import throng.model.Grid;
import throng.model.Parameters;

/**
 * Reports as a feed sends them, read in place. All fields are little-endian.
 *
 * <pre>
 *  0  phone      8 bytes  keyed hash
 *  8  latitude   4 bytes  1e-7 degree, rounded down; or {@link #NO_POSITION}
 * 12  longitude  4 bytes  1e-7 degree, rounded down; with no position, a {@link #rough} one
 * 16  speed      2 bytes  cm/s, unsigned
 * 18  heading    2 bytes  1/100 degree clockwise from north, unsigned; or {@link #NO_VELOCITY}
 * 20  time       4 bytes  ms from the start of the batch's epoch; negative for a late report
 * </pre>
 *
 * <p>In a parcel with a {@link Label}, the time has its row's part added: see {@link #stamp}.
 *
 * <p>A coarse fix has its accuracy in place of speed and heading; see {@link CoarseFix}.
 */
public final class Rows {
  public static final int BYTES = 24;

  public static final int LATITUDE = 8;
  public static final int LONGITUDE = 12;
  public static final int SPEED = 16;
  public static final int HEADING = 18;
  public static final int TIME = 20;

  /** The latitude of a report whose position is withheld. Its phone is nowhere. */
  public static final int NO_POSITION = Integer.MIN_VALUE;

  /** The longitude of a row that has no position, and no {@link #rough} one either. */
  public static final int NOT_EVEN_ROUGHLY = 0;

  /**
   * The longitude of a row that has no fix. Its phone is on, but perhaps not in the service area.
   */
  public static final int NO_FIX = Integer.MIN_VALUE;

  /** The heading of a report whose velocity is unknown. Its speed is 0, so it counts as still. */
  public static final int NO_VELOCITY = 0xffff;

  /**
   * The heading of a still report at a point that too many phones share. It is inaccurate. Only
   * flows take it for a fix, lest one phone change another's trips. It needs cluster version 8.
   */
  public static final int SHARED_POINT = 39_999;

  /** The bits of a {@link #stamp} below its part. */
  private static final int TIME_BITS = 22;

  /** The oldest time that a {@link #stamp} holds: the longest carry ago. */
  private static final int OLDEST_TIME = (int) -Parameters.MAX_CARRY_MILLIS;

  /** The newest. It is nearly two of the longest epochs. */
  public static final int NEWEST_TIME = OLDEST_TIME + (1 << TIME_BITS) - 1;

  /** A rough latitude and longitude each take 16 bits, in steps of so many to a degree. */
  private static final int LATITUDE_STEPS = 360;

  private static final int LONGITUDE_STEPS = 180;

  private final byte[] bytes;

  public Rows(byte[] bytes) {
    this.bytes = bytes;
  }

  /** A time from {@link #OLDEST_TIME} to {@link #NEWEST_TIME}, and a part, in one word. */
  public static int stamp(int time, int part) {
    return time + (part << TIME_BITS);
  }

  public static int partOf(int stamp) {
    return (stamp - OLDEST_TIME) >>> TIME_BITS;
  }

  public static int timeOf(int stamp) {
    return stamp - (partOf(stamp) << TIME_BITS);
  }

  /** Rounds down, so that a position stays in its cell, but not past a decimal's own error. */
  public static int units(double degrees) {
    return (int) Math.floor(degrees * Grid.UNITS_PER_DEGREE + 1e-5);
  }

  /**
   * A position that is too poor for a cell, to within about 300 m. It only tells which square of
   * tiles lacks the phone.
   */
  public static int rough(double lat, double lon) {
    return (int) Math.round(lat * LATITUDE_STEPS) << Short.SIZE
        | (char) Math.round(lon * LONGITUDE_STEPS);
  }

  /** In 1e-7 degree. */
  public static int roughLatitude(int rough) {
    return units((double) (rough >> Short.SIZE) / LATITUDE_STEPS);
  }

  /** In 1e-7 degree. */
  public static int roughLongitude(int rough) {
    return units((double) (short) rough / LONGITUDE_STEPS);
  }

  /**
   * What rounding took from a {@link #rough} position, in 1e-7 degree: the latitude's 16 bits, then
   * the longitude's. It goes in place of speed and heading, and tells whether the fix is on
   * excluded ground.
   */
  public static int remainder(double lat, double lon) {
    int rough = rough(lat, lon);
    return (units(lat) - roughLatitude(rough)) << Short.SIZE
        | (char) (units(lon) - roughLongitude(rough));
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

  public void setTime(int row, int time) {
    INT.set(bytes, row * BYTES + TIME, time);
  }

  /** Or its {@link #stamp}. */
  public int time(int row) {
    return (int) INT.get(bytes, row * BYTES + TIME);
  }
}
