package throng.model;

import com.google.common.collect.Range;
import java.util.stream.LongStream;

/**
 * The epochs {@code [from, to)}, whose data was lost and which an operator has declared a gap.
 * Nothing reads them again, whatever copy turns up.
 *
 * @param previous the epoch of the last manifest before them, or {@link Epochs#NONE}
 * @param previousDigest that manifest's digest. It carries the chain over manifests that are lost.
 */
public record Gap(long from, long to, long previous, Digest previousDigest) {
  public Gap {
    if (previous < Epochs.NONE || from <= previous || to <= from || !Epochs.isTime(to)) {
      throw new IllegalArgumentException("a gap must follow its manifest, and hold an epoch");
    }
  }

  /** If it holds the oldest epochs, nothing may say when they began, so the last stands for all. */
  public LongStream spans(Placement placement) {
    long last = placement.span(to - 1);
    return LongStream.rangeClosed(previous == Epochs.NONE ? last : placement.span(from), last);
  }

  public Range<Long> epochs() {
    return Range.closedOpen(from, to);
  }
}
