package throng.gateway.watch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import throng.gateway.BatchExecutor;
import throng.gateway.answer.Alert;
import throng.gateway.answer.AnswerJson;
import throng.gateway.answer.BatchWriter;
import throng.gateway.answer.ItemAnswer;
import throng.gateway.partner.Caller;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Batch;
import throng.gateway.question.Debounce;
import throng.gateway.question.Fields;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.gateway.question.Watch;
import throng.gateway.question.WatchedItems;
import throng.gateway.question.When;
import throng.gateway.question.Window;
import throng.gateway.read.StorageReaders;
import throng.gateway.read.WindowResolver;
import throng.model.Epochs;
import throng.model.KeyScope;
import throng.net.MemoryBudget.Reservation;

/** Works out what a watch sends for one epoch. Use it on the loop. */
record EventMaker(Epochs epochs, StorageReaders readers, BatchExecutor batches) {

  private static final Interner<Alert.States> FEW = Interners.newStrongInterner();

  CompletableFuture<WatchEvent> make(
      Caller caller, Subscription asked, long epoch, ClientStates before) {
    caller.monitors();
    return batches.holding(
        caller,
        asked.watch().batch(),
        /* keepsAnswers= */ asked.watch().above() != null,
        () -> workOut(caller, asked, epoch, before));
  }

  private CompletableFuture<WatchEvent> workOut(
      Caller caller, Subscription asked, long epoch, ClientStates before) {
    Watch watch = asked.watch();
    WindowResolver resolver = readers.resolver();
    KeyScope scope = caller.key().scope();
    Window window =
        caller
            .scope()
            .clock()
            .withinHistory(
                resolver.asOf(scope, asked.terms().when(), epoch),
                asked.terms().stepMillis(),
                caller.scope().newest());
    if (watch.above() == null) {
      return batches
          .items(caller, watch.batch(), window)
          .thenApply(items -> requireFew(items, asked, window))
          .thenCompose(items -> text(caller, asked, window, items, Map.of()))
          .thenApply(text -> new WatchEvent(epoch, text, ClientStates.NEW));
    }
    Alerts alerts =
        new Alerts(batches, caller, watch, resolver.asOf(scope, When.NEWEST, epoch), window);
    return batches
        .watched(caller, watch.batch(), window)
        .thenCompose(
            watched ->
                batches
                    .checked(
                        caller, watch.batch(), requireFew(watched.current(), asked, window), window)
                    // Otherwise a calm watch would be refused only when it had its first alert to
                    // send.
                    .thenCompose(items -> batches.checkTimes(caller, items, asked.terms(), window))
                    .thenCompose(items -> changes(asked, alerts, watched, before)));
  }

  private CompletableFuture<WatchEvent> changes(
      Subscription asked, Alerts alerts, WatchedItems watched, ClientStates before) {
    Caller caller = alerts.caller();
    Window window = alerts.window();
    Debounce debounce = asked.watch().debounce();
    if (debounce == null) {
      return alerts
          .of(watched, (at, now) -> alerts.atOnce(watched.current().get(at), now))
          .thenCompose(found -> changes(caller, asked, window, found, before, Recent.NONE));
    }
    DebouncedAlerts debounced =
        new DebouncedAlerts(alerts, debounce, readers, watched.current(), before);
    return debounced
        .readBack()
        .thenCompose(done -> alerts.of(watched, debounced::of))
        .thenCompose(found -> changes(caller, asked, window, found, before, debounced.recent()));
  }

  private CompletableFuture<WatchEvent> changes(
      Caller caller,
      Subscription asked,
      Window window,
      List<Alerts.Found> alerts,
      ClientStates before,
      Recent recent) {
    requireKnownIds(caller, asked.watch(), alerts);
    Map<ItemKey, Alert.States> states = new HashMap<>();
    return caller
        .readOn(alerts.size(), () -> changed(alerts, before, states))
        .thenCompose(
            changed ->
                changed.isEmpty()
                    ? completedFuture(WatchEvent.text(epochs.start(window.newest()), null))
                    : text(caller, asked, window, List.copyOf(changed.keySet()), changed))
        .thenApply(text -> new WatchEvent(window.newest(), text, ClientStates.of(states, recent)));
  }

  /** Those that are news. It also fills in the states that are not calm. */
  private static Map<Batch.Item, Alert> changed(
      List<Alerts.Found> alerts, ClientStates before, Map<ItemKey, Alert.States> states) {
    Map<Batch.Item, Alert> changed = new LinkedHashMap<>();
    for (Alerts.Found found : alerts) {
      Alert.States now = found.alert().states();
      if (!now.equals(Alert.States.CALM)) {
        states.put(found.key(), FEW.intern(now));
      }
      if (before.lacks(found)) {
        changed.put(found.item(), found.alert());
      }
    }
    return changed;
  }

  /** A mistyped id would leave its place with the wrong threshold. */
  private void requireKnownIds(Caller caller, Watch watch, List<Alerts.Found> alerts) {
    if (watch.aboveById().isEmpty()) {
      return;
    }
    Set<String> unknown = new LinkedHashSet<>(watch.aboveById().keySet());
    alerts.forEach(found -> unknown.remove(found.id()));
    if (!unknown.isEmpty() && watch.batch().listed() == null) {
      batches.everyPlace(caller).forEach(place -> unknown.remove(place.publicId()));
    }
    if (!unknown.isEmpty()) {
      throw Problem.invalid(
          Watch.BY_ID,
          "nothing that is watched has the id " + Fields.quote(unknown.iterator().next()));
    }
  }

  private CompletableFuture<byte[]> text(
      Caller caller,
      Subscription asked,
      Window window,
      List<Batch.Item> items,
      Map<Batch.Item, Alert> alerts) {
    BatchWriter writer = new BatchWriter(AnswerFormat.JSON, asked.terms());
    // When a feed dies, every place changes at once, and their counts would fill the key's memory.
    boolean brief = alerts.size() > Limits.MAX_ALERTS_WITH_COUNTS;
    boolean single = asked.watch().single();
    BiFunction<Batch.Item, ItemAnswer, byte[]> write =
        (item, answer) -> {
          ItemAnswer told = (single ? answer.alone() : answer).with(alerts.get(item));
          return brief ? AnswerJson.write(told.brief(), asked.terms()) : writer.write(told);
        };
    Map<Boolean, List<Batch.Item>> byEnded =
        items.stream()
            .collect(partitioningBy(item -> alerts.containsKey(item) && alerts.get(item).ended()));
    Reservation memory = asked.request().memory().another();
    // Any number of places may have ended, so each gets only its present count.
    Window present = readers.resolver().asOf(caller.key().scope(), When.NEWEST, window.newest());
    return batches
        .write(caller, requireNonNull(byEnded.get(false)), asked.terms(), window, memory, write)
        .thenCombine(
            batches.write(
                caller,
                requireNonNull(byEnded.get(true)),
                asked.terms().totals(),
                present,
                memory,
                write),
            (current, ended) -> Stream.concat(current.stream(), ended.stream()).toList())
        .thenCompose(
            texts ->
                caller.join(
                    2 * memory.bytes(),
                    () ->
                        WatchEvent.text(
                            epochs.start(window.newest()),
                            single ? texts.get(0) : writer.join(texts))))
        .whenComplete((text, failure) -> memory.release());
  }

  /** A gateway keeps the earlier days of only so many, and would read more anew in each epoch. */
  private static List<Batch.Item> requireFew(
      List<Batch.Item> items, Subscription asked, Window window) {
    if (items.size() > Limits.MAX_BATCH_ITEMS && (!window.closed() || asked.terms().usual())) {
      throw Problem.invalid(
          "places",
          "there are %d, and the limit is %d in a watch with 'usual' or a future; list fewer at a time"
              .formatted(items.size(), Limits.MAX_BATCH_ITEMS));
    }
    return items;
  }
}
