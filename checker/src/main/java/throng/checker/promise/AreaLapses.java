package throng.checker.promise;

import java.util.BitSet;
import java.util.Collection;
import throng.checker.scan.ScanCoverage;
import throng.model.Parameters;

/** The rule {@code lapsed}, for one area. It takes the epochs in order. */
final class AreaLapses {
  private static final double MOST_LAPSED = 0.04;

  /** An area gets only its share of a patch's lapsed phones, so it takes more to be sure. */
  private static final double SURELY_TOO_MANY = 2 * MOST_LAPSED;

  private final HeldBackLimit limit;
  private final Collection<SourceModel> sources;
  private final BitSet everHere = new BitSet();
  private int present;
  private int fewest;
  private int most;

  AreaLapses(Parameters parameters, Collection<SourceModel> sources) {
    limit = HeldBackLimit.ofPatch(parameters);
    this.sources = sources;
  }

  void step(long epoch, AreaPhones truth) {
    everHere.or(truth.phones());
    present = truth.count();
    fewest = 0;
    most = 0;
    for (SourceModel source : sources) {
      Truth lapsed = source.lapsed(epoch);
      fewest += (int) lapsed.surely().stream().filter(everHere::get).count();
      most += lapsed.perhaps().cardinality();
    }
  }

  boolean surelyTooMany() {
    return present >= ScanCoverage.FEWEST_PHONES
        && limit.surelyOver(fewest, SURELY_TOO_MANY, present + fewest);
  }

  /** All of them are taken to be in the area. */
  boolean perhapsTooMany() {
    return limit.mayShow(most) && limit.perhapsOver(most, MOST_LAPSED, present);
  }
}
