package throng.testkit;

import java.util.List;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Format;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Output;
import throng.model.PlaceCount;
import throng.model.Rest;

/** Writes what release 0.3.0 wrote, for the tests of those who must go on reading it. */
public final class VersionOne {
  private static final Format MANIFEST = new Format("manifest", "THMA", 1);

  private VersionOne() {}

  public static Manifest manifest(
      long epoch,
      ManifestId parent,
      List<Digest> blocks,
      EpochTotals.V1 totals,
      long expiredBefore) {
    Output out = new Output().signed(epoch);
    parent.write(out);
    out.unsigned(blocks.size());
    blocks.forEach(block -> block.write(out));
    out.unsigned(totals.restWeight());
    Rest rest = totals.rest();
    if (rest != null) {
      rest.box().write(out);
    }
    out.unsigned(totals.wholeShards()).unsigned(totals.shards()).signed(expiredBefore);
    PlaceCount.writeAll(totals.places(), out);
    return Manifest.decode(MANIFEST.wrap(out.toByteArray()));
  }
}
