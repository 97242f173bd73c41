package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import throng.gateway.answer.ItemAnswer;
import throng.gateway.partner.Caller;
import throng.gateway.question.Batch;
import throng.gateway.question.Footprint;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.gateway.question.Question;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Series;
import throng.gateway.question.Terms;
import throng.gateway.question.WatchedItems;
import throng.gateway.question.Window;
import throng.gateway.read.StorageReaders;
import throng.model.Epochs;
import throng.model.Place;
import throng.net.MemoryBudget.Reservation;
import throng.net.loop.Loop;

/**
 * Answers many questions that differ only in their ground. Each is planned, charged and counted
 * just as if it had been asked alone, but all have one window. Use it on the loop.
 */
public final class BatchExecutor {
  private static final int WRITTEN_TOGETHER = 256;
  private static final Lanes.Width WRITING = new Lanes.Width(4, 1);

  private final Loop loop;
  private final Epochs epochs;
  private final NamedPlaces places;
  private final CountExecutor counts;
  private final PlaceSweep sweep;

  public BatchExecutor(
      Loop loop, StorageReaders readers, NamedPlaces places, CountExecutor counts) {
    this.loop = loop;
    this.places = places;
    this.counts = counts;
    epochs = readers.follower().frames().epochs();
    sweep = new PlaceSweep(loop, readers, counts::scales);
  }

  /**
   * Does all the work on a batch, once the memory for its items is reserved.
   *
   * @param keepsAnswers whether the work keeps its {@link #answers}, and does not just {@link
   *     #write}
   */
  public <T> CompletableFuture<T> holding(
      Caller caller, Batch batch, boolean keepsAnswers, Supplier<CompletableFuture<T>> work) {
    boolean withAnswers = keepsAnswers || batch.terms().additions().inPeople();
    return (batch.listed() != null ? completedFuture(batch.listed().size()) : places.count(caller))
        .thenCompose(items -> caller.holding(Footprint.ofItems(items, withAnswers), work));
  }

  /**
   * A batch's items, once it is clear that they are within the limits and their places exist.
   * {@code "*"} takes in the places whose counting has yet to begin.
   */
  public CompletableFuture<List<Batch.Item>> items(Caller caller, Batch batch, Window window) {
    return (batch.listed() != null
            ? completedFuture(List.copyOf(batch.listed()))
            : places.all(caller, window))
        .thenCompose(items -> checked(caller, batch, items, window));
  }

  /** What a watch of a batch compares with its threshold in a window's newest epoch. */
  public CompletableFuture<WatchedItems> watched(Caller caller, Batch batch, Window window) {
    return batch.listed() != null
        ? completedFuture(new WatchedItems(List.copyOf(batch.listed()), List.of()))
        : places.watched(caller, window);
  }

  /** Some items of a batch, once it is clear that they are within the limits and exist. */
  public CompletableFuture<List<Batch.Item>> checked(
      Caller caller, Batch batch, List<Batch.Item> items, Window window) {
    if (!window.closed() || batch.terms().usual()) {
      Batch.requireFew(
          "places", items.size(), Limits.MAX_LEARNING_PLACES, " with 'usual' or a future");
    }
    long points = items.size() * Series.of(batch.terms(), epochs, window).points(window);
    if (points > Limits.MAX_BATCH_POINTS) {
      throw Problem.invalid(
          "step",
          "gives %d points in all, and the limit is %d; use a longer step, or ask in parts"
              .formatted(points, Limits.MAX_BATCH_POINTS));
    }
    if (items.size() * window.length() > Limits.MAX_BATCH_EPOCHS) {
      throw Problem.invalid(
          "from",
          "so long a window is for at most %d places or areas, not %d; ask in parts"
              .formatted(Limits.MAX_BATCH_EPOCHS / window.length(), items.size()));
    }
    caller.asksAbout(items.size());
    List<Batch.Item> typed =
        batch.listed() == null ? List.of() : items.stream().filter(item -> !item.drawn()).toList();
    // A sweep reads little, and the counts of those that it leaves refuse them in the same way.
    return PlaceSweep.suits(items.size(), batch.terms(), window)
        ? completedFuture(items)
        : each(
                typed,
                item ->
                    counts
                        .plan(caller, new Question(item.where().get(), batch.terms()), window)
                        .thenApply(plan -> item))
            .thenApply(known -> items);
  }

  /** All that a caller may ask about, with those that are retired or have yet to begin. */
  public List<Place> everyPlace(Caller caller) {
    return places.visible(caller);
  }

  /**
   * Writes all the answers in order, or none. {@code writer} may run on any thread.
   *
   * @param held grows by what is written. The caller releases it once the texts are joined.
   */
  public CompletableFuture<List<byte[]>> write(
      Caller caller,
      List<Batch.Item> items,
      Terms terms,
      Window window,
      Reservation held,
      BiFunction<Batch.Item, ItemAnswer, byte[]> writer) {

    Consumer<byte[]> hold = text -> Footprint.reserve(held, held.bytes() + text.length);

    return swept(caller, items, terms, window)
        .thenCompose(swept -> written(caller, items, swept, writer, hold))
        .thenCompose(
            texts ->
                rest(
                    items,
                    texts,
                    item ->
                        count(caller, item, terms, window, answer -> writer.apply(item, answer))
                            .thenApply(
                                text -> {
                                  hold.accept(text);
                                  return text;
                                })));
  }

  /** The texts of those that have been swept, and nothing for the others. */
  private CompletableFuture<List<Optional<byte[]>>> written(
      Caller caller,
      List<Batch.Item> items,
      List<Optional<ItemAnswer>> swept,
      BiFunction<Batch.Item, ItemAnswer, byte[]> writer,
      Consumer<byte[]> hold) {
    List<Optional<byte[]>> texts =
        new ArrayList<>(Collections.nCopies(items.size(), Optional.empty()));
    if (swept.stream().allMatch(Optional::isEmpty)) {
      return completedFuture(texts);
    }
    return Lanes.map(
            loop,
            WRITING,
            IntMath.divide(items.size(), WRITTEN_TOGETHER, RoundingMode.CEILING),
            group -> {
              int first = group * WRITTEN_TOGETHER;
              int end = Math.min(items.size(), first + WRITTEN_TOGETHER);
              return caller
                  .readOn(
                      () -> {
                        for (int at = first; at < end; at++) {
                          Batch.Item item = items.get(at);
                          texts.set(at, swept.get(at).map(answer -> writer.apply(item, answer)));
                        }
                        return texts.subList(first, end);
                      })
                  .thenAccept(some -> some.forEach(text -> text.ifPresent(hold)));
            })
        .thenApply(done -> texts);
  }

  /** All the answers, in order. */
  public CompletableFuture<List<ItemAnswer>> answers(
      Caller caller, List<Batch.Item> items, Terms terms, Window window) {
    return swept(caller, items, terms, window)
        .thenCompose(
            swept ->
                rest(
                    items, swept, item -> count(caller, item, terms, window, Function.identity())));
  }

  /**
   * The answers that the {@link PlaceSweep} has, by their items' order, and nothing for the others.
   */
  public CompletableFuture<List<Optional<ItemAnswer>>> swept(
      Caller caller, List<Batch.Item> items, Terms terms, Window window) {
    if (!PlaceSweep.suits(items.size(), terms, window) || items.get(0).drawn()) {
      return completedFuture(Collections.nCopies(items.size(), Optional.empty()));
    }
    return checkTimes(caller, items, terms, window)
        .thenCompose(allowed -> sweep.read(caller, items, terms, window));
  }

  /** Does some work for the items that have no result yet. */
  private <T> CompletableFuture<List<T>> rest(
      List<Batch.Item> items,
      List<Optional<T>> known,
      Function<Batch.Item, CompletableFuture<T>> work) {
    List<Batch.Item> left = new ArrayList<>();
    for (int at = 0; at < items.size(); at++) {
      if (known.get(at).isEmpty()) {
        left.add(items.get(at));
      }
    }
    return each(left, work)
        .thenApply(
            results -> {
              Iterator<T> next = results.iterator();
              return known.stream().map(each -> each.orElseGet(next::next)).toList();
            });
  }

  /** Answers one item. */
  public <T> CompletableFuture<T> count(
      Caller caller, Batch.Item item, Terms terms, Window window, Function<ItemAnswer, T> finish) {
    caller.asksMany();
    return withPlan(
        caller,
        item,
        terms,
        window,
        plan ->
            counts.count(caller, plan, answer -> finish.apply(ItemAnswer.of(item, plan, answer))));
  }

  /** Refuses times that a count of some items would, and reads nothing. */
  public CompletableFuture<List<Batch.Item>> checkTimes(
      Caller caller, List<Batch.Item> items, Terms terms, Window window) {
    return each(
            items.stream().limit(1).toList(),
            item -> withPlan(caller, item, terms, window, CompletableFuture::completedFuture))
        .thenApply(plans -> items);
  }

  private <T> CompletableFuture<T> withPlan(
      Caller caller,
      Batch.Item item,
      Terms terms,
      Window window,
      Function<QuestionPlan, CompletableFuture<T>> work) {
    Supplier<Question> read = () -> new Question(item.where().get(), terms);
    Function<Question, CompletableFuture<T>> use =
        question -> counts.plan(caller, question, window).thenCompose(work);
    return item.drawn() ? caller.readShape(read, Question::vertices, use) : use.apply(read.get());
  }

  /** Does some work for a few items at a time. A problem with one item's ground names that item. */
  public <T> CompletableFuture<List<T>> each(
      List<Batch.Item> items, Function<Batch.Item, CompletableFuture<T>> work) {
    return eachAt(items, at -> work.apply(items.get(at)));
  }

  /** The same, by their indexes. */
  public <T> CompletableFuture<List<T>> eachAt(
      List<Batch.Item> items, IntFunction<CompletableFuture<T>> work) {
    return Lanes.map(
        loop,
        items.stream().anyMatch(Batch.Item::drawn)
            ? Lanes.Width.NARROW
            : Lanes.Width.inGroups(loop),
        items.size(),
        at ->
            completedFuture(at)
                .thenCompose(work::apply)
                .exceptionallyCompose(
                    failure -> {
                      Problem problem = Problem.of(failure);
                      return CompletableFuture.failedFuture(
                          problem.kind() == Problem.Kind.INTERNAL
                              ? failure
                              : problem.ofItem(items.get(at).path()));
                    }));
  }
}
