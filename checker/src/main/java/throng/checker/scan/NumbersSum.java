package throng.checker.scan;

import throng.checker.scan.ScanArea.Overlap;

/** {@link Numbers} while they are being added up. */
final class NumbersSum {
  private double count;
  private long min;
  private long max;

  void add(int weight, Overlap overlap) {
    add(weight * overlap.share(), overlap.all() ? weight : 0, overlap.any() ? weight : 0);
  }

  void add(double toCount, long toMin, long toMax) {
    count += toCount;
    min += toMin;
    max += toMax;
  }

  Numbers numbers() {
    return new Numbers(count, (double) min, (double) max);
  }
}
