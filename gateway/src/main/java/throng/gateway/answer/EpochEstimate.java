package throng.gateway.answer;

import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.index.places.PresenceSum;

/**
 * The phones present in one epoch, as far as can be told, and what that rests on.
 *
 * @param own there if it is from a named place's own count
 */
public record EpochEstimate(Approximation present, Basis basis, @Nullable PresenceSum own) {
  public EpochEstimate(Approximation present, Basis basis) {
    this(present, basis, null);
  }

  EpochEstimate(PresenceSum own) {
    this(own.estimate(), own.isBlank() ? Basis.BLANK : Basis.RELEASED, own);
  }

  /** Several epochs together have the last in this order that any of them has. */
  public enum Basis {
    /** Version 1's count, which answers give with no estimate. */
    COUNT,
    /** Too few were released to say, so the number is only good as a part of a mean. */
    BLANK,
    RELEASED,
    /** A predicted epoch without a forecast. Nothing that holds one has an estimate. */
    UNFORESEEN;

    Basis or(Basis other) {
      return compareTo(other) >= 0 ? this : other;
    }

    /** The field that an answer has for a number with this basis, if any. */
    @Nullable Estimate state(Approximation number) {
      return switch (this) {
        case COUNT -> null;
        case BLANK, UNFORESEEN -> Estimate.UNKNOWN;
        case RELEASED -> Estimate.of(number);
      };
    }
  }
}
