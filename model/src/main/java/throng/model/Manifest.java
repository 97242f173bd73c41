package throng.model;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.model.legacy.LegacyManifests;

/**
 * What was decided for one epoch. Manifests form a chain, so the newest signature vouches for every
 * earlier manifest and block, and no epoch can go missing unnoticed.
 *
 * @param previous the epoch of the manifest before, or {@link Epochs#NONE}; those between are gaps
 * @param previousDigest the digest of that manifest's encoding
 * @param blocks the digest of each partition's block; none if this epoch is a gap
 * @param expiredBefore epochs before this one have expired; it never falls
 * @param encoding the bytes that it was first given, which are what is signed and chained to
 */
public record Manifest(
    long epoch,
    long previous,
    Digest previousDigest,
    SortedMap<Integer, Digest> blocks,
    EpochTotals totals,
    long expiredBefore,
    Encoding encoding) {
  private static final Format FORMAT = new Format("manifest", "THMA", 1, 5);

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
    blocks = ImmutableSortedMap.copyOf(blocks);
  }

  /** A new manifest, whose totals are from {@link EpochTotals.V2#of} or those of a gap. */
  public static Manifest of(
      long epoch,
      ManifestId parent,
      Map<Integer, Digest> blocks,
      EpochTotals.V2 totals,
      long expiredBefore) {
    Output out = new Output().signed(epoch);
    parent.write(out);
    writeBlocks(blocks, out);
    totals.rules().write(out);
    out.unsigned(totals.secretVersion()).unsigned(totals.restWeight());
    totals.parts().write(out.unsigned(totals.releasingTiles()), ManifestParts.NONE);
    Manifest manifest = decode(FORMAT.wrap(out.signed(expiredBefore).toByteArray()));
    Preconditions.checkArgument(
        manifest.totals.equals(totals), "only earlier versions can hold such a coverage");
    return manifest;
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

  /** The catalog that the epoch was made under; nothing before version 5. */
  public Optional<CatalogStamp> stamp() {
    return totals.parts().get(ManifestPart.CATALOG);
  }

  /**
   * Whether a catalog gives the epochs up to this one the places and parameters that they were made
   * under. Every catalog fits a manifest that has no stamp.
   */
  public boolean fits(Catalog catalog, Epochs epochs) {
    return stamp().map(own -> own.fits(catalog, epochs, epoch)).orElse(true);
  }

  public Rules rules(Parameters parameters) {
    return totals.rules(parameters);
  }

  /** The coverage of the whole service area. */
  public double coverage() {
    return totals.overallCoverage();
  }

  /** Version 1's place counts. Later versions have theirs in blocks. */
  public List<PlaceCount> places() {
    return totals instanceof EpochTotals.V1 first ? first.places() : List.of();
  }

  /** Its original bytes, in whatever version they are. The caller must not change them. */
  public byte[] encode() {
    return encoding.bytes;
  }

  /** It keeps {@code bytes}, so the caller must not change them. */
  public static Manifest decode(byte[] bytes) {
    Encoding encoding = new Encoding(bytes);
    return FORMAT.readVersioned(
        bytes,
        (in, version) ->
            version <= LegacyManifests.NEWEST
                ? LegacyManifests.read(in, version, encoding)
                : read(in, encoding));
  }

  private static Manifest read(Input in, Encoding encoding) {
    long epoch = in.signed();
    ManifestId parent = ManifestId.read(in);
    SortedMap<Integer, Digest> blocks = readBlocks(in);
    EpochTotals totals = readTotals(in);
    return new Manifest(
        epoch, parent.epoch(), parent.digest(), blocks, totals, in.signed(), encoding);
  }

  /** Makes something of what readers need of a manifest. */
  @FunctionalInterface
  public interface Summariser<T> {
    T of(long epoch, List<Integer> partitions, EpochTotals totals);
  }

  /** Reads only that, which takes a fraction of the time that {@link #decode} does. */
  public static <T> T skim(byte[] bytes, Summariser<T> summariser) {
    return FORMAT.readVersioned(
        bytes,
        (in, version) -> {
          if (version > LegacyManifests.NEWEST) {
            return skim(in, summariser);
          }
          Manifest old = LegacyManifests.read(in, version, new Encoding(bytes));
          return summariser.of(old.epoch, List.copyOf(old.blocks.keySet()), old.totals);
        });
  }

  private static <T> T skim(Input in, Summariser<T> summariser) {
    long epoch = in.signed();
    ManifestId.read(in);
    int[] partitions = new int[in.length()];
    for (int i = 0; i < partitions.length; i++) {
      partitions[i] = nextPartition(in, i == 0 ? -1 : partitions[i - 1]);
      in.skipBytes();
    }
    EpochTotals totals = readTotals(in);
    in.signed();
    return summariser.of(epoch, Ints.asList(partitions), totals);
  }

  private static EpochTotals readTotals(Input in) {
    return EpochTotals.V2.of(
        Rules.read(in),
        in.count(),
        in.count(),
        in.count(),
        ManifestParts.read(in, ManifestParts.NONE));
  }

  private static int nextPartition(Input in, int last) {
    return last + 1 + in.upTo(Integer.MAX_VALUE - 2 - Math.max(0, last));
  }

  /** As {@link #readBlocks} reads them. */
  public static void writeBlocks(Map<Integer, Digest> blocks, Output out) {
    out.unsigned(blocks.size());
    int last = -1;
    for (Map.Entry<Integer, Digest> block : ImmutableSortedMap.copyOf(blocks).entrySet()) {
      block.getValue().write(out.unsigned(block.getKey() - last - 1L));
      last = block.getKey();
    }
  }

  /** The blocks' digests, as they are laid out from version 2. */
  public static SortedMap<Integer, Digest> readBlocks(Input in) {
    SortedMap<Integer, Digest> blocks = new TreeMap<>();
    int partition = -1;
    for (int left = in.length(); left > 0; left--) {
      partition = nextPartition(in, partition);
      blocks.put(partition, Digest.read(in));
    }
    return blocks;
  }
}
