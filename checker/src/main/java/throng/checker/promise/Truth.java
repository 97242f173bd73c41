package throng.checker.promise;

import java.util.BitSet;

/** The phones that surely were somewhere, and those that may have been. */
record Truth(BitSet surely, BitSet perhaps) {
  Truth() {
    this(new BitSet(), new BitSet());
  }

  void add(Truth other) {
    surely.or(other.surely);
    perhaps.or(other.perhaps);
  }
}
