package throng.flink;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import throng.city.City;
import throng.city.Fix;
import throng.cloak.CellTally;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;

/**
 * A report's row, and what it adds to which epochs, by Throng's default parameters. A row is a
 * phone, a time, a longitude and latitude, a speed and a heading.
 */
final class TallyRule {
  static final Parameters PARAMETERS = Parameters.defaults(City.COUNTRY.bounds(), ClockSource.WALL);
  static final Epochs EPOCHS = PARAMETERS.epochs();
  static final int ROW_BYTES = 28;

  /** The key of a phone that is in no cell. */
  static final long NO_KEY = -1;

  /** The simulation's clock starts here, so that an epoch's number is small. */
  static final int FIRST_EPOCH = 10;

  private static final Grid GRID = PARAMETERS.grid();
  private static final Motions MOTIONS = PARAMETERS.motions();

  private TallyRule() {}

  static void write(int phone, Fix fix, ByteBuffer rows) {
    rows.putLong(HashCommon.murmurHash3(phone + 1L))
        .putLong(fix.timeMillis())
        .putInt((int) Math.round(fix.longitude() * Grid.UNITS_PER_DEGREE))
        .putInt((int) Math.round(fix.latitude() * Grid.UNITS_PER_DEGREE))
        .putChar((char) (fix.speed() * 100))
        .putChar((char) (fix.heading() * 100));
  }

  /** Well mixed, and never 0. */
  static long phone(ByteBuffer rows, int at) {
    return rows.getLong(at);
  }

  static long time(ByteBuffer rows, int at) {
    return rows.getLong(at + 8);
  }

  static long key(ByteBuffer rows, int at) {
    long cell = GRID.cellAt(rows.getInt(at + 16), rows.getInt(at + 20));
    return cell < 0
        ? NO_KEY
        : CellTally.key(cell, MOTIONS.classify(rows.getChar(at + 24), rows.getChar(at + 26)));
  }

  /** A record's timestamp: its arrival less the grace, so that its epoch is the one still open. */
  static long stamp(long arrivalMillis) {
    return arrivalMillis - PARAMETERS.graceMillis();
  }

  /** The first epoch that a report is too old for. */
  static long runsOutIn(long timeMillis) {
    return EPOCHS.at(timeMillis + PARAMETERS.carryMillis() + EPOCHS.lengthMillis() / 2);
  }

  /** What a key's count adds to its epoch's digest, which is a plain sum. */
  static long digest(long key, long count) {
    return HashCommon.murmurHash3(key + 1) * count;
  }
}
