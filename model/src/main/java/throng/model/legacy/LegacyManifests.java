package throng.model.legacy;

import java.util.SortedMap;
import java.util.TreeMap;
import throng.model.Box;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Input;
import throng.model.Manifest;
import throng.model.PlaceCount;
import throng.model.Rest;
import throng.model.Rules;

/** Reads manifests of versions 1 to 4. Versions 2 to 4 share a layout. */
public final class LegacyManifests {
  public static final int NEWEST = 4;

  /** The first version whose coverage is {@linkplain EpochCoverage#fine fine}. */
  private static final int FINE = 4;

  private LegacyManifests() {}

  public static Manifest read(Input in, int version, Manifest.Encoding encoding) {
    long epoch = in.signed();
    long previous = in.signed();
    Digest previousDigest = Digest.read(in);
    SortedMap<Integer, Digest> blocks = version == 1 ? readEveryBlock(in) : Manifest.readBlocks(in);
    EpochTotals totals;
    long expiredBefore;
    if (version == 1) {
      int weight = in.count();
      Rest rest = weight == 0 ? null : new Rest(Box.read(in), weight);
      int wholeShards = in.count();
      int shards = in.count();
      expiredBefore = in.signed();
      totals = new EpochTotals.V1(rest, wholeShards, shards, PlaceCount.readAll(in));
    } else {
      totals =
          new EpochTotals.V2(
              Rules.read(in),
              in.count(),
              in.count(),
              in.count(),
              EpochCoverage.read(in, version >= FINE));
      expiredBefore = in.signed();
      // The epoch and the number of a headcount, which nothing needs any more.
      in.signed();
      in.signed();
    }
    return new Manifest(epoch, previous, previousDigest, blocks, totals, expiredBefore, encoding);
  }

  /** Version 1 lists a block for each partition from 0. */
  private static SortedMap<Integer, Digest> readEveryBlock(Input in) {
    SortedMap<Integer, Digest> blocks = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      blocks.put(blocks.size(), Digest.read(in));
    }
    return blocks;
  }
}
