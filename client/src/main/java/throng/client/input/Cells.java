package throng.client.input;

import java.util.List;

/** Says where the phones of a row's cell are. Any thread may use it. */
public interface Cells {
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

  /** Says that these rows are about to be located, so that their waits for memory can overlap. */
  void prefetch(List<? extends RowParser.Fields> rows);

  Site locate(RowParser.Fields row, long timeMillis) throws UnknownCellException;
}
