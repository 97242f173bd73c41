package throng.checker.promise;

import java.util.BitSet;
import java.util.Collection;
import throng.checker.scan.ScanCoverage;
import throng.model.Parameters;

/** An area's phones for which the carry is too short. It takes the epochs in order. */
final class AreaLapses {
  private static final double MOST_LAPSED = 0.04;

  private static final double PROMISED = 0.05;

  /** A part of the service area gets only its share of a patch's, so it takes more to be sure. */
  private static final double PROMISED_OF_A_PART = 2 * MOST_LAPSED;

  private final HeldBackLimit limit;
  private final Collection<SourceHealth> sources;
  private final BitSet everHere = new BitSet();
  private int present;
  private int fewest;
  private int most;

  AreaLapses(Parameters parameters, Collection<SourceHealth> sources) {
    limit = HeldBackLimit.ofPatch(parameters);
    this.sources = sources;
  }

  void step(long epoch, AreaPhones truth) {
    everHere.or(truth.phones());
    present = truth.count();
    fewest = 0;
    most = 0;
    for (SourceHealth source : sources) {
      Truth lapsed = source.lapsed(epoch);
      fewest += (int) lapsed.surely().stream().filter(everHere::get).count();
      most += lapsed.perhaps().cardinality();
    }
  }

  boolean surelyTooMany(boolean wholeServiceArea) {
    double share = wholeServiceArea ? PROMISED : PROMISED_OF_A_PART;
    return present >= ScanCoverage.FEWEST_PHONES
        && limit.surelyOver(fewest, share, present + fewest);
  }

  /** All of them are taken to be in the area. */
  boolean perhapsTooMany() {
    return limit.mayShow(most) && limit.perhapsOver(most, MOST_LAPSED, present);
  }
}
