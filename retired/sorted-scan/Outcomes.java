package throng.rivals.tables;

import throng.client.Verdict;
import throng.proxy.phones.RowOutcomes;

/** The array of some {@link RowOutcomes}, while a scan fills it in. */
@SuppressWarnings("ArrayRecordComponent")
record Outcomes(int[] byRow) {
  int size() {
    return byRow.length;
  }

  void place(int row, int tile) {
    byRow[row] = tile;
  }

  void refuse(int row, Verdict verdict) {
    byRow[row] = RowOutcomes.of(verdict);
  }

  boolean refused(int row) {
    return byRow[row] < 0;
  }
}
