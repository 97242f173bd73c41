package throng.storage.reads;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import throng.model.ManifestId;
import throng.model.Placement;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;
import throng.protocol.PackedSummaries;
import throng.protocol.ReadProtocol;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.storage.common.BoundedExecutor;
import throng.storage.common.StorageErrors;
import throng.storage.store.LocalStore;
import throng.storage.store.ManifestFiles;
import throng.storage.store.Scrubber;

/** Answers calls for what the manifests say, as far as the caller's anchor vouches for it. */
public final class SummaryHandler {
  /** An answer stops growing once it holds this many bytes. */
  private static final int ENOUGH_BYTES = 2 << 20;

  private final Loop loop;
  private final LocalStore store;
  private final Placement spans;
  private final Scrubber scrubber;
  private final BoundedExecutor workers;

  public SummaryHandler(Loop loop, LocalStore store, Placement spans, Scrubber scrubber) {
    this.loop = loop;
    this.store = store;
    this.spans = spans;
    this.scrubber = scrubber;
    workers = new BoundedExecutor(loop, 2);
  }

  /** Answers for each slice wholly, or not at all. */
  public CompletableFuture<List<SliceResult<PackedSummaries>>> packed(
      ManifestId anchor, PackedSummaries.Question question) {
    List<Optional<Callable<List<EpochSummary>>>> readers =
        question.slices().stream()
            .map(
                slice ->
                    Optional.of(slice)
                        .filter(asked -> knows(anchor, asked))
                        .map(asked -> store.chain().files().summaries(asked.span())))
            .toList();
    if (!readers.isEmpty() && readers.stream().allMatch(Optional::isEmpty)) {
      throw lacking(spans.firstEpoch(question.slices().get(0).span()));
    }
    return workers.run(() -> pack(question, readers));
  }

  private List<SliceResult<PackedSummaries>> pack(
      PackedSummaries.Question question, List<Optional<Callable<List<EpochSummary>>>> readers) {
    List<SliceResult<PackedSummaries>> answers = new ArrayList<>();
    long bytes = 0;
    for (Slice slice : question.slices()) {
      Callable<List<EpochSummary>> reader = readers.get(answers.size()).orElse(null);
      if (reader == null || bytes >= ENOUGH_BYTES) {
        answers.add(new SliceResult<>(slice.within(new BitSet()), PackedSummaries.LEFT_OUT));
        continue;
      }
      long first = spans.firstEpoch(slice.span());
      List<EpochSummary> asked = new ArrayList<>(read(slice.span(), reader));
      asked.removeIf(summary -> !slice.epochs().get((int) (summary.epoch() - first)));
      asked.replaceAll(summary -> summary.withPlaces(id -> false));
      PackedSummaries packed = PackedSummaries.of(asked);
      bytes += packed.size();
      answers.add(
          new SliceResult<>(
              slice, packed.size() > question.mostBytes() ? PackedSummaries.LEFT_OUT : packed));
    }
    return answers;
  }

  /** The summaries of a range, with the counts of the places whose ids are wanted. */
  public CompletableFuture<List<EpochSummary>> summaries(
      ManifestId anchor, ReadProtocol.Range range, IntPredicate places) {
    long length = range.to() - range.from();
    if (range.from() > range.to() || length < 0 || length > ReadProtocol.MAX_SUMMARIES) {
      throw StorageErrors.invalid(
          "a range must hold 0 to " + ReadProtocol.MAX_SUMMARIES + " epochs");
    }
    if (length == 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (!knows(anchor, range.from(), range.to())) {
      throw lacking(range.from());
    }
    ManifestFiles files = store.chain().files();
    Map<Long, Callable<List<EpochSummary>>> readers = new TreeMap<>();
    files
        .spans()
        .subSet(spans.span(range.from()), true, spans.span(range.to() - 1), true)
        .forEach(span -> readers.put(span, files.summaries(span)));
    return workers.run(() -> summarise(readers, range, places));
  }

  /** Decodes one span at a time, and keeps only what was asked for. */
  private List<EpochSummary> summarise(
      Map<Long, Callable<List<EpochSummary>>> readers,
      ReadProtocol.Range range,
      IntPredicate places) {
    List<EpochSummary> summaries = new ArrayList<>();
    int counts = 0;
    for (var span : readers.entrySet()) {
      for (EpochSummary whole : read(span.getKey(), span.getValue())) {
        if (range.from() <= whole.epoch() && whole.epoch() < range.to()) {
          EpochSummary summary = whole.withPlaces(places);
          summaries.add(summary);
          counts += summary.places().size();
        }
      }
      if (counts > ReadProtocol.MAX_PLACE_COUNTS) {
        throw StorageErrors.invalid(
            "a range may hold at most " + ReadProtocol.MAX_PLACE_COUNTS + " place counts");
      }
    }
    return summaries;
  }

  private List<EpochSummary> read(long span, Callable<List<EpochSummary>> reader) {
    try {
      return reader.call();
    } catch (Exception e) {
      loop.execute(() -> scrubber.suspectManifests(span));
      throw StorageErrors.unavailable("it can't read the manifests of some of those epochs");
    }
  }

  private boolean knows(ManifestId anchor, Slice slice) {
    long first = spans.firstEpoch(slice.span());
    BitSet epochs = slice.epochs();
    for (int from = epochs.nextSetBit(0); from >= 0; ) {
      int to = epochs.nextClearBit(from);
      if (!knows(anchor, first + from, first + to)) {
        return false;
      }
      from = epochs.nextSetBit(to);
    }
    return true;
  }

  private boolean knows(ManifestId anchor, long from, long to) {
    return store.chain().knows(from, to)
        && store.chain().vouchedBy(anchor).encloses(Range.closedOpen(from, to));
  }

  /** It answers for nothing before a lost hour, so this names that hour. */
  private RuntimeException lacking(long from) {
    List<Long> missing = store.chain().spansMissingFrom(from);
    return StorageErrors.unavailable(
        "it lacks the manifests of "
            + (missing.isEmpty() ? "some of those epochs" : Placement.hours(missing)));
  }
}
