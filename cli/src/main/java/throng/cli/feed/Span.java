package throng.cli.feed;

/** The epochs that a recording covers, from the first through the last. */
record Span(long first, long last) {
  static final Span EMPTY = new Span(Long.MAX_VALUE, Long.MIN_VALUE);

  boolean isEmpty() {
    return first > last;
  }

  boolean contains(long epoch) {
    return epoch >= first && epoch <= last;
  }

  long length() {
    return last - first + 1;
  }

  Span with(Span other) {
    return new Span(Math.min(first, other.first), Math.max(last, other.last));
  }
}
