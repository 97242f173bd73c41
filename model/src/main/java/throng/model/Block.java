package throng.model;

/**
 * One partition of one epoch. An empty block is a block. Equal blocks have equal bytes.
 *
 * <p>The body is the epoch, the partition, k and the number of objects; then, for each object, the
 * step from the last key and the weight divided by k. The two versions differ in their {@link
 * Grid}, and so in their {@link Partitions}.
 */
public record Block(long epoch, int partition, CloakedObjects objects) {
  public static final Format FORMAT = new Format("block", "THBL", 1, 2);

  /** Far more than any grid has, and far from overflowing. */
  private static final long MAX_KEY = 1L << 48;

  /** Throws unless every weight is a multiple of {@code k}: the format can't hold a small group. */
  public byte[] encode(int k) {
    return encode(k, Partitions.version(partition));
  }

  /** The bytes that it has in some version: a manifest names a block by their digest. */
  public byte[] encode(int k, int version) {
    int[] groups = objects.weights().toArray();
    for (int i = 0; i < groups.length; i++) {
      if (groups[i] % k != 0) {
        throw new IllegalArgumentException("a weight is not a multiple of k");
      }
      groups[i] /= k;
    }
    return new Encoder(partition, k, version)
        .encode(epoch, objects.keys().toArray(), groups, groups.length);
  }

  /** Encodes one partition's blocks from plain arrays, one after another, on one thread. */
  public static final class Encoder {
    private final int partition;
    private final int k;
    private final int version;
    private final Output out = new Output();
    private long[] numbers = {};

    public Encoder(int partition, int k, int version) {
      this.partition = partition;
      this.k = k;
      this.version = version;
    }

    /** Takes the first {@code size} objects' rising keys, and their weights divided by k. */
    public byte[] encode(long epoch, long[] keys, int[] groups, int size) {
      long[] pairs = numbers.length < 2 * size ? new long[2 * keys.length] : numbers;
      numbers = pairs;
      long last = -1;
      for (int i = 0; i < size; i++) {
        pairs[2 * i] = keys[i] - last - 1;
        pairs[2 * i + 1] = groups[i] - 1L;
        last = keys[i];
      }
      out.clear();
      out.signed(epoch).unsigned(partition).unsigned(k).unsigned(size).unsigned(pairs, 2 * size);
      return FORMAT.wrap(out.toByteArray(), version);
    }
  }

  /** The k that a block was encoded with. */
  public static int kOf(byte[] bytes) {
    Input body = Format.peek(bytes);
    body.signed();
    body.unsigned();
    return body.upTo(Integer.MAX_VALUE);
  }

  public static Block decode(byte[] bytes) {
    return FORMAT.readVersioned(bytes, Block::read);
  }

  private static Block read(Input in, int version) {
    long epoch = in.signed();
    int partition = in.upTo(Partitions.CELLS_END - 1);
    if (Partitions.version(partition) != version) {
      throw FormatException.corrupt("a block has a partition of another version");
    }
    int k = in.upTo(Integer.MAX_VALUE);
    if (k == 0) {
      throw FormatException.corrupt("a block has k = 0");
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    long key = -1;
    for (int left = in.length(); left > 0; left--) {
      long step = in.unsigned();
      if (step < 0 || step >= MAX_KEY - key) {
        throw FormatException.corrupt("a block has a region out of range");
      }
      key += 1 + step;
      objects.add(key, k * (1 + in.upTo(Integer.MAX_VALUE / k - 1)));
    }
    return new Block(epoch, partition, objects.build());
  }
}
