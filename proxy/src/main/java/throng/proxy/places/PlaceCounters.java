package throng.proxy.places;

import throng.model.Input;
import throng.model.Output;

/**
 * The running counts of some places, in the columns that {@link PlaceTally} names.
 *
 * @param today since midnight
 * @param inSlot since the slot began
 * @param overdue in this epoch alone
 */
record PlaceCounters(CountTable today, CountTable inSlot, CountTable overdue) {
  static final PlaceCounters EMPTY =
      new PlaceCounters(CountTable.EMPTY, CountTable.EMPTY, CountTable.EMPTY);

  PlaceCounters plus(PlaceCounters other) {
    return new PlaceCounters(
        today.plus(other.today), inSlot.plus(other.inSlot), overdue.plus(other.overdue));
  }

  long heapBytes() {
    return today.heapBytes() + inSlot.heapBytes() + overdue.heapBytes();
  }

  /** The places {@code [from, to)}. */
  PlaceCounters slice(int from, int to) {
    return new PlaceCounters(
        today.slice(from, to), inSlot.slice(from, to), overdue.slice(from, to));
  }

  /** As if those who are present had all just come, and nobody else ever had. */
  PlaceCounters afresh() {
    return new PlaceCounters(onlyPresent(today), CountTable.EMPTY, overdue);
  }

  /** A day's counts as it starts, when those who are present are its visits and its visitors. */
  static CountTable onlyPresent(CountTable today) {
    return today.filledFrom(
        PlaceTally.PRESENT, PlaceTally.PRESENT, PlaceTally.PRESENT, PlaceTally.AT_EDGE);
  }

  void write(Output out) {
    today.write(out);
    inSlot.write(out);
    overdue.write(out);
  }

  static PlaceCounters read(Input in) {
    return new PlaceCounters(CountTable.read(in), CountTable.read(in), CountTable.read(in));
  }
}
