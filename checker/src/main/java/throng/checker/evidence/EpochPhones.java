package throng.checker.evidence;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.math.IntMath;
import com.google.common.primitives.UnsignedBytes;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.model.Grid;

/**
 * Where each phone should be counted in one epoch. A phone has a row for each place that the record
 * leaves open, most often one, and its rows are together. It is a mapped file.
 *
 * <pre>
 * 0 phone | 4 longitude, 8 latitude (1e-7 degree) | 12 class, 13 doubt (steps), 14 presence, 15 flags
 * </pre>
 */
public final class EpochPhones {
  /** Whether a phone is in the epoch's total. */
  public enum Presence {
    SURE,
    /** A fault hid it. */
    UNKNOWN,
    /** Its last position may be outside the service area, so no fault is needed to lose it. */
    OPTIONAL,
    /** It would be, but for a fault or overload. Its row says where it is missed. */
    KEPT_OUT
  }

  /** The phone's first row. */
  public static final int FIRST = 1;

  /** The phone is surely counted by this row. */
  public static final int ONLY = 2;

  /** The position is a poor one, which the proxies never saw. */
  public static final int NOWHERE = 4;

  /** The position is on excluded ground, so the phone is only in the total. */
  public static final int EXCLUDED = 8;

  private static final int ROW_BYTES = 16;
  private static final int LONGITUDE = 4;
  private static final int LATITUDE = 8;
  private static final int MOTION = 12;
  private static final int DOUBT = 13;
  private static final int PRESENCE = 14;
  private static final int FLAGS = 15;

  /** In 1e-7 degree: 0.2 m of latitude. */
  private static final int DOUBT_STEP = 20;

  private static final Presence[] PRESENCES = Presence.values();
  private static final ByteBuffer NO_ROWS = ByteBuffer.allocate(0);

  private final ByteBuffer rows;
  private final ByteBuffer heldUp;

  /**
   * One place of a phone.
   *
   * @param doubt how far along either axis the proxies' arithmetic may put it from there
   */
  public record Position(
      int longitudeE7, int latitudeE7, int doubt, int motion, boolean nowhere, boolean excluded) {
    public Position asExcluded() {
      return new Position(longitudeE7, latitudeE7, doubt, motion, false, true);
    }

    public Position withMotion(int other) {
      return new Position(longitudeE7, latitudeE7, doubt, other, nowhere, excluded);
    }

    /** The cells that it may be in, with -1 for the outside. */
    public long[] cells(Grid grid) {
      int x = longitudeE7;
      int y = latitudeE7;
      long low = grid.cellAt(x - doubt, y - doubt);
      long high = grid.cellAt(x + doubt, y + doubt);
      return low == high && low >= 0
          ? new long[] {low}
          : LongStream.of(
                  low, high, grid.cellAt(x - doubt, y + doubt), grid.cellAt(x + doubt, y - doubt))
              .distinct()
              .toArray();
    }
  }

  /** Takes the phones of an epoch. */
  public static final class Writer implements Closeable {
    private final Path file;
    private final DataOutputStream out;

    public Writer(Path file) throws IOException {
      this.file = file;
      out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    }

    @SuppressWarnings("EnumOrdinal") // the file is read only by the process that wrote it
    public void add(int phone, Presence presence, List<Position> positions) throws IOException {
      boolean only = presence == Presence.SURE && positions.size() == 1;
      int flags = FIRST | (only ? ONLY : 0);
      for (Position position : positions) {
        out.writeLong((long) phone << Integer.SIZE | Integer.toUnsignedLong(position.longitudeE7));
        out.writeInt(position.latitudeE7);
        out.write(position.motion);
        out.write(
            UnsignedBytes.saturatedCast(
                IntMath.divide(position.doubt, DOUBT_STEP, RoundingMode.UP)));
        out.write(presence.ordinal());
        out.write(flags | (position.nowhere ? NOWHERE : 0) | (position.excluded ? EXCLUDED : 0));
        flags = 0;
      }
    }

    public EpochPhones finish() throws IOException {
      out.flush();
      try (FileChannel channel = FileChannel.open(file, READ)) {
        return new EpochPhones(
            channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()), NO_ROWS);
      }
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }

  /**
   * The class of an old or coarse position, which is negative, by the level from which a region
   * holds its own fix too. It also turns that class back into the level.
   */
  public static int inDoubt(int level) {
    return ~level;
  }

  private EpochPhones(ByteBuffer rows, ByteBuffer heldUp) {
    this.rows = rows;
    this.heldUp = heldUp;
  }

  public EpochPhones withHeldUp(EpochPhones phones) {
    return new EpochPhones(rows, phones.rows);
  }

  /**
   * The other phones that would be in the epoch, had the checker sent their reports on time. The
   * cluster may miss them, or take them to have switched off.
   */
  public EpochPhones heldUp() {
    return new EpochPhones(/* rows= */ heldUp, /* heldUp= */ NO_ROWS);
  }

  public int rows() {
    return rows.capacity() / ROW_BYTES;
  }

  public int phone(int row) {
    return rows.getInt(row * ROW_BYTES);
  }

  public int longitudeE7(int row) {
    return rows.getInt(row * ROW_BYTES + LONGITUDE);
  }

  public int latitudeE7(int row) {
    return rows.getInt(row * ROW_BYTES + LATITUDE);
  }

  public int motion(int row) {
    return rows.get(row * ROW_BYTES + MOTION);
  }

  public double doubtDegrees(int row) {
    return doubt(row) / ReportSheet.UNITS_PER_DEGREE;
  }

  private int doubt(int row) {
    return DOUBT_STEP * Byte.toUnsignedInt(rows.get(row * ROW_BYTES + DOUBT));
  }

  public Presence presence(int row) {
    return PRESENCES[rows.get(row * ROW_BYTES + PRESENCE)];
  }

  public boolean is(int flag, int row) {
    return (rows.get(row * ROW_BYTES + FLAGS) & flag) != 0;
  }

  /** Whether the phone may be counted at this row's position. */
  public boolean positioned(int row) {
    return !is(NOWHERE | EXCLUDED, row) && presence(row) != Presence.KEPT_OUT;
  }

  /** The number of phones with a presence. */
  public int count(Presence presence) {
    return (int)
        IntStream.range(0, rows())
            .filter(row -> is(FIRST, row) && presence(row) == presence)
            .count();
  }

  public double longitude(int row) {
    return longitudeE7(row) / ReportSheet.UNITS_PER_DEGREE;
  }

  public double latitude(int row) {
    return latitudeE7(row) / ReportSheet.UNITS_PER_DEGREE;
  }

  /** As {@link Position#cells}. */
  public long[] cells(Grid grid, int row) {
    return new Position(longitudeE7(row), latitudeE7(row), doubt(row), motion(row), false, false)
        .cells(grid);
  }
}
