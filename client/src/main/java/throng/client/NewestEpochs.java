package throng.client;

import throng.model.Epochs;

/** How many rows a feed has put into its newest epoch, and into the one before. */
final class NewestEpochs {
  private static final int MINORITY = 10;

  private long newest = Epochs.NONE;
  private long rowsAtNewest;
  private long rowsBeforeNewest;

  void open(long epoch) {
    if (epoch > newest) {
      rowsBeforeNewest = epoch == newest + 1 ? rowsAtNewest : 0;
      rowsAtNewest = 0;
      newest = epoch;
    }
  }

  void addRow(long epoch) {
    rowsAtNewest += epoch == newest ? 1 : 0;
    rowsBeforeNewest += epoch == newest - 1 ? 1 : 0;
  }

  long rowsOf(long epoch) {
    return epoch == newest ? rowsAtNewest : epoch + 1 == newest ? rowsBeforeNewest : 0;
  }

  /** See {@link ReportAccumulator#end}. */
  long firstLeftOpen(long position, int k) {
    boolean few =
        newest > position
            && rowsAtNewest < rowsBeforeNewest
            && (rowsAtNewest < k || rowsAtNewest * MINORITY < rowsBeforeNewest);
    return newest + (newest == Epochs.NONE || few ? 0 : 1);
  }
}
