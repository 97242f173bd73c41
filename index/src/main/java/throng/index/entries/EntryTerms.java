package throng.index.entries;

import java.util.Arrays;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.OpenGroundRest;
import throng.index.counts.Total;
import throng.index.estimate.AreaEstimator;
import throng.index.estimate.Spill;
import throng.index.forecast.Course;
import throng.index.geometry.Figure;
import throng.index.geometry.ReferenceFrame;
import throng.model.EpochTotals;
import throng.model.NoVelocityPatches;
import throng.model.VaguePhones;

/**
 * What each of some epochs of one hour adds to an {@link EntryEstimator}. Its sums are of doubles,
 * so a closed answer keeps its bits only if they are added one by one, in order.
 */
public final class EntryTerms {
  /** The entries if all those who are present were walking. */
  static final int IF_WALKING = 0;

  /** Those that no vector would show, if all who send no velocity were driving. */
  static final int IF_DRIVING = 1;

  static final int INFLOW = 2;

  /** The drift beyond the idle one. */
  static final int DRIFT = 3;

  static final int IDLE_DRIFT = 4;

  /** {@link Spill#narrowContrast}, or 0 under estimators 0 and 1. */
  static final int CONTRAST = 5;

  /** The share of the area's and the cut regions' users that is outside it; 0 likewise. */
  static final int OUTSIDE = 6;

  /** From 0 to 1, how far it has too few people for narrow regions of its own; 0 likewise. */
  static final int QUIET = 7;

  /** An area is half quiet with so many times the crowd that one holdback hides. */
  private static final double QUIET_CROWDS = 4.3;

  /** In metres a second. People who walk every way cross a line as if at 1 / π of it. */
  private static final double WALKING = 1.4;

  private static final double DRIVING = 12;

  private static final double IDLE_LEFTOVERS = 3;
  private static final int HEAP_BYTES = 250;

  /** By epoch. Once all have been added, a column that never changes has only its first. */
  private final double[][] columns;

  /** Each epoch's, counted from the first's. */
  private final byte[] slots;

  private long firstSlot;
  private int outlineCells;
  private int estimator;
  private int size;

  /** With room for so many epochs. */
  public EntryTerms(int epochs) {
    columns = new double[QUIET + 1][];
    Arrays.setAll(columns, column -> new double[epochs]);
    slots = new byte[epochs];
  }

  /** Adds the next epoch, in which so many were estimated to be present. */
  public void add(Area area, Counts counts, long epoch, EpochTotals totals, double present) {
    ReferenceFrame frame = area.frame();
    Figure figure = area.figure();
    double seconds = frame.epochs().lengthMillis() / 1000.0;
    double atUnitSpeed = figure.outlineMetres() / figure.squareMetres() * seconds / Math.PI;
    double withoutVelocity =
        present * VaguePhones.of(totals).mostWithoutVelocity()
            + NoVelocityPatches.of(totals).mostIn(area::meetsPatch);
    columns[IF_WALKING][size] = WALKING * atUnitSpeed * present;
    columns[IF_DRIVING][size] = DRIVING * atUnitSpeed * Math.min(present, withoutVelocity);
    Total total = counts.total(epoch);
    double idle = IDLE_LEFTOVERS * OpenGroundRest.leftOver(frame.rules()) * counts.driftRate(epoch);
    double admitted = AreaEstimator.admitted(totals);
    columns[INFLOW][size] = total.inflow() / admitted;
    columns[DRIFT][size] = (total.drift() - idle) / admitted;
    columns[IDLE_DRIFT][size] = idle / admitted;
    if (totals.needsSpills()) {
      Spill spill = area.evidence(counts, epoch).spill();
      columns[CONTRAST][size] = spill.narrowContrast();
      columns[OUTSIDE][size] =
          spill.outerUsers() / Math.max(1, spill.outerUsers() + present * admitted);
      columns[QUIET][size] =
          Course.belief(QUIET_CROWDS * AreaEstimator.hidden(frame.rules()), present * admitted);
    }
    long slot = frame.epochs().slot(epoch);
    firstSlot = size == 0 ? slot : firstSlot;
    slots[size++] = (byte) (slot - firstSlot);
    outlineCells = Math.max(1, area.outlineCells());
    estimator = totals.estimator();
    if (size == slots.length && size > 1) {
      Arrays.setAll(columns, column -> shortened(columns[column]));
    }
  }

  public int heapBytes() {
    return HEAP_BYTES
        + size
        + Double.BYTES * Arrays.stream(columns).mapToInt(column -> column.length).sum();
  }

  int size() {
    return size;
  }

  int outlineCells() {
    return outlineCells;
  }

  /** The last epoch's. */
  int estimator() {
    return estimator;
  }

  long slot(int epoch) {
    return firstSlot + slots[epoch];
  }

  /** Its last number also stands for any later epoch. The caller must not change it. */
  double[] column(int column) {
    return columns[column];
  }

  private static double[] shortened(double[] column) {
    for (double term : column) {
      if (term != column[0]) {
        return column;
      }
    }
    return new double[] {column[0]};
  }

  /** The entries in some time for each phone that is present, if all are driving. */
  public static double ifDriving(Figure figure, long millis) {
    return DRIVING * figure.outlineMetres() / figure.squareMetres() * (millis / 1000.0) / Math.PI;
  }
}
