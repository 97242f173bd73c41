package throng.gateway.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableLongArray;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.EpochSums;
import throng.gateway.history.SumCache.Subject;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.SpanCounts;
import throng.gateway.read.StorageReaders;
import throng.gateway.read.StoredHour;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.EpochTotals;
import throng.model.Place;
import throng.protocol.EpochSummary;
import throng.protocol.PackedSummaries;
import throng.protocol.ReplicaReader;

/**
 * Gives the sums of the finished hours of one part of a plan. What the {@link SumCache} lacks is
 * worked out on several threads. Use it on the loop.
 */
final class HourReader {
  /** For up to so many cells of outline times hours, a call costs more than counting does. */
  private static final int MAX_WORK_HERE = 8000;

  /** An area in the frame of some hours, with the subjects of its cells and of its own counts. */
  private record Ground(Area area, Subject cells, @Nullable Subject own) {}

  /** One hour on its way. It has no sums if it must be read epoch by epoch. */
  static final class Hour {
    final StoredHour stored;
    private final ImmutableLongArray bounds;
    private final @Nullable Ground ground;

    /** What it is to be summed from, while it waits for that. */
    private Source source = Source.NONE;

    @Nullable List<EpochSums> sums;

    private Hour(StoredHour stored, ImmutableLongArray bounds, @Nullable Ground ground) {
      this.stored = stored;
      this.bounds = bounds;
      this.ground = ground;
    }

    boolean needsOwnCounts() {
      return source == Source.OWN_COUNTS;
    }

    boolean isClipped() {
      return ground != null && ground.area.clipped();
    }

    private Ground ground() {
      return requireNonNull(ground);
    }

    private Subject subject() {
      return needsOwnCounts() ? requireNonNull(ground().own) : ground().cells;
    }

    private Optional<EpochTotals> totalsOfAll() {
      return needsOwnCounts() && bounds.length() == 2 ? stored.totalsOfAll() : Optional.empty();
    }
  }

  private enum Source {
    NONE,
    OWN_COUNTS,
    CELLS
  }

  private final StorageReaders readers;
  private final SumCache cache;
  private final QuestionPlan plan;
  private final QuestionPlan.Part part;
  private final ReplicaReader.Timeouts timeouts;
  private final QuestionWorker worker;
  private final int history;
  private final int length;

  /** Whether {@linkplain EpochSums#isAbridged abridged} sums are likely to do. */
  private boolean abridge;

  HourReader(StoredEpochReader question, QuestionPlan.Part part, boolean abridge) {
    this.abridge = abridge;
    readers = question.readers();
    cache = question.cache();
    plan = question.builder().plan();
    this.part = part;
    timeouts = question.hourTimeouts();
    worker = question.worker();
    history = readers.follower().history();
    length = readers.follower().frames().epochsPerSpan();
  }

  /** The spans {@code [first, end)}, with the sums that are at hand. */
  CompletableFuture<List<Hour>> find(long first, long end) {
    return readers
        .hours()
        .read(first, end, worker)
        .thenCompose(stored -> grounds(stored).thenApply(grounds -> find(stored, grounds)));
  }

  private List<Hour> find(List<StoredHour> stored, Map<ReferenceFrame, Ground> grounds) {
    abridge &=
        stored.stream()
            .allMatch(hour -> hour.span() * length >= named() || hour.present().isEmpty());
    return stored.stream().map(hour -> find(hour, grounds)).toList();
  }

  private Hour find(StoredHour stored, Map<ReferenceFrame, Ground> grounds) {
    long first = stored.span() * length;
    Hour hour = new Hour(stored, bounds(first), stored.frame().map(grounds::get).orElse(null));
    long named = named();
    if (hour.ground == null) {
      hour.sums = stored.isRegular() ? List.of() : null;
    } else if (named <= first || named >= first + length) {
      look(hour, named <= first ? Source.OWN_COUNTS : Source.CELLS);
    }
    return hour;
  }

  /** The first epoch in which the place is counted. */
  private long named() {
    Place place = part.place();
    return place == null ? Long.MAX_VALUE : place.fromSlot() * plan.epochs().perSlot();
  }

  /** Works out the sums that some hours lack. Takes the place's columns of those that need them. */
  CompletableFuture<List<Hour>> sum(List<Hour> page, @Nullable PlaceHours columns) {
    return sumOwnCounts(waitingFor(Source.OWN_COUNTS, page), columns)
        .thenCompose(
            done ->
                CompletableFuture.allOf(
                    Multimaps.index(waitingFor(Source.CELLS, page), Hour::ground)
                        .asMap()
                        .values()
                        .stream()
                        .map(some -> sumCells(List.copyOf(some)))
                        .toArray(CompletableFuture<?>[]::new)))
        .thenApply(done -> page);
  }

  /** Reading an area in another frame is as slow as reading it was. */
  private CompletableFuture<Map<ReferenceFrame, Ground>> grounds(List<StoredHour> stored) {
    List<ReferenceFrame> frames =
        stored.stream().flatMap(hour -> hour.frame().stream()).distinct().toList();
    Supplier<Map<ReferenceFrame, Ground>> make =
        () -> {
          Map<ReferenceFrame, Ground> grounds = new HashMap<>();
          frames.forEach(
              frame -> part.area().in(frame).ifPresent(area -> grounds.put(frame, ground(area))));
          return grounds;
        };
    return frames.stream().allMatch(part.area()::isIn)
        ? StoredEpochReader.cover(part.area(), worker).thenApply(done -> make.get())
        : worker.offLoop().compute(make);
  }

  private Ground ground(Area asked) {
    // All questions share the sums of the whole service area, and those have estimates.
    Area area = asked.isEverywhere() ? asked.withEstimates() : asked;
    area.cover();
    Place place = part.place();
    return new Ground(
        area,
        SumCache.of(history, worker.key(), area),
        place == null ? null : SumCache.of(history, place, area));
  }

  /** Those of an hour, and of the points within it. */
  private ImmutableLongArray bounds(long first) {
    ImmutableLongArray.Builder bounds = ImmutableLongArray.builder(2);
    for (long epoch = first; epoch < first + length; epoch = plan.pointEnd(epoch)) {
      bounds.add(epoch);
    }
    return bounds.add(first + length).build();
  }

  private void look(Hour hour, Source source) {
    hour.source = source;
    List<EpochSums> kept = cache.sums(hour.subject(), hour.bounds);
    if (kept != null && (abridge || kept.stream().noneMatch(EpochSums::isAbridged))) {
      take(hour, kept);
    }
  }

  /** A place with no counts of its own in an hour is read like any area. */
  private void take(Hour hour, List<EpochSums> sums) {
    if (hour.needsOwnCounts() && sums.isEmpty()) {
      look(hour, Source.CELLS);
    } else {
      hour.sums = sums;
      hour.source = Source.NONE;
    }
  }

  private void keep(Hour hour, List<EpochSums> sums) {
    cache.keep(hour.subject(), hour.bounds, sums);
    take(hour, sums);
  }

  private CompletableFuture<Void> sumOwnCounts(List<Hour> hours, @Nullable PlaceHours columns) {
    return summaries(hours)
        .thenCompose(
            packed ->
                worker.map(
                    hours,
                    () -> requireNonNull(columns).forAnotherThread(),
                    (own, hour) -> ofPlace(hour, own, packed)))
        .thenAccept(
            all ->
                Streams.forEachPair(
                    hours.stream(),
                    all.stream(),
                    (hour, sums) -> sums.ifPresent(whole -> keep(hour, whole))));
  }

  /** Nothing if it was counted in only a part of the hour. */
  private Optional<List<EpochSums>> ofPlace(
      Hour hour, PlaceHours own, Map<Long, PackedSummaries> packed) {
    BitSet present = hour.stored.present();
    long[] epochs = new long[present.cardinality()];
    int counted = 0;
    for (int at = present.nextSetBit(0); at >= 0; at = present.nextSetBit(at + 1)) {
      epochs[counted] = hour.bounds.get(0) + at;
      counted += own.has(epochs[counted]) ? 1 : 0;
    }
    if (counted < epochs.length) {
      return counted == 0 ? Optional.of(List.of()) : Optional.empty();
    }
    List<EpochTotals> totals =
        hour.totalsOfAll()
            .map(same -> Collections.nCopies(epochs.length, same))
            .orElseGet(() -> Lists.transform(unpack(hour, packed), EpochSummary::totals));
    return Optional.of(
        EpochSums.ofPlace(hour.ground().area, own, epochs, totals::get, plan::pointEnd, abridge));
  }

  /** Takes hours of one frame. */
  private CompletableFuture<Void> sumCells(List<Hour> hours) {
    Area area = hours.get(0).ground().area;
    boolean here = area.outlineCells() * ((part.end() - part.first()) / length) <= MAX_WORK_HERE;
    return readers
        .past()
        .count(area, Lists.transform(hours, hour -> hour.stored), here, timeouts, worker)
        .thenCombine(
            summaries(hours),
            (counts, packed) ->
                worker.map(
                    hours,
                    hour ->
                        EpochSums.ofCells(
                            new SpanCounts(
                                area,
                                unpack(hour, packed),
                                requireNonNull(counts.get(hour.stored.span()))),
                            plan::pointEnd)))
        .thenCompose(Function.identity())
        .thenAccept(all -> Streams.forEachPair(hours.stream(), all.stream(), this::keep));
  }

  private CompletableFuture<Map<Long, PackedSummaries>> summaries(List<Hour> hours) {
    return readers
        .hours()
        .summaries(
            hours.stream()
                .filter(hour -> hour.totalsOfAll().isEmpty())
                .map(hour -> hour.stored)
                .toList());
  }

  private static List<EpochSummary> unpack(Hour hour, Map<Long, PackedSummaries> packed) {
    return hour.stored.summaries(requireNonNull(packed.get(hour.stored.span())));
  }

  private static List<Hour> waitingFor(Source source, List<Hour> hours) {
    return hours.stream().filter(hour -> hour.source == source).toList();
  }
}
