package throng.kafka.format;

/** Reads one format into the {@link Values} that it was made with. Only one thread may use it. */
interface Decoder {
  /** Objects, records and messages may be nested so deep. */
  int MAX_DEPTH = 32;

  /**
   * Reads the bytes from an index to their end. Bad bytes {@linkplain Values#fail fail} the values,
   * and never throw.
   */
  void decode(byte[] bytes, int from);
}
