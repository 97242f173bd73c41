package throng.checker.promise;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Presence;

/** The phones that surely stand in each epoch, and those that may. The sets are the caller's. */
final class StandingPhones {
  private final Map<Long, Truth> byEpoch = new HashMap<>();
  private final Map<Long, BitSet> troubled = new HashMap<>();

  StandingPhones(Map<Long, EpochPhones> phones) {
    phones.forEach(this::read);
  }

  private void read(long epoch, EpochPhones rows) {
    BitSet unsure = new BitSet();
    Truth truth = new Truth();
    for (int row = 0; row < rows.rows(); row++) {
      truth.surely().set(rows.phone(row), rows.presence(row) == Presence.SURE);
      truth.perhaps().set(rows.phone(row), rows.presence(row) != Presence.KEPT_OUT);
      unsure.set(rows.phone(row), rows.presence(row) != Presence.SURE);
    }
    byEpoch.put(epoch, truth);
    troubled.put(epoch, unsure);
  }

  /** The phones that a fault kept out of an epoch, or whose presence the record leaves open. */
  BitSet troubled(long epoch) {
    return (BitSet) troubled.getOrDefault(epoch, new BitSet()).clone();
  }

  /** Those of some phones that surely stand in an epoch. */
  BitSet surelyIn(BitSet phones, long epoch) {
    return both(phones, in(epoch).surely());
  }

  BitSet perhapsIn(BitSet phones, long epoch) {
    return both(phones, in(epoch).perhaps());
  }

  /** How many of some phones surely do not stand in an epoch. */
  int surelyOut(BitSet phones, long epoch) {
    return phones.cardinality() - perhapsIn(phones, epoch).cardinality();
  }

  int perhapsOut(BitSet phones, long epoch) {
    return phones.cardinality() - surelyIn(phones, epoch).cardinality();
  }

  private Truth in(long epoch) {
    return byEpoch.getOrDefault(epoch, new Truth());
  }

  private static BitSet both(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.and(other);
    return both;
  }
}
