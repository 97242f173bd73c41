package throng.gateway.watch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import throng.gateway.BatchExecutor;
import throng.gateway.answer.Alert;
import throng.gateway.answer.ItemAnswer;
import throng.gateway.partner.Caller;
import throng.gateway.question.Batch;
import throng.gateway.question.Terms;
import throng.gateway.question.Watch;
import throng.gateway.question.WatchedItems;
import throng.gateway.question.Window;

/**
 * Compares each item of a watch with its threshold, now and in the predicted part of its window.
 */
record Alerts(BatchExecutor batches, Caller caller, Watch watch, Window present, Window window) {
  /** One item's alert, with the id of its answer. */
  record Found(Batch.Item item, String id, Alert alert) {
    ItemKey key() {
      return new ItemKey(item.path(), id);
    }
  }

  /** {@code judge} takes an item's index and its present count. */
  CompletableFuture<List<Found>> of(
      WatchedItems items, BiFunction<Integer, ItemAnswer, CompletableFuture<Found>> judge) {
    List<Batch.Item> current = items.current();
    return swept(current, present)
        .thenCompose(
            swept ->
                batches.eachAt(
                    current,
                    at -> {
                      ItemAnswer known = swept.get(at).orElse(null);
                      return known != null
                          ? judge.apply(at, known)
                          : ask(current.get(at), present).thenCompose(now -> judge.apply(at, now));
                    }))
        .thenApply(
            found ->
                Stream.concat(found.stream(), items.ended().stream().map(this::ended)).toList());
  }

  /** As {@link BatchExecutor#swept}. */
  CompletableFuture<List<Optional<ItemAnswer>>> swept(List<Batch.Item> items, Window epoch) {
    return batches.swept(caller, items, totals(), epoch);
  }

  private Found ended(Batch.Item item) {
    return new Found(item, item.id(), Alert.ofEnded(threshold(item.id()), !window.closed()));
  }

  BigDecimal threshold(String id) {
    return watch.aboveById().getOrDefault(id, requireNonNull(watch.above()));
  }

  CompletableFuture<Found> atOnce(Batch.Item item, ItemAnswer now) {
    String id = requireNonNull(now.id());
    BigDecimal above = threshold(id);
    Alert.Level level = Alert.Level.of(now.answer(), above);
    return window.closed()
        ? completedFuture(new Found(item, id, new Alert(above, level, null)))
        : ask(item, window.predictedPart())
            .thenApply(
                later ->
                    new Found(
                        item, id, new Alert(above, level, Alert.Level.of(later.answer(), above))));
  }

  CompletableFuture<ItemAnswer> ask(Batch.Item item, Window epochs) {
    return batches.count(caller, item, totals(), epochs, Function.identity());
  }

  /** With a point for each epoch. */
  CompletableFuture<ItemAnswer> askByEpoch(Batch.Item item, Window epochs) {
    Terms series = totals().inSteps(caller.scope().clock().epochs().lengthMillis());
    return batches.count(caller, item, series, epochs, Function.identity());
  }

  private Terms totals() {
    return watch.batch().terms().totals();
  }
}
