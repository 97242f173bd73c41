package throng.client.input;

import java.util.List;

/** Says where the phones of a row's cell are. Any thread may use it. */
public interface Cells {
  /** So many cells are looked up together. More would not all stay in the nearest caches. */
  int BATCH = 128;

  /**
   * The middle of the ground that a cell serves.
   *
   * @param accuracy the radius that holds two of its phones in three, in metres; infinite if that
   *     is not known
   */
  record Site(double lat, double lon, double accuracy) {}

  /** Its message completes "this cell ...", and does not name it. */
  final class UnknownCellException extends Exception {
    private static final long serialVersionUID = 1;

    public UnknownCellException(String cause) {
      super(cause, null, false, false);
    }
  }

  /** The cells of some rows, in one reading of the plan. */
  interface Lookup {
    /** Takes a row's index. */
    Site locate(int row, long timeMillis) throws UnknownCellException;
  }

  /** Takes up to {@link #BATCH} rows, whose waits for memory then overlap. */
  Lookup lookUp(List<? extends RowParser.Fields> rows);
}
