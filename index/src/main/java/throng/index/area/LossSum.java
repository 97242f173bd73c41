package throng.index.area;

import java.util.ArrayList;
import java.util.List;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.Coverage;
import throng.model.HoldbackSpec;

/** Adds up the present and missing phones of the patches that an area overlaps. */
final class LossSum {
  /** Two such deviations are the 0.05 by which a coverage may be off. */
  private static final double MOST_DOUBT = 0.025;

  /** The smallest area whose coverage is promised. A smaller one may be off by as many phones. */
  private static final double FEWEST_PHONES = 8_000;

  /** Where areas are bounded, a coverage is given only if it is surely this near. */
  private static final double MOST_ERROR = 0.05;

  /** A loss counts as lower or higher than another's only beyond so many deviations of noise. */
  private static final double CLEAR = 3;

  /**
   * @param inside the area's share of its ground
   * @param noise the deviation of its phones that the holdback causes
   * @param spread the deviation of the loss within it, as far as the proxies saw
   * @param tile it is one tile, and not the thin rest of a larger patch
   */
  private record Piece(
      double phones, double inside, double loss, double noise, double spread, boolean tile) {
    /** A few phones are always missing, all over. So are the differences of noisy numbers. */
    boolean isUneven() {
      return spread > 0 || (loss > Completeness.MOST_MISSING && loss * phones > CLEAR * noise);
    }
  }

  private final double noise;
  private final List<Piece> pieces = new ArrayList<>();
  private State worst = State.COMPLETE;
  private double phones;
  private double missing;
  private double lapsed;

  /** The highest loss around the area's ground that is short, for an area that shows no phones. */
  private double lossAround;

  LossSum(double holdback) {
    noise = Math.sqrt(2) * HoldbackSpec.STILL.sd() * holdback;
  }

  /** Adds ground whose numbers were made from so many held-back ones. */
  void add(Patch patch, double inside, int terms, boolean tile) {
    double all = (double) patch.present() + (double) patch.missing();
    worst = worst.worse(patch.state());
    phones += inside * all;
    missing += inside * (double) patch.missing();
    lapsed += inside * (double) patch.lapsed();
    if (all > 0) {
      double spread = (double) patch.spread() / Patch.FULL_SPREAD;
      pieces.add(new Piece(all, inside, patch.loss(), noise * Math.sqrt(terms), spread, tile));
    }
  }

  /** Adds ground that may show no phones, in a patch that has this loss. */
  void addWithoutPhones(State state, double loss) {
    worst = worst.worse(state);
    if (state == State.SHORT) {
      lossAround = Math.max(lossAround, loss);
    }
  }

  State worst() {
    return Completeness.tooManyLapsed(lapsed, phones) ? State.UNKNOWN : worst;
  }

  /** The share of the area's phones that are missing. */
  double loss() {
    return phones == 0 ? lossAround : missing / phones;
  }

  /**
   * Whether {@link #loss} could be off by more than is promised. Nothing says where in a patch its
   * phones stand, which matters where the area cuts patches whose losses differ, or a tile whose
   * own is uneven.
   */
  boolean isInDoubt() {
    double least = 1;
    double most = 0;
    for (Piece each : pieces) {
      least = Math.min(least, each.loss + CLEAR * each.noise / each.phones);
      most = Math.max(most, each.loss - CLEAR * each.noise / each.phones);
    }
    double variance = 0;
    for (Piece each : pieces) {
      double spread = each.spread * each.spread;
      if (least < most) {
        // A loss between two others may be a mix of those.
        double mixed = Math.max(0, each.loss - least) * Math.max(0, most - each.loss);
        spread = Math.pow(each.loss - loss(), 2) + Math.max(spread, mixed);
      }
      variance += each.phones * each.phones * each.inside * (1 - each.inside) * spread;
    }
    return Math.sqrt(variance) > MOST_DOUBT * Math.max(FEWEST_PHONES, phones);
  }

  /**
   * The area's coverage, wherever the phones are in the patches that it cuts, missing or not. The
   * counted phones of those may all be outside it, so only whole patches can make up for a loss.
   */
  Coverage bounded(Completeness epoch) {
    double inWhole = 0;
    double surely = 0;
    double perhaps = 0;
    double evenly = 0;
    double counted = 0;
    double perhapsCounted = 0;
    double perhapsWithThem = 0;
    for (Piece each : pieces) {
      double lost = each.phones * each.loss;
      if (each.inside == 1) {
        inWhole += each.phones;
        surely += lost;
        counted += each.phones - lost;
      } else if (each.isUneven()) {
        perhaps += lost;
        perhapsCounted += each.phones - lost;
      } else if (each.tile) {
        perhapsWithThem += lost;
        perhapsCounted += each.phones - lost;
      } else {
        evenly += each.inside * lost;
        counted += each.inside * (each.phones - lost);
      }
    }
    boolean tooMany = surely + perhaps > Completeness.MOST_MISSING * (inWhole + perhaps);
    State state = tooMany ? worst().worse(State.SHORT) : worst();
    // Where next to all are lost, it does not matter which of them the area has.
    if (counted + perhapsCounted <= Completeness.MOST_MISSING * (surely + evenly + perhaps)) {
      return epoch.of(state, loss());
    }
    double withAll = share(surely + evenly + perhapsWithThem, counted + perhapsCounted);
    double least = Math.min(withAll, share(surely + evenly, counted));
    double most = Math.max(withAll, share(surely + evenly + perhaps, counted));
    // An even share is the best guess, as far as no placing would put it too far off.
    double loss = Math.max(most - MOST_ERROR, Math.min(least + MOST_ERROR, loss()));
    Coverage coverage = epoch.of(state, loss);
    return coverage.isIncomplete() && most - least > 2 * MOST_ERROR
        ? Coverage.incomplete(Double.NaN)
        : coverage;
  }

  private static double share(double some, double others) {
    return some / Math.max(1, some + others);
  }
}
