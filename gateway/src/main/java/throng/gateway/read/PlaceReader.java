package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Equivalence;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import throng.gateway.memory.LruCache;
import throng.index.history.PlaceColumn;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Placement;
import throng.net.rpc.Network;
import throng.protocol.EpochSummary;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/**
 * Reads named places' own counts, an hour of one place at a time: from {@link RecentPlaces}, from
 * its cache, or from the servers that hold them.
 */
public final class PlaceReader {
  /** Over 10,000 busy places' hours. */
  private static final long MAX_CACHED_BYTES = 24 << 20;

  private static final int BYTES_PER_RESULT = 250;

  /** Over a month of one partition. */
  private static final int MAX_EMPTY_HOURS = 1024;

  /** More hours of one place would only push out those that forecasts need. */
  private static final int MAX_KEPT_AT_ONCE = 150;

  private record Key(int place, long span) {}

  /** Some epochs of a span. Another history's summaries are other objects. */
  private record Run(int partition, BitSet epochs, Equivalence.Wrapper<EpochSummary> last) {}

  /** Columns that together cover a slice. */
  private record Known(Slice slice, List<SliceResult<PlaceColumn>> columns) {
    /** A few epochs that were read for a forecast must not replace a whole hour. */
    Known fuller(Known newer) {
      return slice.epochs().cardinality() > newer.slice.epochs().cardinality() ? this : newer;
    }

    int heapBytes() {
      return columns.stream().mapToInt(held -> BYTES_PER_RESULT + held.value().heapBytes()).sum();
    }
  }

  private final ColumnFetcher fetcher;
  private final ManifestFollower follower;
  private final SummaryCache summaries;
  private final RecentPlaces recent;
  private final Placement spans;
  private final LruCache<Key, Known> cache;
  private final Cache<Run, PlaceHour> emptyHours =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_EMPTY_HOURS).build();
  private long fetched;

  PlaceReader(
      Network network, ManifestFollower follower, SummaryCache summaries, RecentPlaces recent) {
    cache = follower.heap().cache(MAX_CACHED_BYTES, (key, known) -> known.heapBytes());
    fetcher = new ColumnFetcher(network, follower);
    this.follower = follower;
    this.summaries = summaries;
    this.recent = recent;
    spans = follower.replicas().placement();
    follower.onNewHistory(cache::invalidateAll);
  }

  /** Where a question keeps what it reads of a place. */
  public PlaceHours open(Place place) {
    return new PlaceHours(place, follower.frames().epochs(), follower.frames().epochsPerSpan());
  }

  /**
   * Reads the published epochs {@code [from, to)} into {@code hours}, with the earlier ones of the
   * first hour, and gives their summaries.
   */
  public CompletableFuture<List<EpochSummary>> read(
      PlaceHours hours, long from, long to, ReplicaReader.Timeouts timeouts) {
    long start = spans.firstEpoch(spans.span(from));
    // A finished span is read whole, so that it serves any later question.
    long spanEnd = spans.firstEpoch(spans.span(to - 1) + 1);
    long end = spanEnd < follower.range().newest() ? spanEnd : to;
    return follower
        .propagation()
        .read(
            end - 1,
            () ->
                recent
                    .awaiting(PlaceBlock.partitionOf(hours.place().id()), end - 1)
                    .thenCompose(arrived -> summaries.read(start, end))
                    .thenCompose(
                        found ->
                            read(hours, found, timeouts)
                                .thenApply(done -> SummaryCache.within(found, from, to))));
  }

  /** Reads some published epochs, which are in order and may lie far apart. */
  public CompletableFuture<Void> readSome(
      PlaceHours hours, List<EpochSummary> some, ReplicaReader.Timeouts timeouts) {
    return some.isEmpty()
        ? completedFuture(null)
        : follower
            .propagation()
            .read(some.get(some.size() - 1).epoch(), () -> read(hours, some, timeouts));
  }

  /** Reads some finished hours, but for those that began before the place did. */
  public CompletableFuture<Void> readHours(
      PlaceHours hours, List<StoredHour> some, ReplicaReader.Timeouts timeouts) {
    int place = hours.place().id();
    Map<Long, PlaceHour> missing = new TreeMap<>();
    for (StoredHour stored : some) {
      if (spans.firstEpoch(stored.span()) >= named(hours)) {
        stored
            .places(PlaceBlock.partitionOf(place))
            .ifPresent(hour -> addIfAtHand(hours, hour, missing));
      }
    }
    return fetch(
        hours,
        missing,
        slices ->
            follower
                .propagation()
                .read(Slice.end(spans, slices) - 1, () -> fetcher.shared(place, slices, timeouts)));
  }

  /** How many places' hours this gateway has asked storage for. */
  public long fetchedHours() {
    return fetched;
  }

  private CompletableFuture<Void> read(
      PlaceHours hours, List<EpochSummary> found, ReplicaReader.Timeouts timeouts) {
    int place = hours.place().id();

    Map<Long, PlaceHour> missing = new TreeMap<>();
    List<EpochSummary> left = SummaryCache.within(found, named(hours), Long.MAX_VALUE);
    while (!left.isEmpty()) {
      long span = spans.span(left.get(0).epoch());
      long first = spans.firstEpoch(span);
      long end = spans.firstEpoch(span + 1);
      PlaceHour hour =
          hourOf(PlaceBlock.partitionOf(place), span, SummaryCache.within(found, first, end));
      if (!hour.slice().isEmpty()) {
        addIfAtHand(hours, hour, missing);
      }
      left = SummaryCache.within(left, end, Long.MAX_VALUE);
    }
    return fetch(hours, missing, slices -> fetcher.alone(place, slices, timeouts));
  }

  /** The first epoch in which the place is counted. */
  private long named(PlaceHours hours) {
    return hours.place().fromSlot() * follower.frames().epochs().perSlot();
  }

  private void addIfAtHand(PlaceHours hours, PlaceHour hour, Map<Long, PlaceHour> missing) {
    atHand(hours.place().id(), hour.slice())
        .ifPresentOrElse(
            columns -> hours.add(hour.with(columns)), () -> missing.put(hour.slice().span(), hour));
  }

  /** It is the same for all places of a partition, so a batch works it out once. */
  private PlaceHour hourOf(int partition, long span, List<EpochSummary> some) {
    long first = spans.firstEpoch(span);
    BitSet epochs = new BitSet();
    int from = (int) (some.get(0).epoch() - first);
    if (Iterables.getLast(some).epoch() - first == from + some.size() - 1) {
      epochs.set(from, from + some.size());
    } else {
      some.forEach(each -> epochs.set((int) (each.epoch() - first)));
    }
    Run run = new Run(partition, epochs, Equivalence.identity().wrap(Iterables.getLast(some)));
    PlaceHour hour = emptyHours.getIfPresent(run);
    if (hour == null) {
      hour = PlaceHour.of(partition, span, first, some);
      emptyHours.put(run, hour);
    }
    return hour;
  }

  private Optional<List<SliceResult<PlaceColumn>>> atHand(int place, Slice slice) {
    Known known = cache.getIfPresent(new Key(place, slice.span()));
    return known != null && slice.without(known.slice.epochs()).isEmpty()
        ? Optional.of(known.columns)
        : recent.column(place, slice).map(column -> List.of(new SliceResult<>(slice, column)));
  }

  private CompletableFuture<Void> fetch(
      PlaceHours hours,
      Map<Long, PlaceHour> missing,
      Function<List<Slice>, CompletableFuture<List<SliceResult<PlaceColumn>>>> ask) {
    if (missing.isEmpty()) {
      return completedFuture(null);
    }
    fetched += missing.size();
    return follower
        .inOneHistory(() -> ask.apply(missing.values().stream().map(PlaceHour::slice).toList()))
        .thenApply(columns -> Multimaps.index(columns, held -> held.slice().span()))
        .thenAccept(
            columns ->
                missing.forEach(
                    (span, hour) -> {
                      Known known = new Known(hour.slice(), columns.get(span));
                      if (missing.size() <= MAX_KEPT_AT_ONCE) {
                        cache.merge(new Key(hours.place().id(), span), known, Known::fuller);
                      }
                      hours.add(hour.with(known.columns));
                    }));
  }
}
