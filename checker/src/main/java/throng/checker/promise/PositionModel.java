package throng.checker.promise;

import java.util.Arrays;
import java.util.List;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Position;
import throng.checker.evidence.ReportSheet;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Wgs84;

/** Where one report puts its phone in an epoch, as {@code docs/reference/reports.md} says. */
final class PositionModel {
  /** An older position has stopped moving, and is in doubt. */
  private static final long FRESH_MILLIS = 30_000;

  private static final double STILL_BELOW = 0.5;

  /** The proxies move a position by tables, and so may be off by this share of the way. */
  private static final double DOUBT_OF_WAY = 0.002;

  /** Metres a second: a speed is sent in whole centimetres. */
  private static final double DOUBT_OF_SPEED = 0.006;

  private static final int DOUBT_OF_ROUNDING = 2;

  private final Parameters parameters;
  private final Epochs epochs;
  private final Grid grid;

  PositionModel(Parameters parameters) {
    this.parameters = parameters;
    epochs = parameters.epochs();
    grid = parameters.grid(parameters.initialRules());
  }

  /**
   * A coarse fix is spread. One of an earlier time that has a vector is moved towards the middle.
   */
  Position at(ReportSheet sheet, int phone, long epoch) {
    if (sheet.coarse(phone)) {
      Spreading spread = Spreading.of(sheet, phone);
      return moved(sheet, phone, epoch, spread.metres(), spread.degrees(), DOUBT_OF_SPEED);
    }
    double seconds =
        sheet.speed(phone) < STILL_BELOW
            ? 0
            : Math.min(FRESH_MILLIS, age(sheet, phone, epoch)) / 1000.0;
    return moved(
        sheet,
        phone,
        epoch,
        sheet.speed(phone) * seconds,
        sheet.heading(phone),
        DOUBT_OF_SPEED * seconds);
  }

  Position unmoved(ReportSheet sheet, int phone, long epoch) {
    return moved(sheet, phone, epoch, 0, 0, 0);
  }

  private Position moved(
      ReportSheet sheet, int phone, long epoch, double way, double heading, double doubtMetres) {
    double angle = Math.toRadians(heading);
    double east = Wgs84.metresPerDegreeOfLongitude(sheet.latitude(phone));
    double north = Wgs84.metresPerDegreeOfLatitude(sheet.latitude(phone));
    Position at =
        new Position(
            sheet.longitudeE7(phone) + ReportSheet.units(way * Math.sin(angle) / east),
            sheet.latitudeE7(phone) + ReportSheet.units(way * Math.cos(angle) / north),
            way == 0
                ? 0
                : DOUBT_OF_ROUNDING + ReportSheet.units((doubtMetres + DOUBT_OF_WAY * way) / east),
            motion(parameters.speeds(), sheet.speed(phone), sheet.heading(phone)),
            sheet.poor(phone),
            false);
    if (!sheet.coarse(phone) && age(sheet, phone, epoch) <= FRESH_MILLIS) {
      return at;
    }
    long stated = grid.cellAt(sheet.longitudeE7(phone), sheet.latitudeE7(phone));
    int level =
        Arrays.stream(at.cells(grid))
            .mapToInt(cell -> sharedLevel(stated, cell))
            .min()
            .orElseThrow();
    return at.withMotion(EpochPhones.inDoubt(level));
  }

  /** Of the smallest region that holds two cells; beyond the tile's if none does. */
  private int sharedLevel(long one, long other) {
    int level = 0;
    while (level <= grid.topLevel()
        && (one < 0
            || other < 0
            || grid.regionOfCell(one, level) != grid.regionOfCell(other, level))) {
      level++;
    }
    return level;
  }

  private long age(ReportSheet sheet, int phone, long epoch) {
    long time = sheet.timeMillis(phone);
    return time < epochs.startMillis(epoch) ? epochs.referenceMillis(epoch) - time : 0;
  }

  /** The class with the nearest of the table's speeds and of the eight headings. */
  private static int motion(List<Double> speeds, double speed, double heading) {
    if (speed < STILL_BELOW) {
      return Motions.STILL;
    }

    int nearest = 0;
    for (int i = 1; i < speeds.size(); i++) {
      if (Math.abs(speeds.get(i) - speed) < Math.abs(speeds.get(nearest) - speed)) {
        nearest = i;
      }
    }
    int compass = (int) Math.round(heading * Motions.HEADINGS / 360) % Motions.HEADINGS;
    return 1 + Motions.HEADINGS * nearest + compass;
  }
}
