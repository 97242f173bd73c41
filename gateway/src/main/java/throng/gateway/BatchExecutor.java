package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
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
import throng.model.Epochs;
import throng.model.Place;
import throng.net.MemoryBudget.Reservation;
import throng.net.loop.Loop;

/**
 * Answers many questions that differ only in their ground. Each is planned, charged and counted
 * just as if it had been asked alone, but all have one window. Use it on the loop.
 */
public final class BatchExecutor {
  private final Loop loop;
  private final Epochs epochs;
  private final NamedPlaces places;
  private final CountExecutor counts;

  public BatchExecutor(Loop loop, Epochs epochs, NamedPlaces places, CountExecutor counts) {
    this.loop = loop;
    this.epochs = epochs;
    this.places = places;
    this.counts = counts;
  }

  /**
   * A batch's items, once it is clear that they are within the limits and their places exist.
   * {@code "*"} takes in the places whose counting has yet to begin.
   */
  public CompletableFuture<List<Batch.Item>> items(Caller caller, Batch batch, Window window) {
    long firstSlot = epochs.slot(Math.min(window.first(), window.newest()));
    List<Batch.Item> items =
        batch.listed() != null
            ? batch.listed()
            : places.visibleThroughout(caller, window).stream()
                .filter(place -> place.untilSlot() > firstSlot)
                .map(place -> Batch.Item.named("places", place.publicId()))
                .toList();
    return checked(caller, batch, items, window);
  }

  /** What a watch of a batch compares with its threshold in a window's newest epoch. */
  public WatchedItems watched(Caller caller, Batch batch, Window window) {
    return batch.listed() != null
        ? new WatchedItems(batch.listed(), List.of())
        : places.watched(caller, window);
  }

  /** Some items of a batch, once it is clear that they are within the limits and exist. */
  public CompletableFuture<List<Batch.Item>> checked(
      Caller caller, Batch batch, List<Batch.Item> items, Window window) {
    Batch.requireFew("places", items.size(), Limits.MAX_BATCH_PLACES);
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
    List<Batch.Item> typed =
        batch.listed() == null ? List.of() : items.stream().filter(item -> !item.drawn()).toList();
    return each(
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
   * @param memory the request's, which holds what has been written until this ends
   */
  public CompletableFuture<List<byte[]>> write(
      Caller caller,
      List<Batch.Item> items,
      Terms terms,
      Window window,
      Reservation memory,
      BiFunction<Batch.Item, ItemAnswer, byte[]> writer) {
    Reservation held = memory.another();
    return each(
            items,
            item ->
                count(caller, item, terms, window, answer -> writer.apply(item, answer))
                    .thenApply(
                        text -> {
                          Footprint.reserve(held, held.bytes() + text.length);
                          return text;
                        }))
        .whenComplete((all, failure) -> held.release());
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
    return Lanes.map(
        loop,
        items.stream().anyMatch(Batch.Item::drawn)
            ? Lanes.Width.NARROW
            : Lanes.Width.inGroups(loop),
        items.size(),
        at ->
            completedFuture(items.get(at))
                .thenCompose(work)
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
