package throng.checker.evidence;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;
import throng.model.Grid;

/**
 * What one feed sent in one epoch, and what it was told: a row for each of a range of phones. It is
 * a mapped file, so five minutes of four million phones need no heap.
 *
 * <pre>
 * 0 longitude, 4 latitude (1e-7 degree) | 8 speed, 9 heading (steps) | 10 state | 11 spare |
 * 12 sent, 16 answered (milliseconds from the epoch's start)
 * </pre>
 *
 * <p>A speed or heading is the middle of its step, which is never halfway between two vectors of
 * the default motion table. So the checker and the proxies can't round it differently.
 */
public final class ReportSheet {
  public static final double UNITS_PER_DEGREE = 1e7;

  private static final int LONGITUDE = 0;
  private static final int LATITUDE = 4;
  private static final int SPEED = 8;
  private static final int HEADING = 9;
  private static final int STATE = 10;
  private static final int SENT = 12;
  private static final int ANSWERED = 16;
  private static final int ROW_BYTES = 20;

  private static final int STEPS = 256;
  private static final double SPEED_STEP = 0.25;
  private static final double HEADING_STEP = 360.0 / STEPS;

  private static final byte UNSENT = 0;
  private static final byte UNANSWERED = 1;
  private static final byte FIRST_VERDICT = 2;
  private static final Verdict[] VERDICTS = Verdict.values();

  private final FeedSpec lane;
  private final long startMillis;
  private final ByteBuffer rows;

  ReportSheet(Path file, FeedSpec lane, long startMillis) throws IOException {
    this.lane = lane;
    this.startMillis = startMillis;
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, READ, WRITE)) {
      rows = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) lane.phones() * ROW_BYTES);
    }
  }

  public FeedSpec lane() {
    return lane;
  }

  /** Notes a report. Send what the getters then return, which is this rounded to the steps. */
  public void send(int phone, double lon, double lat, double speed, double heading, long now) {
    int row = row(phone);
    rows.putInt(row + LONGITUDE, (int) Math.round(lon * UNITS_PER_DEGREE));
    rows.putInt(row + LATITUDE, (int) Math.round(lat * UNITS_PER_DEGREE));
    rows.put(row + SPEED, (byte) Math.min(STEPS - 1, Math.max(0, (int) (speed / SPEED_STEP))));
    rows.put(row + HEADING, (byte) (int) Math.floor(heading / HEADING_STEP));
    rows.putInt(row + SENT, (int) (now - startMillis));
    rows.put(row + STATE, UNANSWERED);
  }

  @SuppressWarnings("EnumOrdinal") // the file is read only by the process that wrote it
  public void answer(int phone, Verdict verdict, long now) {
    rows.putInt(row(phone) + ANSWERED, (int) (now - startMillis));
    rows.put(row(phone) + STATE, (byte) (FIRST_VERDICT + verdict.ordinal()));
  }

  public boolean sent(int phone) {
    return lane.carries(phone) && rows.get(row(phone) + STATE) != UNSENT;
  }

  /** Null if the feed never heard one. */
  public @Nullable Verdict verdict(int phone) {
    int state = rows.get(row(phone) + STATE);
    return state < FIRST_VERDICT ? null : VERDICTS[state - FIRST_VERDICT];
  }

  public int longitudeE7(int phone) {
    return rows.getInt(row(phone) + LONGITUDE);
  }

  public int latitudeE7(int phone) {
    return rows.getInt(row(phone) + LATITUDE);
  }

  public double longitude(int phone) {
    return longitudeE7(phone) / UNITS_PER_DEGREE;
  }

  public double latitude(int phone) {
    return latitudeE7(phone) / UNITS_PER_DEGREE;
  }

  /** The smallest region that holds a report, or -1 if it is outside the service area. */
  public int finestRegion(Grid grid, int phone) {
    double x = grid.x(longitude(phone));
    double y = grid.y(latitude(phone));
    if (x < 0 || y < 0 || x > grid.extent().east() || y > grid.extent().north()) {
      return -1;
    }
    return (int) grid.regionOfCell(grid.nearestCell((int) x, (int) y), 0);
  }

  /** Metres a second. */
  public double speed(int phone) {
    return (Byte.toUnsignedInt(rows.get(row(phone) + SPEED)) + 0.5) * SPEED_STEP;
  }

  /** Degrees clockwise from north. */
  public double heading(int phone) {
    return (Byte.toUnsignedInt(rows.get(row(phone) + HEADING)) + 0.5) * HEADING_STEP;
  }

  public long sentMillis(int phone) {
    return startMillis + rows.getInt(row(phone) + SENT);
  }

  public long answeredMillis(int phone) {
    return startMillis + rows.getInt(row(phone) + ANSWERED);
  }

  private int row(int phone) {
    return (phone - lane.firstPhone()) * ROW_BYTES;
  }
}
