package throng.checker.scan;

import throng.checker.scan.ScanArea.Overlap;

/** {@link Numbers} while they are being added up. */
final class NumbersSum {
  private double count;
  private long min;
  private long max;

  void add(int weight, Overlap overlap) {
    count += weight * overlap.share();
    min += overlap.all() ? weight : 0;
    max += overlap.any() ? weight : 0;
  }

  Numbers numbers() {
    return new Numbers(count, (double) min, (double) max);
  }
}
