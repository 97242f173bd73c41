package throng.checker.promise;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import throng.checker.evidence.Deliveries;
import throng.checker.evidence.EpochPhones;
import throng.model.Parameters;

/**
 * The most phones that the proxies may take for refused, or for having no position, in each epoch.
 * Too many of them make an area incomplete, whatever its sources are. All are taken to be in it.
 */
final class UnplacedPhones {
  private final int carry;
  private final HeldBackLimit limit;
  private final Map<Long, Double> most = new HashMap<>();
  private final Map<Long, EpochPhones> phones;

  UnplacedPhones(
      Parameters parameters, Collection<Deliveries> feeds, Map<Long, EpochPhones> phones) {
    this.phones = phones;
    carry = CarryModel.carryEpochs(parameters);
    limit = HeldBackLimit.ofPatch(parameters);
    phones.forEach(
        (epoch, rows) ->
            most.put(
                epoch,
                IntStream.range(0, rows.rows()).filter(r -> rows.is(EpochPhones.NOWHERE, r)).count()
                    + feeds.stream().mapToDouble(feed -> refused(feed, epoch)).sum()));
  }

  /** A feed's refused rows of the last carry, times its phones for each row. */
  private double refused(Deliveries feed, long epoch) {
    double refused = 0;
    double received = 0;
    BitSet reported = (BitSet) feed.in(epoch - carry).reported.clone();
    for (long each = epoch - carry + 1; each <= epoch; each++) {
      refused += feed.in(each).refused;
      received += feed.in(each).received;
      reported.or(feed.in(each).reported);
    }
    return refused * Math.min(1, reported.cardinality() / Math.max(1.0, received - refused));
  }

  /** Whether over a share of the whole service area's phones surely have no position. */
  boolean surelyOver(long epoch, double share) {
    EpochPhones rows = Objects.requireNonNull(phones.get(epoch));
    long nowhere =
        IntStream.range(0, rows.rows())
            .filter(row -> rows.is(EpochPhones.NOWHERE, row) && rows.is(EpochPhones.ONLY, row))
            .count();
    return limit.surelyOver((double) nowhere, share, rows.rows());
  }

  /** Whether they may be over a share of an area's phones, with some that have no fix at all. */
  boolean perhapsOver(long epoch, int fixless, double share, int phonesOfArea) {
    double number = Objects.requireNonNull(most.get(epoch)) + fixless;
    return limit.mayShow(number) && limit.perhapsOver(number, share, phonesOfArea);
  }
}
