package throng.checker.evidence;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;

/**
 * What one feed sent of one tick, and what it was told: a row for each of a range of phones. It is
 * a mapped file, so five minutes of four million phones need no heap.
 *
 * <pre>
 * 0 longitude, 4 latitude (1e-7 degree) | 8 speed, 9 heading (steps) | 10 state | 11 flags |
 * 12 sent, 16 answered, 20 taken (milliseconds from the tick's start) | 24 the verdict's epoch |
 * 28 milliseconds for which the checker's own sending held it up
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
  private static final int FLAGS = 11;
  private static final int SENT = 12;
  private static final int ANSWERED = 16;
  private static final int TAKEN = 20;
  private static final int EPOCH = 24;
  private static final int HELD_UP = 28;
  private static final int ROW_BYTES = 32;

  private static final byte POOR = 1;
  private static final byte LOST_UPSTREAM = 2;
  private static final byte COARSE = 4;
  private static final byte NO_FIX = 8;

  /** In metres. */
  private static final double POOR_ACCURACY = 30_000;

  private static final double POOR_IF_STRICT = 10_000;
  private static final double COARSE_ACCURACY = 300;

  private static final int STEPS = 256;
  private static final double SPEED_STEP = 0.25;
  private static final double HEADING_STEP = 360.0 / STEPS;

  private static final byte UNSENT = 0;
  private static final byte UNANSWERED = 1;
  private static final byte FIRST_VERDICT = 2;
  private static final Verdict[] VERDICTS = Verdict.values();

  private final FeedSpec lane;
  private final long tick;
  private final long startMillis;
  private final ByteBuffer rows;
  private final IntToLongFunction hashes;

  ReportSheet(Path file, FeedSpec lane, long tick, long startMillis, IntToLongFunction hashes)
      throws IOException {
    this.hashes = hashes;
    this.tick = tick;
    this.lane = lane;
    this.startMillis = startMillis;
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, READ, WRITE)) {
      rows = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) lane.phones() * ROW_BYTES);
    }
  }

  public static int units(double degrees) {
    return (int) Math.round(degrees * UNITS_PER_DEGREE);
  }

  public FeedSpec lane() {
    return lane;
  }

  /** Notes a report. Send what the getters then return, which is this rounded to the steps. */
  public void send(int phone, Reading reading, long now) {
    int row = row(phone);
    rows.putInt(row + LONGITUDE, units(reading.longitude()));
    rows.putInt(row + LATITUDE, units(reading.latitude()));
    rows.put(
        row + SPEED, (byte) Math.min(STEPS - 1, Math.max(0, (int) (reading.speed() / SPEED_STEP))));
    rows.put(row + HEADING, (byte) (int) Math.floor(reading.heading() / HEADING_STEP));
    rows.put(
        row + FLAGS,
        reading.noFix() ? NO_FIX : reading.poor() ? POOR : reading.coarse() ? COARSE : 0);
    rows.putInt(row + TAKEN, (int) (reading.timeMillis() - startMillis));
    rows.putInt(row + SENT, (int) (now - startMillis));
    rows.put(row + STATE, UNANSWERED);
  }

  /** Notes when a report that was just sent ought to have been. */
  public void wasDue(int phone, long millis) {
    rows.putInt(row(phone) + HELD_UP, (int) (sentMillis(phone) - millis));
  }

  public long dueMillis(int phone) {
    return sentMillis(phone) - rows.getInt(row(phone) + HELD_UP);
  }

  /** A report with no fix counts nobody, unlike other inaccurate ones. It stands as unavailable. */
  @SuppressWarnings("EnumOrdinal") // the file is read only by the process that wrote it
  public void answer(int phone, Verdict verdict, long epoch, long now) {
    rows.putInt(row(phone) + EPOCH, Ints.saturatedCast(epoch - tick));
    rows.putInt(row(phone) + ANSWERED, (int) (now - startMillis));
    Verdict effect = noFix(phone) && verdict == Verdict.INACCURATE ? Verdict.UNAVAILABLE : verdict;
    rows.put(row(phone) + STATE, (byte) (FIRST_VERDICT + effect.ordinal()));
  }

  /** Notes that a report which was sent never reached its feed. It stands as unavailable. */
  public void loseUpstream(int phone, long epoch) {
    rows.put(row(phone) + FLAGS, (byte) (rows.get(row(phone) + FLAGS) | LOST_UPSTREAM));
    answer(phone, Verdict.UNAVAILABLE, epoch, sentMillis(phone));
  }

  /** Whether the feed was given the report. */
  public boolean received(int phone) {
    return sent(phone) && (rows.get(row(phone) + FLAGS) & LOST_UPSTREAM) == 0;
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

  public boolean poor(int phone) {
    return (rows.get(row(phone) + FLAGS) & POOR) != 0;
  }

  public boolean noFix(int phone) {
    return (rows.get(row(phone) + FLAGS) & NO_FIX) != 0;
  }

  public boolean coarse(int phone) {
    return (rows.get(row(phone) + FLAGS) & COARSE) != 0;
  }

  /** The keyed hash by which the proxies know a phone. */
  public long hash(int phone) {
    return hashes.applyAsLong(phone);
  }

  /** What the report claims, in metres. */
  public double accuracy(int phone) {
    if (poor(phone)) {
      return lane.isStrict() ? POOR_IF_STRICT : POOR_ACCURACY;
    }
    return noFix(phone) ? -1 : coarse(phone) ? COARSE_ACCURACY : 1;
  }

  /** When the report was taken. */
  public long timeMillis(int phone) {
    return startMillis + rows.getInt(row(phone) + TAKEN);
  }

  /** The epoch that its verdict names. */
  public long epoch(int phone) {
    return tick + rows.getInt(row(phone) + EPOCH);
  }

  /** A row, for a finding. */
  public String describe(int phone) {
    return "%s of %d by %s, sent at %d: %s in %d at %d"
        .formatted(
            poor(phone) ? "a poor fix" : "a fix",
            timeMillis(phone),
            lane.name(),
            sentMillis(phone),
            verdict(phone),
            epoch(phone),
            answeredMillis(phone));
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
