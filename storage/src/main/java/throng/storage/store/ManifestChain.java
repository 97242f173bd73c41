package throng.storage.store;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Gap;
import throng.model.ManifestId;
import throng.model.Placement;
import throng.model.Signed;
import throng.protocol.Ancestry;
import throng.protocol.Slice;
import throng.storage.disk.DamageListener;
import throng.storage.disk.DiskWriter;
import throng.storage.disk.StorageFiles;

/**
 * The part of the chain of manifests that a server has. An epoch is <em>known</em> if its manifest
 * is here, or a manifest here says that it is a gap. Nothing is said of any other epoch. An epoch
 * that an operator has declared a gap need not be known, and is not known on that account: a reader
 * that has yet to hear of the declaration must get no answer, and not nobody.
 */
public final class ManifestChain {
  private final Placement spans;
  private final Supplier<Catalog> catalog;
  private final ManifestFiles files;
  private final ChainContinuity continuity;
  private final RangeSet<Long> known = TreeRangeSet.create();
  private final List<LongConsumer> listeners = new ArrayList<>();
  private @Nullable ChainedManifest head;
  private int history;

  /** The highest expiry mark that proxies have offered, be its manifest written or not. */
  private long offeredMark = Epochs.NONE;

  /**
   * Manifests that are missing.
   *
   * @param from the first epoch that is not known
   * @param last the epoch of the last of them
   * @param digest what that must hash to, by the manifest or the declared gap after it
   */
  public record Hole(long from, long last, Digest digest) {}

  /** A manifest or a declared gap that begins at {@code epoch}, and names the manifest before. */
  private record Successor(long epoch, ManifestId previous) {}

  ManifestChain(
      StorageFiles folder,
      DiskWriter disk,
      Placement spans,
      DamageListener damage,
      Supplier<Catalog> catalog) {
    this.spans = spans;
    this.catalog = catalog;
    files = new ManifestFiles(folder, disk, spans, damage, this::lose, this::regain);
    continuity = new ChainContinuity(files, spans, catalog);
  }

  /** Goes from the newest back, so that of two files that don't fit, the earlier is left out. */
  void recover(List<StorageFiles.Entry> entries, List<ChainedManifest> inLogs) {
    files.recover(entries);
    inLogs.forEach(this::rejectFileCutShortOf);
    inLogs.stream()
        .map(each -> spans.span(each.epoch()))
        .distinct()
        .filter(files::isSealed)
        .forEach(files::deleteLog);
    ListMultimap<Long, ChainedManifest> logged =
        Multimaps.index(
            Iterables.filter(inLogs, each -> !files.isSealed(spans.span(each.epoch()))),
            ChainedManifest::epoch);
    Map<Long, ManifestRun> sealed = files.sealedByLastEpoch();
    ManifestRun later = null;
    for (long epoch : new TreeSet<>(Sets.union(logged.keySet(), sealed.keySet())).descendingSet()) {
      ManifestRun run = sealed.get(epoch);
      if (run != null && (later == null || later.canFollow(run.last()))) {
        learn(run);
        later = run;
      } else if (run != null) {
        files.reject(spans.span(epoch));
      }
      for (ChainedManifest chained : logged.get(epoch)) {
        if (later == null || later.canFollow(chained.id()) || later.last().equals(chained.id())) {
          add(chained);
          later = chained.run();
        }
      }
    }
    // Looking for holes learns the gaps before declared ones.
    holes();
  }

  public ManifestFiles files() {
    return files;
  }

  /** Tells a listener the span of each manifest that is added or lost. */
  public void onChange(LongConsumer listener) {
    listeners.add(listener);
  }

  /** The newest manifest that came with its signature. */
  public @Nullable Signed head() {
    return head == null ? null : head.signed();
  }

  public ManifestId headId() {
    return head == null ? ManifestId.NONE : head.id();
  }

  /** A number that changes whenever manifests are abandoned for those of another history. */
  public int history() {
    return history;
  }

  /** The epochs that this server may answer for, to a reader that believes a manifest. */
  public Range<Long> vouchedBy(ManifestId anchor) {
    return continuity.vouchedBy(anchor);
  }

  /** What to name in a call about some slices: the oldest manifest that vouches for them. */
  public ManifestId anchorFor(List<Slice> slices) {
    RangeSet<Long> declared = catalog.get().gapEpochs();
    long epoch = Slice.end(spans, slices) - 1;
    ManifestId last = files.lastOfSealed(spans.span(epoch));
    // That spares reading the span's file.
    if (last != null && last.epoch() == epoch && files.has(last) && !declared.contains(epoch)) {
      return last;
    }
    ChainedManifest chained = files.from(epoch);
    // Other servers need not have the manifests of a declared gap.
    while (chained != null && declared.contains(chained.epoch())) {
      chained = files.from(chained.epoch() + 1);
    }
    return chained == null ? headId() : chained.id();
  }

  public Ancestry ancestry(ManifestId manifest) {
    return manifest.equals(ManifestId.NONE) || spans.span(manifest.epoch()) < firstKeptSpan()
        ? Ancestry.INCLUDED
        : continuity.ancestry(manifest, headId());
  }

  public long newest() {
    return head == null ? Epochs.NONE : head.epoch();
  }

  long oldest() {
    ChainedManifest first = files.from(Epochs.NONE);
    return first == null ? Epochs.NONE : first.epoch();
  }

  /** Spans before this one have wholly expired. */
  public long firstKeptSpan() {
    return spans.span(
        head == null
            ? Epochs.NONE
            : Math.min(head.epoch(), Math.max(offeredMark, head.manifest().expiredBefore())));
  }

  /** Takes an expiry mark that is decided, and whose manifest can't be written yet. */
  public void offerMark(long expiredBefore) {
    offeredMark = Math.max(offeredMark, expiredBefore);
  }

  public boolean knows(long from, long to) {
    return known.encloses(Range.closedOpen(from, to));
  }

  /** Whether a span is over, and all its epochs are known. */
  public boolean isWhole(long span) {
    return span < spans.span(newest()) && known.encloses(epochsOf(span));
  }

  /** Whether a span is whole, and its manifests are in their final form. */
  public boolean isFinished(long span) {
    return isWhole(span) && !files.isOpen(span);
  }

  /** A span's manifests that name blocks. */
  public List<ChainedManifest> released(long span) {
    return files.of(span).values().stream().filter(chained -> !chained.manifest().gap()).toList();
  }

  /**
   * The epochs of a span that are known to have no block in a partition, counted from its first.
   */
  BitSet gaps(long span, int partition) {
    List<ChainedManifest> released = released(span);
    long first = spans.firstEpoch(span);
    BitSet gaps = new BitSet();
    for (Range<Long> range : known.subRangeSet(epochsOf(span)).asRanges()) {
      gaps.set((int) (range.lowerEndpoint() - first), (int) (range.upperEndpoint() - first));
    }
    released.stream()
        .filter(chained -> chained.manifest().blocks().containsKey(partition))
        .forEach(chained -> gaps.clear((int) (chained.epoch() - first)));
    return gaps;
  }

  /** Whether a block agrees with what is known of its epoch. */
  public boolean allows(IncomingBlock block) {
    ChainedManifest chained = files.of(spans.span(block.epoch())).get(block.epoch());
    if (chained == null) {
      return !known.contains(block.epoch());
    }
    return block.digest().equals(chained.manifest().blocks().get(block.partition()));
  }

  /** Stores a manifest whose origin has been checked, unless it contradicts the chain. */
  public CompletableFuture<?> accept(ChainedManifest chained) {
    if (spans.span(chained.epoch()) >= spans.span(newest())) {
      rejectFileCutShortOf(chained);
    }
    requireFit(chained);
    if (!isWanted(chained)) {
      return CompletableFuture.completedFuture(null);
    }
    if (chained.isSigned()) {
      // A full disk takes no manifest until something has expired.
      offerMark(chained.manifest().expiredBefore());
    }
    int began = history;
    return files
        .write(chained)
        .thenCompose(
            written -> {
              if (history != began) {
                // Its log may have been rewritten without it.
                return accept(chained).thenRun(() -> {});
              }
              requireFit(chained);
              add(chained);
              return CompletableFuture.<Void>completedFuture(null);
            });
  }

  /** Whether a manifest can be of the same history as all that are here. */
  public boolean fits(ChainedManifest chained) {
    return files.has(chained.id())
        || (!files.isSealed(spans.span(chained.epoch()))
            && chained.fitsAfter(files.before(chained.epoch()))
            && chained.fitsBefore(files.from(chained.epoch())));
  }

  /**
   * The epochs to give up for a manifest that does not fit. They begin with the span of the first
   * that conflicts, so a fork that began earlier shows when that span has been fetched again.
   */
  Range<Long> conflictsWith(ChainedManifest chained) {
    ChainedManifest first = files.from(chained.manifest().previous());
    if (first != null && first.id().equals(chained.manifest().parent())) {
      first = files.from(first.epoch() + 1);
    }
    long from =
        spans.firstEpoch(
            spans.span(Math.min(chained.epoch(), first == null ? chained.epoch() : first.epoch())));
    ChainedManifest after = files.from(chained.epoch());
    return Range.closedOpen(
        from,
        after == null || chained.fitsBefore(after)
            ? chained.epoch()
            : continuity.endOfRun(after.epoch()));
  }

  /** Forgets the manifests of some epochs, and deletes them from the disk. */
  void abandon(Range<Long> epochs) {
    ChainedManifest first = files.from(epochs.lowerEndpoint());
    Range<Long> decided =
        first != null && epochs.contains(first.epoch())
            ? epochs.span(first.run().decides())
            : epochs;
    history++;
    offeredMark = Epochs.NONE;
    if (epochs.contains(newest())) {
      head = null;
    }
    known.remove(decided);
    continuity.remove(decided);
    files.abandon(epochs).forEach(this::changed);
  }

  /** The newest hole that ends at or before an epoch, and has not expired or been declared. */
  public @Nullable Hole holeBefore(long epoch) {
    long floor = Math.max(Epochs.NONE + 1, spans.firstEpoch(firstKeptSpan()));
    long end = Math.min(epoch, newest());
    while (floor < end && !knows(floor, end)) {
      RangeSet<Long> unknown =
          TreeRangeSet.create(known.complement().subRangeSet(Range.closedOpen(floor, end)));
      unknown.removeAll(catalog.get().gapEpochs());
      Range<Long> hole = unknown.asDescendingSetOfRanges().stream().findFirst().orElse(null);
      Successor next = hole == null ? null : successor(hole.upperEndpoint());
      if (hole == null || next == null) {
        return null;
      }
      long last = next.previous.epoch();
      if (last + 1 >= hole.upperEndpoint()) {
        return new Hole(hole.lowerEndpoint(), last, next.previous.digest());
      }
      // It was a gap before a sealed span or a declared gap, whose name does not tell of it.
      catalog.get().outsideGaps(last + 1, hole.upperEndpoint()).forEach(known::add);
      changed(spans.span(next.epoch));
    }
    return null;
  }

  /** The spans that have a hole at or after an epoch. */
  public List<Long> spansMissingFrom(long epoch) {
    return holes().stream()
        .filter(hole -> hole.to() > epoch)
        .flatMap(hole -> hole.spans(spans).boxed())
        .sorted()
        .distinct()
        .toList();
  }

  /** Every hole, newest first, as the gap that it would be. */
  public List<Gap> holes() {
    List<Gap> holes = new ArrayList<>();
    for (Hole hole = holeBefore(newest()); hole != null; hole = holeBefore(hole.from)) {
      ChainedManifest held = files.before(hole.from);
      ManifestId before =
          Comparators.max(
              held == null ? ManifestId.NONE : held.id(),
              catalog.get().manifestBeforeGapAt(hole.from - 1).orElse(ManifestId.NONE),
              Comparator.comparingLong(ManifestId::epoch));
      // A sealed span was whole, so nothing followed its last manifest within it.
      long span = spans.span(hole.from);
      boolean afterSealed = files.isSealed(span) && span < spans.span(hole.last);
      holes.add(
          new Gap(
              afterSealed ? spans.firstEpoch(span + 1) : hole.from,
              hole.last + 1,
              before.epoch(),
              before.digest()));
    }
    return holes;
  }

  /** A declared gap speaks only where the next manifest does not reach back over it. */
  private @Nullable Successor successor(long epoch) {
    ChainedManifest next = files.from(epoch);
    Successor manifest =
        next == null ? null : new Successor(next.epoch(), next.manifest().parent());
    long reached = manifest == null ? Long.MAX_VALUE : manifest.previous.epoch() + 1;
    return catalog.get().gaps().stream()
        .map(Gap::from)
        .filter(from -> epoch <= from && from < reached)
        .min(Comparator.naturalOrder())
        .map(from -> new Successor(from, catalog.get().manifestBeforeGapAt(from).orElseThrow()))
        .orElse(manifest);
  }

  /** Seals a span if it is open and whole. */
  public CompletableFuture<?> seal(long span) {
    return files.isOpen(span) && isWhole(span)
        ? files.seal(span)
        : CompletableFuture.completedFuture(null);
  }

  public void expire() {
    files.deleteBefore(firstKeptSpan());
    known.remove(Range.lessThan(spans.firstEpoch(firstKeptSpan())));
  }

  private boolean isWanted(ChainedManifest chained) {
    long span = spans.span(chained.epoch());
    return span >= firstKeptSpan() && !files.isSealed(span);
  }

  private void add(ChainedManifest chained) {
    if (!isWanted(chained)) {
      return;
    }
    // After a rotation, the newest comes again with a new signature.
    if (chained.isSigned() && chained.epoch() >= newest()) {
      head = chained;
    }
    files.add(head != null && head.epoch() == chained.epoch() ? head : chained);
    learn(chained.run());
    changed(spans.span(chained.epoch()));
  }

  /** A backup's file of an hour that was open is not the whole hour, and may be copied here. */
  private void rejectFileCutShortOf(ChainedManifest chained) {
    long span = spans.span(chained.epoch());
    ManifestId last = files.isSealed(span) ? files.lastOfSealed(span) : null;
    if (last != null && last.epoch() < chained.epoch()) {
      files.reject(span);
      continuity.remove(epochsOf(span));
      lose(span);
    }
  }

  private void lose(long span) {
    known.remove(epochsOf(span));
    changed(span);
  }

  /** Takes back the manifests of a sealed span, unless they are of another history. */
  private boolean regain(List<ChainedManifest> chaineds) {
    ChainedManifest first = chaineds.get(0);
    ChainedManifest last = Iterables.getLast(chaineds);
    boolean fit =
        first.fitsAfter(files.before(first.epoch()))
            && last.fitsBefore(files.from(last.epoch() + 1));
    if (fit) {
      learn(ManifestRun.of(chaineds));
      changed(spans.span(last.epoch()));
    }
    return fit;
  }

  private void learn(ManifestRun run) {
    for (ManifestRun lost : files.forgetLostThatConflict(run)) {
      known.remove(lost.decides());
      continuity.remove(lost.decides());
    }
    known.add(run.decides());
    continuity.add(run);
  }

  private void changed(long span) {
    listeners.forEach(listener -> listener.accept(span));
  }

  private void requireFit(ChainedManifest chained) {
    if (!fits(chained)) {
      throw new ConflictException("a manifest for epoch " + chained.epoch());
    }
  }

  private Range<Long> epochsOf(long span) {
    return Range.closedOpen(spans.firstEpoch(span), spans.firstEpoch(span + 1));
  }
}
