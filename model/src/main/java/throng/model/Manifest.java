package throng.model;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What was decided for one epoch. Manifests form a chain, so the newest signature vouches for every
 * earlier manifest and block, and no epoch can go missing unnoticed.
 *
 * @param previous the epoch of the manifest before, or {@link Epochs#NONE}; those between are gaps
 * @param previousDigest the digest of that manifest's encoding
 * @param blocks the digest of each partition's block; none if this epoch is a gap
 * @param wholeShards of {@code shards}, how many shards' worth of its reports were tallied
 * @param expiredBefore epochs before this one have expired; it never falls
 * @param places in a slot's last epoch, that slot's counts
 * @param encoding the bytes that it was first given, which are what is signed and chained to
 */
public record Manifest(
    long epoch,
    long previous,
    Digest previousDigest,
    List<Digest> blocks,
    @Nullable Rest rest,
    int wholeShards,
    int shards,
    long expiredBefore,
    List<PlaceCount> places,
    Encoding encoding) {
  private static final Format FORMAT = new Format("manifest", "THMA", 1);

  /** Bytes that are never changed, with their digest. */
  public static final class Encoding {
    private final byte[] bytes;
    private final Supplier<Digest> digest;

    private Encoding(byte[] bytes) {
      this.bytes = bytes;
      digest = Suppliers.memoize(() -> Digest.of(bytes));
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Encoding encoding && Arrays.equals(bytes, encoding.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
      return bytes.length + " bytes";
    }
  }

  public Manifest {
    blocks = List.copyOf(blocks);
    places = List.copyOf(places);
  }

  /** A new manifest, in the current format. */
  public Manifest(
      long epoch,
      long previous,
      Digest previousDigest,
      List<Digest> blocks,
      @Nullable Rest rest,
      int wholeShards,
      int shards,
      long expiredBefore,
      List<PlaceCount> places) {
    this(
        epoch,
        previous,
        previousDigest,
        blocks,
        rest,
        wholeShards,
        shards,
        expiredBefore,
        places,
        write(
            new ManifestId(previous, previousDigest),
            epoch,
            blocks,
            rest,
            wholeShards,
            shards,
            expiredBefore,
            places));
  }

  public ManifestId id() {
    return new ManifestId(epoch, encoding.digest.get());
  }

  /** The manifest before. */
  public ManifestId parent() {
    return new ManifestId(previous, previousDigest);
  }

  /** Whether no report at all reached this epoch. That is missing data, not an empty city. */
  public boolean gap() {
    return blocks.isEmpty();
  }

  public double coverage() {
    return (double) wholeShards / shards;
  }

  /** Its original bytes, in whatever version they are. The caller must not change them. */
  public byte[] encode() {
    return encoding.bytes;
  }

  private static Encoding write(
      ManifestId parent,
      long epoch,
      List<Digest> blocks,
      @Nullable Rest rest,
      int wholeShards,
      int shards,
      long expiredBefore,
      List<PlaceCount> places) {
    Output out = new Output().signed(epoch);
    parent.write(out);
    out.unsigned(blocks.size());
    blocks.forEach(block -> block.write(out));
    out.unsigned(rest == null ? 0 : rest.weight());
    if (rest != null) {
      rest.box().write(out);
    }
    out.unsigned(wholeShards).unsigned(shards).signed(expiredBefore);
    PlaceCount.writeAll(places, out);
    return new Encoding(FORMAT.wrap(out.toByteArray()));
  }

  /** It keeps {@code bytes}, so the caller must not change them. */
  public static Manifest decode(byte[] bytes) {
    return FORMAT.read(bytes, in -> read(in, new Encoding(bytes)));
  }

  private static Manifest read(Input in, Encoding encoding) {
    long epoch = in.signed();
    long previous = in.signed();
    Digest previousDigest = Digest.read(in);
    List<Digest> blocks = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      blocks.add(Digest.read(in));
    }
    int weight = number(in);
    Rest rest = weight == 0 ? null : new Rest(Box.read(in), weight);
    int wholeShards = number(in);
    int shards = number(in);
    long expiredBefore = in.signed();
    List<PlaceCount> places = PlaceCount.readAll(in);
    return new Manifest(
        epoch,
        previous,
        previousDigest,
        blocks,
        rest,
        wholeShards,
        shards,
        expiredBefore,
        places,
        encoding);
  }

  private static int number(Input in) {
    return in.upTo(Integer.MAX_VALUE);
  }
}
