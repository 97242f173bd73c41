package throng.model;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSortedMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    Headcount headcount,
    Encoding encoding) {
  private static final Format FORMAT = new Format("manifest", "THMA", 1, 4);

  /** The version of a manifest whose coverage is {@linkplain EpochCoverage#fine fine}. */
  private static final int FINE = 4;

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

  /** A new manifest. Its format has the lowest version that has its rules and its coverage. */
  public static Manifest of(
      long epoch,
      ManifestId parent,
      Map<Integer, Digest> blocks,
      EpochTotals.V2 totals,
      long expiredBefore) {
    return of(epoch, parent, blocks, totals, expiredBefore, Headcount.NONE);
  }

  public static Manifest of(
      long epoch,
      ManifestId parent,
      Map<Integer, Digest> blocks,
      EpochTotals.V2 totals,
      long expiredBefore,
      Headcount headcount) {
    Output out = new Output().signed(epoch);
    parent.write(out);
    out.unsigned(blocks.size());
    int last = -1;
    for (Map.Entry<Integer, Digest> block : ImmutableSortedMap.copyOf(blocks).entrySet()) {
      block.getValue().write(out.unsigned(block.getKey() - last - 1L));
      last = block.getKey();
    }
    totals.rules().write(out);
    out.unsigned(totals.secretVersion()).unsigned(totals.restWeight());
    totals.coverage().write(out.unsigned(totals.releasingTiles()));
    headcount.write(out.signed(expiredBefore));
    int version = totals.coverage().fine() ? FINE : Math.max(2, totals.rules().version());
    return decode(FORMAT.wrap(out.toByteArray(), version));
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
    return FORMAT.readVersioned(bytes, (in, version) -> read(in, version, new Encoding(bytes)));
  }

  private static Manifest read(Input in, int version, Encoding encoding) {
    long epoch = in.signed();
    long previous = in.signed();
    Digest previousDigest = Digest.read(in);
    SortedMap<Integer, Digest> blocks = new TreeMap<>();
    int partition = -1;
    for (int left = in.length(); left > 0; left--) {
      partition += 1 + (version == 1 ? 0 : in.upTo(Integer.MAX_VALUE - 2 - Math.max(0, partition)));
      blocks.put(partition, Digest.read(in));
    }
    EpochTotals totals;
    long expiredBefore;
    if (version == 1) {
      int weight = number(in);
      Rest rest = weight == 0 ? null : new Rest(Box.read(in), weight);
      int wholeShards = number(in);
      int shards = number(in);
      expiredBefore = in.signed();
      totals = new EpochTotals.V1(rest, wholeShards, shards, PlaceCount.readAll(in));
    } else {
      totals =
          new EpochTotals.V2(
              Rules.read(in),
              number(in),
              number(in),
              number(in),
              EpochCoverage.read(in, version >= FINE));
      expiredBefore = in.signed();
    }
    Headcount headcount = version == 1 ? Headcount.NONE : Headcount.read(in);
    return new Manifest(
        epoch, previous, previousDigest, blocks, totals, expiredBefore, headcount, encoding);
  }

  private static int number(Input in) {
    return in.upTo(Integer.MAX_VALUE);
  }
}
