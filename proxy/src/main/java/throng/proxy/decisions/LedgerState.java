package throng.proxy.decisions;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.proxy.decisions.LedgerEntry.Change;
import throng.proxy.decisions.LedgerEntry.Closed;
import throng.proxy.decisions.LedgerEntry.Expired;
import throng.proxy.decisions.LedgerEntry.NothingLost;
import throng.proxy.decisions.LedgerEntry.Published;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerEntry.Resume;
import throng.proxy.decisions.LedgerEntry.StartOver;
import throng.proxy.decisions.LedgerEntry.TimelyChange;
import throng.proxy.decisions.legacy.LegacyLedger;
import throng.proxy.sources.SourceMemory;

/**
 * All that the ledger's entries add up to, as an immutable value.
 *
 * @param catalog null until a leader has recorded it
 * @param last the newest manifest
 * @param recent the newest decisions, oldest first. The last that had reports is always among them,
 *     however old, since those may stand for a whole carry.
 * @param unpublished the releases that storage may not have yet, oldest first
 * @param recovered whether decisions after {@code last} may have been made, and lost in a disaster
 * @param expired the last {@link Expired} mark, which no later release falls below
 */
public record LedgerState(
    @Nullable Catalog catalog,
    @Nullable Manifest last,
    List<Decision> recent,
    List<Release> unpublished,
    boolean recovered,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long expired) {
  public static final LedgerState NOTHING =
      new LedgerState(null, null, List.of(), List.of(), false);

  /** Enough for over a minute of the shortest epochs. */
  public static final int RECENT = 128;

  public LedgerState(
      @Nullable Catalog catalog,
      @Nullable Manifest last,
      List<Decision> recent,
      List<Release> unpublished,
      boolean recovered) {
    this(catalog, last, recent, unpublished, recovered, null);
  }

  /** The highest expiry mark that is decided, or {@link Epochs#NONE}. */
  public long expiredBefore() {
    return Math.max(
        last == null ? Epochs.NONE : last.expiredBefore(), expired == null ? Epochs.NONE : expired);
  }

  public long lastEpoch() {
    return last == null ? Epochs.NONE : last.epoch();
  }

  /** The newest decision, unless the ledger is new or has gone on from storage's manifest. */
  public Optional<Decision> lastDecision() {
    return recent.isEmpty() ? Optional.empty() : Optional.of(recent.get(recent.size() - 1));
  }

  /** A shard's part in the newest decision. */
  public Decision.Shard shard(int shard) {
    return lastDecision()
        .map(decision -> decision.shards().get(shard))
        .orElse(Decision.Shard.EMPTY);
  }

  /** What the newest decision remembers of the sources. */
  public SourceMemory sources() {
    return lastDecision().map(Decision::memory).orElseGet(this::withoutSources);
  }

  private SourceMemory withoutSources() {
    return Lists.reverse(recent).stream()
        .filter(each -> !each.manifest().gap())
        .findFirst()
        .map(each -> each.shards().stream().mapToLong(Decision.Shard::phones).sum())
        .map(SourceMemory::after)
        .orElse(SourceMemory.NONE);
  }

  /** The sources that were failing at the newest decision. */
  public ImmutableIntArray failing() {
    return lastDecision().map(Decision::failing).orElse(ImmutableIntArray.of());
  }

  /** Whether the newest manifest was taken from storage, and nothing has been decided since. */
  public boolean resumed() {
    return last != null && recent.isEmpty();
  }

  /** The newest epoch whose verdicts may be given. */
  public long published() {
    return unpublished.isEmpty()
        ? lastEpoch()
        : unpublished.get(0).decision().manifest().previous();
  }

  /** As {@link #published}, but none if it was taken from storage, or decisions may be lost. */
  public long sealedByItsCatalog() {
    return resumed() || recovered ? Epochs.NONE : published();
  }

  /** The recent decision that settled an epoch, be it by passing over it. */
  public Optional<Decision> settling(long epoch) {
    return recent.stream()
        .filter(decision -> decision.manifest().previous() < epoch && epoch <= decision.epoch())
        .findFirst();
  }

  LedgerState apply(LedgerEntry entry, Epochs epochs) {
    if (entry instanceof Release release) {
      Manifest manifest = release.decision().manifest();
      // A release may have been drafted before a recovery, and so cloak a lost epoch again.
      if (manifest.previous() == lastEpoch()
          && manifest.epoch() > lastEpoch()
          && (manifest.gap() || !recovered)
          && !isOvertaken(manifest, epochs)) {
        List<Decision> kept = withRoomForOne().stream().map(Decision::withoutMemory).toList();
        SourceMemory memory = release.decision().memory();
        return new LedgerState(
            catalog == null || memory == null ? catalog : memory.enterInto(catalog),
            manifest,
            with(kept, release.decision()),
            with(unpublished, release),
            false,
            expired);
      }
    } else if (entry instanceof Published published) {
      List<Release> left =
          unpublished.stream().filter(each -> each.decision().epoch() > published.epoch()).toList();
      return new LedgerState(catalog, last, recent, left, recovered, expired);
    } else if (entry instanceof Closed closed && !recent.isEmpty()) {
      Decision newest = recent.get(recent.size() - 1).withClosed(closed.sources());
      List<Decision> marked = with(recent.subList(0, recent.size() - 1), newest);
      return new LedgerState(catalog, last, marked, unpublished, recovered, expired);
    } else if (entry instanceof Expired mark && mark.before() > expiredBefore()) {
      return new LedgerState(catalog, last, recent, unpublished, recovered, mark.before());
    } else if (entry instanceof NothingLost nothing && nothing.epoch() == lastEpoch()) {
      return new LedgerState(catalog, last, recent, unpublished, false, expired);
    } else if (entry instanceof TimelyChange timely && lastEpoch() <= timely.latest()) {
      return apply(timely.change(), epochs);
    } else if (entry instanceof Change change) {
      if (catalog == null || change.catalog().version() > catalog.version()) {
        return new LedgerState(change.catalog(), last, recent, unpublished, recovered, expired);
      }
    } else if (entry instanceof Resume resume && mayResumeFrom(resume.manifest())) {
      // Releases that it drops may have begun to leave, so their epochs must become a gap.
      boolean drops = resume.manifest().epoch() <= lastEpoch();
      return new LedgerState(catalog, resume.manifest(), List.of(), List.of(), recovered || drops);
    } else if (entry instanceof StartOver && mayStartOver()) {
      return new LedgerState(catalog, null, List.of(), List.of(), true);
    }
    return this;
  }

  private List<Decision> withRoomForOne() {
    List<Decision> kept = new ArrayList<>(recent);
    if (kept.size() >= RECENT) {
      boolean lastFed =
          kept.get(0).hadReports() && kept.stream().skip(1).noneMatch(Decision::hadReports);
      kept.remove(lastFed ? 1 : 0);
    }
    return kept;
  }

  /** Whether a change that takes effect by a release's epoch was decided since it was drafted. */
  private boolean isOvertaken(Manifest manifest, Epochs epochs) {
    return catalog != null
        && manifest.stamp().filter(stamp -> stamp.version() < catalog.version()).isPresent()
        && !manifest.fits(catalog, epochs);
  }

  /** Whether a manifest comes after all that this ledger has published, and is not its own. */
  public boolean lacks(Manifest manifest) {
    return manifest.epoch() > published() && !awaitsPublishing(manifest);
  }

  public boolean awaitsPublishing(Manifest manifest) {
    return unpublished.stream()
        .anyMatch(own -> own.decision().manifest().id().equals(manifest.id()));
  }

  /** A recovery may have committed releases in place of others that had begun to leave. */
  public boolean mayResumeFrom(Manifest manifest) {
    return lacks(manifest)
        || (recovered && !unpublished.isEmpty() && manifest.epoch() >= published());
  }

  /** As {@link #mayResumeFrom}, if those releases are the cluster's first. */
  public boolean mayStartOver() {
    return recovered && !unpublished.isEmpty() && published() == Epochs.NONE;
  }

  LedgerState afterDisaster() {
    return new LedgerState(catalog, last, recent, unpublished, true, expired);
  }

  byte[] encode() {
    return LedgerCodec.encode(LedgerCodec.STATE, this);
  }

  static LedgerState decode(byte[] bytes) {
    return LedgerCodec.decode(LedgerCodec.STATE, bytes, LedgerState.class, LegacyLedger::readState);
  }

  private static <T> List<T> with(List<T> list, T next) {
    return Stream.concat(list.stream(), Stream.of(next)).toList();
  }
}
