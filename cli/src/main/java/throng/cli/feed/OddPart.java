package throng.cli.feed;

/**
 * Finds a part of the input that is written another way: a stretch in which odd rows outnumber the
 * others by some margin. So one good row hides no such part, and scattered bad rows make none.
 */
final class OddPart {
  private final int margin;
  private int lead;
  private long start;

  OddPart(int margin) {
    this.margin = margin;
  }

  /** Takes the row's line or number. */
  void addOdd(long at) {
    if (lead == 0) {
      start = at;
    }
    lead = Math.min(margin, lead + 1);
  }

  void addOther() {
    if (mayHaveBegun() && !isFound()) {
      lead--;
    }
  }

  boolean mayHaveBegun() {
    return lead > 0;
  }

  boolean isFound() {
    return lead == margin;
  }

  /** Where the part begins, if it is found. */
  long start() {
    return start;
  }
}
