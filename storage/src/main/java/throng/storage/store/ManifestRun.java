package throng.storage.store;

import com.google.common.collect.Range;
import java.util.List;
import throng.model.ManifestId;

/**
 * The two ends of some manifests that follow each other.
 *
 * @param parent the manifest before the first
 */
record ManifestRun(ManifestId parent, ManifestId last) {
  static ManifestRun of(List<ChainedManifest> chaineds) {
    return new ManifestRun(
        chaineds.get(0).manifest().parent(), chaineds.get(chaineds.size() - 1).id());
  }

  /** The epochs that they decide: their own, and the gap before each. */
  Range<Long> decides() {
    return Range.closedOpen(parent.epoch() + 1, last.epoch() + 1);
  }

  /** Whether one chain can hold both, with or without a hole in between. */
  boolean canFollow(ManifestId earlier) {
    return earlier.epoch() < parent.epoch() || earlier.equals(parent);
  }
}
