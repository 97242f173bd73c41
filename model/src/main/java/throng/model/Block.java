package throng.model;

/**
 * One partition of one epoch. An empty block is a block. Equal blocks have equal bytes.
 *
 * <p>The body is the epoch, the partition, k and the number of objects; then, for each object, the
 * step from the last key and the weight divided by k.
 */
public record Block(long epoch, int partition, CloakedObjects objects) {
  public static final Format FORMAT = new Format("block", "THBL", 1);

  /** Throws unless every weight is a multiple of {@code k}: the format can't hold a small group. */
  public byte[] encode(int k) {
    return encode(k, FORMAT.current());
  }

  /** The bytes that it has in some version: a manifest names a block by their digest. */
  public byte[] encode(int k, int version) {
    Output out = new Output().signed(epoch).unsigned(partition).unsigned(k);
    out.unsigned(objects.size());
    int last = -1;
    for (int i = 0; i < objects.size(); i++) {
      if (objects.weight(i) % k != 0) {
        throw new IllegalArgumentException("a weight is not a multiple of k");
      }
      int key = objects.keys().get(i);
      out.unsigned(key - last - 1L).unsigned(objects.weight(i) / k - 1L);
      last = key;
    }
    return FORMAT.wrap(out.toByteArray(), version);
  }

  public static Block decode(byte[] bytes) {
    return FORMAT.read(bytes, Block::read);
  }

  private static Block read(Input in) {
    long epoch = in.signed();
    int partition = in.upTo(Partitions.COUNT - 1);
    int k = in.upTo(Integer.MAX_VALUE);
    if (k == 0) {
      throw FormatException.corrupt("a block has k = 0");
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    int key = -1;
    for (int left = in.length(); left > 0; left--) {
      key += 1 + in.upTo(Integer.MAX_VALUE - 1 - Math.max(0, key));
      objects.add(key, k * (1 + in.upTo(Integer.MAX_VALUE / k - 1)));
    }
    return new Block(epoch, partition, objects.build());
  }
}
