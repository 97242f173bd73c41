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
 */
public record Interruption(Failure cause, long through, long phones, long ranOut) {
  /** Both as one, with the cause that affects more phones. */
  Interruption and(@Nullable Interruption other) {
    if (other == null) {
      return this;
    }
    return new Interruption(
        other.phones > phones ? other.cause : cause,
        Math.max(through, other.through),
        Math.min(phones, other.phones),
        Math.max(ranOut, other.ranOut));
  }

  /** Whether every phone has had time to report since. Only a hole is known to be over. */
  boolean endedBefore(long epoch) {
    return cause.rule() == SourceRule.HOLE && through < epoch;
  }

  Interruption plus(long moreRanOut) {
    return new Interruption(cause, through, phones, ranOut + moreRanOut);
  }
}
