package throng.gateway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import throng.gateway.answer.Alert;
import throng.gateway.answer.Answer;
import throng.gateway.answer.Estimate;
import throng.gateway.answer.ItemAnswer;
import throng.gateway.question.Batch;
import throng.gateway.question.Debounce;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Problem;
import throng.gateway.question.When;
import throng.gateway.question.Window;
import throng.gateway.read.StorageReaders;
import throng.model.Place;
import throng.model.PlaceDirectory;

/** One event's alerts, for a watch that has {@code clear}, {@code for} or {@code hold}. */
final class DebouncedAlerts {
  /** A forecast changes little in an epoch, and a new watch has to make its earlier ones again. */
  private static final long FORECAST_STRIDE_MILLIS = Duration.ofMinutes(1).toMillis();

  /** Further back, a series of each place is cheaper than a sweep of each epoch. */
  private static final int MOST_SWEPT_EPOCHS = 12;

  private final Alerts alerts;
  private final Debounce debounce;
  private final StorageReaders readers;
  private final KeyClock clock;
  private final ClientStates before;
  private final Recent recent;
  private final List<Batch.Item> items;

  /** By epoch, what sweeps of the last few have of each item. */
  private final Map<Long, List<Optional<Reading>>> swept = new HashMap<>();

  private final Track present;
  private final Track forecast;

  DebouncedAlerts(
      Alerts alerts,
      Debounce debounce,
      StorageReaders readers,
      List<Batch.Item> items,
      ClientStates before) {
    this.alerts = alerts;
    this.debounce = debounce;
    this.readers = readers;
    this.before = before;
    this.items = items;
    clock = alerts.caller().scope().clock();
    recent = before.recent().validFor(readers.follower(), items);
    long epoch = alerts.window().newest();
    long earliest =
        Math.max(
            clock.earliest(alerts.caller().scope().newest()),
            readers.follower().range().expiredBefore());
    present = new Track(debounce, clock, 0, epoch, earliest, recent.present());
    forecast =
        new Track(debounce, clock, FORECAST_STRIDE_MILLIS, epoch, earliest, recent.forecast());
  }

  /** Once every item has its alert. */
  Recent recent() {
    return new Recent(
        recent.stamp(),
        present.kept(),
        alerts.window().closed() ? Track.Kept.NONE : forecast.kept());
  }

  /** Sweeps the earlier epochs that every item needs, where no readings were kept. */
  CompletableFuture<?> readBack() {
    CompletableFuture<?> read = completedFuture(null);
    int lacking = clock.isCoarse() ? 0 : present.lackedByAll();
    for (int back = 1; back <= lacking && lacking <= MOST_SWEPT_EPOCHS; back++) {
      long epoch = alerts.window().newest() - back;
      read =
          read.thenCompose(
                  done ->
                      alerts.swept(
                          items, readers.resolver().asOf(clock.scope(), When.NEWEST, epoch)))
              .thenCompose(
                  answers -> alerts.caller().readOn(answers.size(), () -> readings(answers)))
              .thenAccept(readings -> swept.put(epoch, readings));
    }
    // Each item then asks for itself, and finds out whether that is a fault.
    return read.handle((done, failure) -> done);
  }

  private List<Optional<Reading>> readings(List<Optional<ItemAnswer>> answers) {
    return answers.stream().map(each -> each.map(this::reading)).toList();
  }

  private Reading reading(ItemAnswer item) {
    BigDecimal above = alerts.threshold(Objects.requireNonNull(item.id()));
    return Reading.of(Alert.Figure.of(item.answer()), above, debounce.clearOf(above));
  }

  CompletableFuture<Alerts.Found> of(int index, ItemAnswer now) {
    return new Item(index, now).alert();
  }

  /** When a place joined {@code "*"}. Its ground's earlier counts are far less exact. */
  private long firstSlot(String id) {
    if (alerts.watch().batch().listed() != null) {
      return Place.ALWAYS;
    }
    PlaceDirectory places = readers.follower().places().directory();
    return places.find(id).stream()
        .flatMap(place -> places.drawings(place).stream())
        .mapToLong(Place::fromSlot)
        .min()
        .orElse(Place.ALWAYS);
  }

  private final class Item {
    final int index;
    final Batch.Item item;
    final Answer now;
    final String id;
    final BigDecimal above;
    final BigDecimal clear;

    Item(int index, ItemAnswer now) {
      this.index = index;
      item = items.get(index);
      this.now = now.answer();
      id = Objects.requireNonNull(now.id());
      above = alerts.threshold(id);
      clear = debounce.clearOf(above);
    }

    CompletableFuture<Alerts.Found> alert() {
      ItemKey key = new ItemKey(item.path(), id);
      return present
          .state(key, this::counts)
          .thenApply(decided -> Alert.Level.of(now, above).in(decided.state(), decided.lacks()))
          .thenCompose(
              level ->
                  alerts.window().closed()
                      ? completedFuture(new Alerts.Found(item, id, new Alert(above, level, null)))
                      : forecast
                          .state(key, (epoch, most) -> forecastAsOf(epoch))
                          .thenCompose(decided -> withForecast(level, decided.state())));
    }

    /** Only an alert that is sent needs the newest forecast's figure. */
    CompletableFuture<Alerts.Found> withForecast(Alert.Level level, Alert.State state) {
      Function<Alert.Level, Alerts.Found> found =
          later -> new Alerts.Found(item, id, new Alert(above, level, later));
      Alerts.Found bare = found.apply(new Alert.Level(state, Estimate.UNKNOWN, null, Set.of()));
      return before.lacks(bare)
          ? alerts
              .ask(item, alerts.window().predictedPart())
              .thenApply(
                  later -> found.apply(Alert.Level.of(later.answer(), above).in(state, Set.of())))
          : completedFuture(bare);
    }

    /** The epochs, up to and with this one, for which it has been watched. */
    long watchedEpochs(long epoch) {
      return epoch + 1 - firstSlot(id) * clock.epochs().perSlot();
    }

    CompletableFuture<List<Reading>> counts(long epoch, int wanted) {
      if (epoch == alerts.window().newest()) {
        return completedFuture(reading(now));
      }
      List<Optional<Reading>> all = swept.get(epoch);
      Reading known = all == null ? null : all.get(index).orElse(null);
      if (known != null) {
        return completedFuture(List.of(known));
      }
      int most = (int) Math.max(1, Math.min(wanted, watchedEpochs(epoch)));
      // A step's point has its mean, and an alert goes by its peak.
      if (clock.isCoarse()) {
        return asOf(When.NEWEST, epoch, 1, step -> one(step));
      }
      return asOf(
          When.NEWEST,
          epoch,
          most,
          last ->
              alerts
                  .askByEpoch(item, new Window(epoch + 1 - most, epoch + 1, epoch))
                  .thenApply(series -> readings(series.answer())));
    }

    CompletableFuture<List<Reading>> forecastAsOf(long epoch) {
      return asOf(
          alerts.watch().batch().terms().when(),
          epoch,
          1,
          window ->
              window.closed()
                  ? completedFuture(List.of(Reading.CALM))
                  : one(window.predictedPart()));
    }

    /**
     * Where it was not yet watched, or the question could not have been asked, it raised nothing.
     */
    CompletableFuture<List<Reading>> asOf(
        When when, long epoch, int count, Function<Window, CompletableFuture<List<Reading>>> ask) {
      CompletableFuture<List<Reading>> calm =
          completedFuture(Collections.nCopies(count, Reading.CALM));
      if (epoch < alerts.window().newest() && watchedEpochs(epoch) <= 0) {
        return calm;
      }
      return completedFuture(when)
          .thenCompose(same -> ask.apply(readers.resolver().asOf(clock.scope(), when, epoch)))
          .exceptionallyCompose(
              failure ->
                  switch (Problem.of(failure).kind()) {
                    case INVALID, OUTSIDE, FORBIDDEN, EXPIRED -> calm;
                    default -> failedFuture(failure);
                  });
    }

    CompletableFuture<List<Reading>> one(Window window) {
      return alerts.ask(item, window).thenApply(asked -> reading(asked.answer()));
    }

    List<Reading> reading(Answer answer) {
      return List.of(Reading.of(Alert.Figure.of(answer), above, clear));
    }

    List<Reading> readings(Answer series) {
      return Lists.reverse(Objects.requireNonNull(series.series())).stream()
          .map(point -> Reading.of(Alert.Figure.of(point, series.clipped()), above, clear))
          .toList();
    }
  }
}
