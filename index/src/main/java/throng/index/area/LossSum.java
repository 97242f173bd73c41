package throng.index.area;

import java.util.ArrayList;
import java.util.List;
import throng.model.Completeness;
import throng.model.Completeness.Doubt;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.HoldbackSpec;

/** Adds up the present and missing phones of the patches that an area overlaps. */
final class LossSum {
  /** Two such deviations are the 0.05 by which a coverage may be off. */
  private static final double MOST_DOUBT = 0.025;

  /** The smallest area whose coverage is promised. A smaller one may be off by as many phones. */
  private static final double FEWEST_PHONES = 8_000;

  /** A loss counts as lower or higher than another's only beyond so many deviations of noise. */
  private static final double CLEAR = 3;

  /**
   * @param inside the area's share of its ground
   * @param noise the deviation of its phones that the holdback causes
   * @param spread the deviation of the loss within it, as far as the proxies saw
   */
  private record Piece(double phones, double inside, double loss, double noise, double spread) {
    /** A few phones are always missing, all over. So are the differences of noisy numbers. */
    boolean isUneven() {
      return spread > 0 || (loss > Completeness.MOST_MISSING && loss * phones > CLEAR * noise);
    }
  }

  private final double noise;
  private final List<Piece> pieces = new ArrayList<>();
  private State worst = State.COMPLETE;
  private Doubt doubt = Doubt.NONE;
  private double phones;
  private double missing;
  private double lapsed;

  /** The highest loss around the area's ground that is short, for an area that shows no phones. */
  private double lossAround;

  LossSum(double holdback) {
    noise = Math.sqrt(2) * HoldbackSpec.STILL.sd() * holdback;
  }

  /** Adds ground whose numbers were made from so many held-back ones. */
  void add(Patch patch, double inside, int terms) {
    double all = (double) patch.present() + (double) patch.missing();
    worst = worst.worse(patch.state());
    phones += inside * all;
    missing += inside * (double) patch.missing();
    lapsed += inside * (double) patch.lapsed();
    if (all > 0) {
      double spread = (double) patch.spread() / Patch.FULL_SPREAD;
      pieces.add(new Piece(all, inside, patch.loss(), noise * Math.sqrt(terms), spread));
    }
  }

  /** Adds ground that may show no phones, in a patch that has this loss. */
  void addWithoutPhones(State state, double loss) {
    worst = worst.worse(state);
    if (state == State.SHORT) {
      lossAround = Math.max(lossAround, loss);
    }
  }

  /** Adds that of a patch which the area overlaps. All its phones may be inside. */
  void add(Doubt more) {
    doubt = doubt.plus(more);
  }

  /** Takes whether the epoch's areas are {@link Completeness#bounded}. */
  State worst(boolean bounded) {
    if (Completeness.tooManyLapsed(lapsed, phones)) {
      return State.UNKNOWN;
    }
    // The counted phones of a patch that it cuts may all be outside it, and its missing ones
    // inside.
    double lost = 0;
    double among = 0;
    for (Piece each : pieces) {
      if (each.inside == 1 || each.isUneven()) {
        lost += each.phones * each.loss;
        among += each.inside == 1 ? each.phones : each.phones * each.loss;
      }
    }
    boolean lacks = bounded && lost > Completeness.MOST_MISSING * among;
    return worst.worse(lacks ? State.SHORT : State.COMPLETE).worse(doubt.among(lost, among));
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
}
