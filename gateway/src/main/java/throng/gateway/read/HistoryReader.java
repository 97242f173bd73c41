package throng.gateway.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.gateway.question.QuestionWorker;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.Segment;
import throng.model.Build;
import throng.model.CatalogPart;
import throng.model.FormatException;
import throng.model.Node;
import throng.model.Placement;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.AnchoredRead;
import throng.protocol.CountProtocol;
import throng.protocol.EpochSummary;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/**
 * Counts stored epochs: here if they are in the {@link RecentCache} or the {@link SegmentCache},
 * and otherwise on the servers that hold them. It gives a whole sum or none.
 */
public final class HistoryReader {
  /** Storage servers share a question that needs more spans than this. */
  private static final int MAX_SPANS_HERE = 8;

  private record Copied(Slice slice, Segment segment) {}

  private final Network network;
  private final ManifestFollower follower;
  private final SummaryCache summaries;
  private final NewestEpoch newestEpoch;
  private final RecentCache recent;
  private final SegmentCache segments;

  HistoryReader(
      Network network,
      ManifestFollower follower,
      SummaryCache summaries,
      NewestEpoch newestEpoch,
      RecentCache recent,
      SegmentCache segments) {
    this.newestEpoch = newestEpoch;
    this.segments = segments;
    this.network = network;
    this.follower = follower;
    this.summaries = summaries;
    this.recent = recent;
  }

  /**
   * The counts of the published epochs {@code [from, to)} that have data, by span and in order.
   *
   * @param worker counts in this gateway's copies of segments
   */
  public CompletableFuture<List<SpanCounts>> read(
      Area area, long from, long to, ReplicaReader.Timeouts timeouts, QuestionWorker worker) {
    Supplier<CompletableFuture<List<SpanCounts>>> read =
        () -> summaries.read(from, to).thenCompose(found -> read(area, found, timeouts, worker));
    return newestEpoch
        .settled(to)
        .thenCompose(settled -> follower.propagation().read(to - 1, read));
  }

  /** The summaries of the published epochs {@code [from, to)}. */
  public CompletableFuture<List<EpochSummary>> summaries(long from, long to) {
    return follower.propagation().read(to - 1, () -> summaries.read(from, to));
  }

  /** The counts of just some published epochs, which are in order and may lie far apart. */
  public CompletableFuture<List<SpanCounts>> readSome(
      Area area, List<EpochSummary> some, ReplicaReader.Timeouts timeouts, QuestionWorker worker) {
    if (some.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    long last = Iterables.getLast(some).epoch();
    return newestEpoch
        .settled(last + 1)
        .thenCompose(
            settled -> follower.propagation().read(last, () -> read(area, some, timeouts, worker)));
  }

  private CompletableFuture<List<SpanCounts>> read(
      Area area, List<EpochSummary> found, ReplicaReader.Timeouts timeouts, QuestionWorker worker) {
    return RulesRun.split(follower.frames(), found).stream()
        .map(run -> read(area, run, timeouts, worker))
        .reduce(
            (earlier, later) ->
                earlier.thenCombine(
                    later, (some, more) -> ImmutableList.copyOf(Iterables.concat(some, more))))
        .orElseGet(() -> CompletableFuture.completedFuture(List.of()));
  }

  /** Epochs whose service area the area misses have no data for it. */
  private CompletableFuture<List<SpanCounts>> read(
      Area area, RulesRun run, ReplicaReader.Timeouts timeouts, QuestionWorker worker) {
    if (area.isIn(run.frame())) {
      return count(area, run, timeouts, worker);
    }
    // That is as slow as reading the area was, however little of it is left to count.
    return worker
        .offLoop()
        .compute(() -> covered(area, run.frame()))
        .thenCompose(
            then ->
                then.isEmpty()
                    ? CompletableFuture.completedFuture(List.of())
                    : count(then.get(), run, timeouts, worker));
  }

  /**
   * The counts of some finished hours, which are all in an area's frame, by span.
   *
   * @param here whether to count in this gateway's copies of segments
   */
  public CompletableFuture<Map<Long, Supplier<Counts>>> count(
      Area area,
      List<StoredHour> hours,
      boolean here,
      ReplicaReader.Timeouts timeouts,
      QuestionWorker worker) {
    return follower
        .propagation()
        .read(
            follower.lastEpochOf(Iterables.getLast(hours).span()),
            () -> {
              Read read =
                  new Read(
                      area,
                      timeouts,
                      worker,
                      /* large= */ true,
                      hours.stream().anyMatch(StoredHour::needsSpills));
              Map<Long, Supplier<Counts>> counts = new HashMap<>();
              hours.forEach(hour -> counts.put(hour.span(), read.add(hour.span(), hour.present())));
              return read.start(here).thenApply(done -> counts);
            });
  }

  private CompletableFuture<List<SpanCounts>> count(
      Area area, RulesRun run, ReplicaReader.Timeouts timeouts, QuestionWorker worker) {
    Placement spans = follower.replicas().placement();
    Read read = new Read(area, timeouts, worker, /* large= */ false, run.needsSpills());
    List<SpanCounts> all = new ArrayList<>();
    for (long span = spans.span(run.first()); span <= spans.span(run.end() - 1); span++) {
      List<EpochSummary> present =
          SummaryCache.within(run.present(), spans.firstEpoch(span), spans.firstEpoch(span + 1));
      if (!present.isEmpty()) {
        all.add(new SpanCounts(area, present, read.add(span, run.offsetsIn(span))));
      }
    }
    return read.start(read.counts.size() <= MAX_SPANS_HERE).thenApply(done -> all);
  }

  private static Optional<Area> covered(Area area, ReferenceFrame frame) {
    Optional<Area> then = area.in(frame);
    then.ifPresent(Area::cover);
    return then;
  }

  public SlidingCounts sliding() {
    return recent.sliding;
  }

  /** How many objects this gateway holds in memory. */
  public long heldObjects() {
    return recent.objects();
  }

  /** About how much of the heap they take. */
  public long heldBytes() {
    return recent.bytes();
  }

  /** How many segments this gateway has copies of. */
  public int heldSegments() {
    return segments.size();
  }

  /** What is wrong with the disk that those are on. */
  public Optional<String> diskProblem() {
    return segments.disk().problem();
  }

  private final class Read {
    private final ReplicaReader replicas = follower.replicas();
    private final Placement spans = replicas.placement();

    private final List<Slice> slices = new ArrayList<>();
    private final Map<Long, Counts> counts = new HashMap<>();
    private final Area area;

    private final ReplicaReader.Timeouts timeouts;
    private final QuestionWorker worker;

    /** Whether its replies would keep the loop for longer than storage takes to make them. */
    private final boolean large;

    private final RpcMethod<AnchoredRead<CountProtocol.Question>, List<SliceResult<Counts>>> method;

    Read(
        Area area,
        ReplicaReader.Timeouts timeouts,
        QuestionWorker worker,
        boolean large,
        boolean spills) {
      method = spills ? CountProtocol.COUNTS : CountProtocol.COUNTS_WITHOUT_SPILLS;
      this.large = large;
      this.area = area;

      this.timeouts = timeouts;
      this.worker = worker;
    }

    CompletableFuture<Void> start(boolean here) {
      return here ? countHere().thenCompose(this::gather) : gather(slices);
    }

    /** Takes some epochs of a span. Their counts may be had once the read has ended. */
    Supplier<Counts> add(long span, BitSet epochs) {
      long first = spans.firstEpoch(span) + epochs.nextSetBit(0);
      Optional<Supplier<Counts>> here = recent.counter(area, first, epochs);
      if (here.isPresent()) {
        return here.get();
      }
      Counts gathered = Counts.ofSome(first, epochs.get(epochs.nextSetBit(0), epochs.length()));
      counts.put(span, gathered);
      area.partitions().forEach(partition -> slices.add(new Slice(partition, span, epochs)));
      return () -> gathered;
    }

    /** Counts the slices that have a good copy here, and gives the others. */
    private CompletableFuture<List<Slice>> countHere() {

      List<Slice> others = new ArrayList<>();
      List<Copied> copies = new ArrayList<>();
      for (Slice slice : slices) {
        Segment segment = segments.find(slice, area.frame());
        if (segment == null) {
          others.add(slice);
        } else {
          copies.add(new Copied(slice, segment));
        }
      }
      if (copies.isEmpty()) {
        return CompletableFuture.completedFuture(others);
      }
      if (copies.stream().allMatch(copy -> copy.segment.isInMemory(area))) {
        return worker.compute(() -> countIn(copies, counts)).thenApply(bad -> without(bad, others));
      }
      // A read that is given up may yet end, so it adds to counts of its own.
      Map<Long, Counts> read = new HashMap<>();
      counts.forEach((span, all) -> read.put(span, all.zeroed()));
      return worker
          .offLoop()
          .inTurn(() -> segments.disk().unlessStalled(() -> countIn(copies, read)))
          .thenApply(
              bad -> {
                if (bad.isEmpty()) {
                  return slices;
                }
                counts.forEach((span, all) -> all.add(requireNonNull(read.get(span))));
                return without(bad.get(), others);
              });
    }

    /** Drops the copies of some slices, and adds those to the ones that storage must count. */
    private List<Slice> without(List<Slice> unreadable, List<Slice> others) {
      unreadable.forEach(segments::drop);
      others.addAll(unreadable);
      return others;
    }

    /** Gives the slices whose copies could not be read. Those have added nothing. */
    private List<Slice> countIn(List<Copied> copies, Map<Long, Counts> bySpan) {
      List<Slice> unreadable = new ArrayList<>();
      for (Copied copy : copies) {
        try {
          copy.segment.count(area, requireNonNull(bySpan.get(copy.slice.span())));
        } catch (UncheckedIOException | FormatException e) {
          unreadable.add(copy.slice);
        }
      }
      return unreadable;
    }

    private CompletableFuture<Void> gather(List<Slice> wanted) {
      if (wanted.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      byte[] encoded = area.encode();
      int wait =
          follower.catalog().get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_8
              ? (int) timeouts.deadlineMillis()
              : 0;
      return replicas.<Counts>gather(
          wanted,
          timeouts,
          (server, some) ->
              ask(server, follower.anchored(some, new CountProtocol.Question(encoded, some, wait))),
          held -> requireNonNull(counts.get(held.slice().span())).add(held.value()));
    }

    private CompletableFuture<List<SliceResult<Counts>>> ask(
        Node server, AnchoredRead<CountProtocol.Question> question) {
      long deadline = timeouts.deadlineMillis();
      return large
          ? network
              .call(server, method.unread(), question, deadline)
              .thenCompose(reply -> worker.compute(() -> method.readReply(reply)))
          : network.call(server, method, question, deadline);
    }
  }
}
