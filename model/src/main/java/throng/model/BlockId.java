package throng.model;

/** Which block some bytes are, of cells or of places. */
public record BlockId(long epoch, int partition) {
  /** Above every partition of either kind. */
  public static final int PARTITION_LIMIT = 10_000;

  /** Reads the start of a block, and does not check the rest. */
  public static BlockId of(byte[] block) {
    Input body = Format.peek(block);
    return new BlockId(body.signed(), body.upTo(PARTITION_LIMIT - 1));
  }
}
