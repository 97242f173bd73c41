package throng.storage.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.function.Supplier;
import throng.model.Catalog;
import throng.model.ManifestId;
import throng.model.Placement;
import throng.protocol.Ancestry;

/**
 * Knows which manifests a server has seen to chain to each other. Those on either side of a hole
 * may be of different histories, so nothing vouches across one, unless an operator has declared it
 * a gap. What has been seen stays true when a file is lost, until a manifest contradicts it.
 */
final class ChainContinuity {
  private final ManifestFiles files;
  private final Placement spans;
  private final Supplier<Catalog> catalog;

  /** Two runs meet here only if the later names the earlier's last manifest. */
  private final RangeSet<Long> chained = TreeRangeSet.create();

  ChainContinuity(ManifestFiles files, Placement spans, Supplier<Catalog> catalog) {
    this.files = files;
    this.spans = spans;
    this.catalog = catalog;
  }

  /** Takes manifests that fit their neighbours. */
  void add(ManifestRun run) {
    chained.add(run.decides());
  }

  void remove(Range<Long> epochs) {
    chained.remove(epochs);
  }

  /** The epoch after the last that is chained to this one. */
  long endOfRun(long epoch) {
    Range<Long> run = chained.rangeContaining(epoch);
    return run == null ? epoch + 1 : run.upperEndpoint();
  }

  /**
   * The epochs that a manifest vouches for here. There are none if the server lacks it. They never
   * begin inside a sealed span: its files are of another history, or it would be chained whole.
   */
  Range<Long> vouchedBy(ManifestId anchor) {
    long end = anchor.epoch() + 1;
    long start = files.has(anchor) ? startOfRun(anchor.epoch()) : end;
    long span = spans.span(start);
    if (start > spans.firstEpoch(span) && files.lastOfSealed(span) != null) {
      start = Math.min(end, spans.firstEpoch(span + 1));
    }
    return Range.closedOpen(start, end);
  }

  /** How a manifest that has not expired stands to the history that ends in {@code head}. */
  Ancestry ancestry(ManifestId manifest, ManifestId head) {
    ChainedManifest next = manifest.epoch() > head.epoch() ? null : files.from(manifest.epoch());
    if (next == null
        || next.epoch() < startOfRun(head.epoch())
        || next.manifest().previous() > manifest.epoch()) {
      return Ancestry.UNKNOWN;
    }
    return manifest.equals(next.id()) || manifest.equals(next.manifest().parent())
        ? Ancestry.INCLUDED
        : Ancestry.CONFLICTING;
  }

  /** The first epoch that is chained to this one. */
  long startOfRun(long epoch) {
    Range<Long> run = chained.rangeContaining(epoch);
    long start = run == null ? epoch + 1 : run.lowerEndpoint();
    ManifestId link = catalog.get().manifestBeforeGapAt(start - 1).orElse(null);
    if (link == null) {
      return start;
    }
    return catalog.get().gapEpochs().contains(link.epoch()) || files.has(link)
        ? startOfRun(link.epoch())
        : link.epoch() + 1;
  }
}
