package throng.testkit;

import java.util.Map;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Format;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Output;

/** Writes what release 0.4.0 wrote, for the tests of those who must go on reading it. */
public final class VersionFour {
  private static final Format MANIFEST = new Format("manifest", "THMA", 2, 4);

  private VersionFour() {}

  /** It has the lowest version that holds its rules and its coverage, and none of the parts. */
  public static Manifest manifest(
      long epoch,
      ManifestId parent,
      Map<Integer, Digest> blocks,
      EpochTotals.V2 totals,
      long expiredBefore) {
    Output out = new Output().signed(epoch);
    parent.write(out);
    Manifest.writeBlocks(blocks, out);
    totals.rules().write(out);
    out.unsigned(totals.secretVersion()).unsigned(totals.restWeight());
    totals.coverage().write(out.unsigned(totals.releasingTiles()));
    out.signed(expiredBefore).signed(Epochs.NONE).signed(0);
    int version = totals.coverage().fine() ? 4 : totals.rules().version();
    return Manifest.decode(MANIFEST.wrap(out.toByteArray(), version));
  }
}
