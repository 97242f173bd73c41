package throng.proxy.sources;

import org.jspecify.annotations.Nullable;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;

/**
 * Reports of a source have failed to come. Phones that run out afterwards may be missing, where
 * otherwise they would have switched off. If next to none do, no count is short.
 *
 * @param through the last epoch in which a phone can be out for that reason
 * @param phones about how many the interrupted part has
 * @param ranOut the source's phones that have run out since it began
 * @param suspected it is too brief to matter, unless those reported together
 */
public record Interruption(
    Failure cause, long through, long phones, long ranOut, boolean suspected) {
  Interruption(Failure cause, long through, long phones, long ranOut) {
    this(cause, through, phones, ranOut, false);
  }

  /** Both as one, with the cause that affects more phones. */
  Interruption and(@Nullable Interruption other) {
    if (other == null) {
      return this;
    }
    return new Interruption(
        other.phones > phones ? other.cause : cause,
        Math.max(through, other.through),
        Math.min(phones, other.phones),
        Math.max(ranOut, other.ranOut),
        suspected && other.suspected);
  }

  /** Whether reports have come again since. Only a hole is known to be over. */
  boolean over() {
    return cause.rule() == SourceRule.HOLE;
  }

  /** Whether it is of requests that were turned away, which their client may have sent again. */
  boolean mayBeResent() {
    return cause.rule() == SourceRule.LOST && Double.isNaN(cause.share());
  }

  boolean onlySuspects(Failure failure) {
    return suspected && cause.equals(failure);
  }

  Interruption plus(long moreRanOut) {
    return new Interruption(cause, through, phones, ranOut + moreRanOut, suspected);
  }
}
