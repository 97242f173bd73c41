package throng.proxy.decisions;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Format;
import throng.model.Input;
import throng.model.Manifest;
import throng.model.Output;
import throng.proxy.decisions.LedgerEntry.Change;
import throng.proxy.decisions.LedgerEntry.Published;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerEntry.Resume;

/**
 * All that the ledger's entries add up to, as an immutable value.
 *
 * @param catalog null until it is first changed
 * @param last the newest manifest
 * @param lastBlocks its blocks, which the next cloak starts from; none after a gap or a resume
 * @param recent the newest decisions, oldest first
 * @param unpublished the releases that storage may not have yet, oldest first
 * @param recovered whether decisions after {@code last} may have been made, and lost in a disaster
 */
public record LedgerState(
    @Nullable Catalog catalog,
    @Nullable Manifest last,
    List<byte[]> lastBlocks,
    List<Decision> recent,
    List<Release> unpublished,
    boolean recovered) {
  public static final LedgerState NOTHING =
      new LedgerState(null, null, List.of(), List.of(), List.of(), false);

  /** Enough for over a minute of the shortest epochs. */
  public static final int RECENT = 128;

  private static final Format FORMAT = new Format("ledger state", "THDE", 1);

  public long lastEpoch() {
    return last == null ? Epochs.NONE : last.epoch();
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

  /** The recent decision that settled an epoch, be it by passing over it. */
  public Optional<Decision> settling(long epoch) {
    return recent.stream()
        .filter(decision -> decision.manifest().previous() < epoch && epoch <= decision.epoch())
        .findFirst();
  }

  LedgerState apply(LedgerEntry entry) {
    if (entry instanceof Release release) {
      Manifest manifest = release.decision().manifest();
      // A release may have been drafted before a recovery, and so cloak a lost epoch again.
      if (manifest.previous() == lastEpoch()
          && manifest.epoch() > lastEpoch()
          && (manifest.gap() || !recovered)) {
        List<Decision> kept = recent.subList(recent.size() < RECENT ? 0 : 1, recent.size());
        return new LedgerState(
            catalog,
            manifest,
            release.blocks(),
            with(kept, release.decision()),
            with(unpublished, release),
            false);
      }
    } else if (entry instanceof Published published) {
      List<Release> left =
          unpublished.stream().filter(each -> each.decision().epoch() > published.epoch()).toList();
      return new LedgerState(catalog, last, lastBlocks, recent, left, recovered);
    } else if (entry instanceof Change change) {
      if (catalog == null || change.catalog().version() > catalog.version()) {
        return new LedgerState(change.catalog(), last, lastBlocks, recent, unpublished, recovered);
      }
    } else if (entry instanceof Resume resume && resume.manifest().epoch() > lastEpoch()) {
      return new LedgerState(
          catalog, resume.manifest(), List.of(), List.of(), List.of(), recovered);
    }
    return this;
  }

  LedgerState afterDisaster() {
    return new LedgerState(catalog, last, lastBlocks, recent, unpublished, true);
  }

  byte[] encode() {
    Output out = new Output();
    out.bytes(catalog == null ? new byte[0] : catalog.encode());
    out.bytes(last == null ? new byte[0] : last.encode());
    out.unsigned(recent.size());
    recent.forEach(decision -> decision.write(out));
    out.unsigned(unpublished.size());
    unpublished.forEach(release -> out.bytes(release.encode()));
    out.unsigned(recovered ? 1 : 0);
    lastBlocks.forEach(out::bytes);
    return FORMAT.wrap(out.toByteArray());
  }

  static LedgerState decode(byte[] bytes) {
    return FORMAT.read(bytes, LedgerState::read);
  }

  private static LedgerState read(Input in) {
    byte[] catalog = in.bytes();
    byte[] last = in.bytes();
    List<Decision> recent = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      recent.add(Decision.read(in));
    }
    List<Release> unpublished = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      unpublished.add((Release) LedgerEntry.decode(in.bytes()));
    }
    boolean recovered = in.upTo(1) == 1;
    List<byte[]> lastBlocks = new ArrayList<>();
    while (in.remaining() > 0) {
      lastBlocks.add(in.bytes());
    }
    return new LedgerState(
        catalog.length == 0 ? null : Catalog.decode(catalog),
        last.length == 0 ? null : Manifest.decode(last),
        lastBlocks,
        recent,
        unpublished,
        recovered);
  }

  private static <T> List<T> with(List<T> list, T next) {
    return Stream.concat(list.stream(), Stream.of(next)).toList();
  }
}
