package throng.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import throng.gateway.answer.Answer;
import throng.gateway.answer.Extras;
import throng.gateway.answer.ItemAnswer;
import throng.gateway.answer.PlaceEpoch;
import throng.gateway.answer.ScaledAnswer;
import throng.gateway.memory.LruCache;
import throng.gateway.partner.Caller;
import throng.gateway.question.Additions;
import throng.gateway.question.Batch;
import throng.gateway.question.Cost;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Terms;
import throng.gateway.question.Unit;
import throng.gateway.question.Where;
import throng.gateway.question.Window;
import throng.gateway.read.ExcludedShares;
import throng.gateway.read.PlaceSamples;
import throng.gateway.read.StorageReaders;
import throng.gateway.scale.Factor;
import throng.gateway.scale.Scales;
import throng.gateway.scale.Zoning;
import throng.index.area.Area;
import throng.index.area.AreaException;
import throng.index.geometry.ReferenceFrame;
import throng.index.places.PlaceSample;
import throng.model.EpochTotals;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceDirectory;
import throng.net.MemoryBudget;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;

/**
 * Answers many places about one stored epoch, a partition's block at a time and off the loop. Each
 * place is worked out once for all boards, watches and scrapes, whatever their keys, and has the
 * bytes of a count of its own. Use it on the loop.
 */
final class PlaceSweep {
  /** Fewer places are cheaper to read one by one than a block is to decode. */
  private static final int FEWEST_PLACES = 32;

  private static final long MAX_BYTES = MemoryBudget.partOfMemory(12);
  private static final int BYTES_PER_SLOT = 4;
  private static final int BYTES_PER_PLACE = 80;
  private static final int BYTES_PER_ANSWER = 900;

  /** So many partitions are under way for one request. */
  private static final Lanes.Width WIDTH = new Lanes.Width(4, 1);

  private record Key(int history, long catalog, long epoch, int partition, boolean extras) {}

  /** A place's answer in phones, and its bounds for the audit log. */
  private record Done(Answer answer, Envelope bounds) {}

  /** What has been asked of one partition in one epoch. Its monitor guards it. */
  private static final class Block {
    final CompletableFuture<List<byte[]>> encoded;
    final @Nullable Done[] places = new Done[PlaceBlock.PLACES_PER_PARTITION];
    volatile int bytes = BYTES_PER_SLOT * PlaceBlock.PLACES_PER_PARTITION;

    Block(CompletableFuture<List<byte[]>> encoded) {
      this.encoded = encoded;
    }
  }

  /** The item at an index of its request. */
  private record Asked(int index, Place place) {}

  private final Loop loop;
  private final StorageReaders readers;
  private final Supplier<Scales> scales;
  private final PlaceOutlines outlines;
  private final LruCache<Key, Block> blocks;

  PlaceSweep(Loop loop, StorageReaders readers, Supplier<Scales> scales) {
    blocks = readers.heap().cache(MAX_BYTES, (key, block) -> block.bytes);
    outlines = new PlaceOutlines(readers.heap());
    this.loop = loop;
    this.readers = readers;
    this.scales = scales;
  }

  /** Whether it can answer some of so many items. */
  static boolean suits(int items, Terms terms, Window window) {
    return items >= FEWEST_PLACES
        && window.length() == 1
        && window.closed()
        && terms.stepMillis() == 0
        && terms.estimate()
        && !terms.usual()
        && !terms.additions().arrivals();
  }

  /**
   * Each item's answer, or nothing where it takes a count of its own: its place is unknown, another
   * key's, or not counted in the epoch. The key must have been found to be allowed the window.
   */
  CompletableFuture<List<Optional<ItemAnswer>>> read(
      Caller caller, List<Batch.Item> items, Terms terms, Window window) {
    return readers
        .follower()
        .inOneHistory(
            () ->
                readers
                    .past()
                    .summaries(window.first(), window.end())
                    .thenCombine(
                        readers.frames().of(window),
                        (found, in) ->
                            new Sweep(
                                caller,
                                terms.additions(),
                                window,
                                found.stream().filter(each -> !each.gap()).findAny().orElse(null),
                                in.own(),
                                items))
                    .thenCompose(Sweep::run));
  }

  private final class Sweep {
    final Caller caller;
    final Window window;
    final @Nullable EpochSummary summary;
    final ReferenceFrame frame;
    final List<Batch.Item> items;
    final Additions inPhones;
    final @Nullable Zoning zoning;
    final List<Optional<ItemAnswer>> answers;
    final PlaceDirectory directory = readers.follower().places().known();
    final ExcludedShares shares = readers.excluded().get();
    final int history = readers.follower().history();
    final long catalog = readers.follower().catalog().version();

    Sweep(
        Caller caller,
        Additions asked,
        Window window,
        @Nullable EpochSummary summary,
        ReferenceFrame frame,
        List<Batch.Item> items) {
      this.caller = caller;
      this.window = window;
      this.summary = summary;
      this.frame = frame;
      this.items = items;
      // New epochs have the extras unasked, so all questions share their answers.
      boolean extras =
          asked.any()
              || (summary != null && summary.totals().estimator() >= Extras.FIRST_ESTIMATOR);
      inPhones = extras ? new Additions(Unit.PHONES, false, false) : Additions.NONE;
      zoning = asked.inPeople() ? scales.get().required().in(window).get(0).zoning() : null;
      answers = new ArrayList<>(Collections.nCopies(items.size(), Optional.empty()));
    }

    CompletableFuture<List<Optional<ItemAnswer>>> run() {
      return caller
          .readOn(this::byPartition)
          .thenCompose(groups -> Lanes.map(loop, WIDTH, groups.size(), at -> read(groups.get(at))))
          .thenApply(done -> answers);
    }

    List<List<Asked>> byPartition() {
      long slot = frame.epochs().slot(window.first());
      Map<Integer, List<Asked>> groups = new TreeMap<>();
      for (int at = 0; at < items.size(); at++) {
        Batch.Item item = items.get(at);
        Place place =
            !item.drawn() && item.where().get() instanceof Where.Named named
                ? counted(named, slot)
                : null;
        if (place != null) {
          int partition = PlaceBlock.partitionOf(place.id());
          if (summary == null || summary.has(partition)) {
            groups
                .computeIfAbsent(partition, absent -> new ArrayList<>())
                .add(new Asked(at, place));
          }
        }
      }
      return List.copyOf(groups.values());
    }

    /** The drawing that a name surely stands for in a slot, if the key may ask about it. */
    @Nullable Place counted(Where.Named named, long slot) {
      List<Place> found = directory.find(named.name());
      if (found.size() != 1) {
        return null;
      }
      Place then = null;
      for (Place drawing : directory.drawings(found.get(0))) {
        then = drawing.fromSlot() <= slot ? drawing : then;
      }
      return then != null && then.countedIn(slot) && caller.ground().has(then) ? then : null;
    }

    CompletableFuture<Integer> read(List<Asked> some) {
      int partition = PlaceBlock.partitionOf(some.get(0).place.id());
      Key key = new Key(history, catalog, window.first(), partition, inPhones.any());
      Block known = blocks.getIfPresent(key);
      Block block =
          known != null && !known.encoded.isCompletedExceptionally()
              ? known
              : new Block(
                  summary == null
                      ? completedFuture(List.of())
                      : readers.snapshots().block(window.first(), partition));
      blocks.put(key, block);
      return block
          .encoded
          .thenCompose(
              encoded ->
                  caller.spend(
                      Cost.SWEPT * some.size(),
                      block.bytes,
                      worker -> worker.offLoop().compute(() -> answer(some, block, encoded))))
          // Weighs it again.
          .whenComplete((done, failure) -> blocks.put(key, block));
    }

    int answer(List<Asked> some, Block block, List<byte[]> encoded) {
      List<@Nullable Done> done = fill(some, block, encoded);
      Envelope bounds = new Envelope();
      Map<Factor, Map<Answer, Answer>> scaled = new HashMap<>();
      for (int at = 0; at < some.size(); at++) {
        Done own = done.get(at);
        Place place = some.get(at).place;
        if (own != null) {
          bounds.expandToInclude(own.bounds);
          Answer answer = own.answer;
          if (zoning != null) {
            Factor factor = zoning.of(place);
            answer =
                scaled
                    .computeIfAbsent(factor, absent -> new IdentityHashMap<>())
                    .computeIfAbsent(answer, phones -> ScaledAnswer.of(phones, window, factor));
          }
          answers.set(
              some.get(at).index,
              Optional.of(
                  new ItemAnswer(
                      place.publicId(),
                      place.name(),
                      null,
                      answer,
                      () -> outlines.of(place, frame))));
        }
      }
      caller.extent().add(bounds);
      return some.size();
    }

    /** Works out those that nobody has asked for yet. */
    List<@Nullable Done> fill(List<Asked> some, Block block, List<byte[]> encoded) {
      Supplier<Optional<PlaceSamples>> samples =
          Suppliers.memoize(
              () ->
                  summary != null
                          && summary.totals() instanceof EpochTotals.V2 totals
                          && !encoded.isEmpty()
                      ? Optional.of(new PlaceSamples(encoded.get(0), totals))
                      : Optional.empty());
      // Most places are blank, and have one of a few answers.
      Map<Answer, Answer> distinct = new HashMap<>();
      List<@Nullable Done> all = new ArrayList<>();
      synchronized (block) {
        int added = 0;
        for (Asked each : some) {
          int slot = (each.place.id() - 1) % PlaceBlock.PLACES_PER_PARTITION;
          if (block.places[slot] == null) {
            block.places[slot] = workOut(each.place, samples.get().orElse(null), distinct);
            added++;
          }
          all.add(block.places[slot]);
        }
        block.bytes += BYTES_PER_PLACE * added + BYTES_PER_ANSWER * distinct.size();
      }
      return all;
    }

    @Nullable Done workOut(Place place, @Nullable PlaceSamples samples, Map<Answer, Answer> seen) {
      PlaceSample sample = samples == null ? null : samples.of(place.id());
      if (summary != null && sample == null) {
        return null;
      }
      Area outline;
      try {
        // Coverage by district cuts an area by the quadtree, which makes it too large to keep.
        outline =
            summary != null && summary.districts() > 0
                ? Area.of(frame, place)
                : outlines.of(place, frame);
      } catch (AreaException outside) {
        return null;
      }
      Answer answer =
          PlaceEpoch.answer(
              QuestionPlan.ofTotals(outline, place, window, inPhones),
              summary == null
                  ? null
                  : new PlaceEpoch.Stored(requireNonNull(sample), summary.totals()),
              shares);
      return new Done(seen.computeIfAbsent(answer, first -> first), outline.bounds());
    }
  }
}
