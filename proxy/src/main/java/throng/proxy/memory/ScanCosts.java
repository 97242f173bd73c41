package throng.proxy.memory;

import com.google.common.collect.EvictingQueue;
import java.util.Collections;
import java.util.Queue;

/** What scans keep taking for each phone. One that is at rest and silent takes nothing. */
final class ScanCosts {
  /** A single epoch that settles every phone, as after a change of the catalog, is passed over. */
  private static final int EPOCHS = 3;

  private final int worst;
  private final Queue<Double> recent = EvictingQueue.create(EPOCHS);
  private long phones;
  private long bytes;
  private volatile double each;

  /** A phone that is settled in full takes {@code worst} bytes. */
  ScanCosts(int worst) {
    this.worst = worst;
    each = worst;
  }

  synchronized void note(long somePhones, long theirBytes) {
    phones += somePhones;
    bytes += theirBytes;
  }

  /** A table that is copied is first settled in full, which says nothing about its phones. */
  synchronized void noteCopy() {
    if (recent.isEmpty()) {
      add(0);
    }
  }

  synchronized void endEpoch() {
    if (phones > 0) {
      add((double) bytes / (double) phones);
    }
    phones = 0;
    bytes = 0;
  }

  /** What to allow each phone. */
  double bytesAPhone() {
    return each;
  }

  /**
   * A lost proxy's tables are up to half of those here, and may have to be settled in full. So only
   * the other half goes by what was measured.
   */
  private void add(double measured) {
    recent.add(Math.min(worst, measured));
    each = (worst + Collections.min(recent)) / 2;
  }
}
