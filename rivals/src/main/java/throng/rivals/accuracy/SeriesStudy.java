package throng.rivals.accuracy;

import static throng.rivals.accuracy.Population.EPOCHS;
import static throng.rivals.accuracy.Population.EPOCHS_A_MINUTE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import throng.index.counts.Approximation;
import throng.index.forecast.Event;
import throng.index.forecast.Experience;
import throng.index.forecast.Forecast;
import throng.index.forecast.Precedents;

/**
 * Scores the forecast on measured series, every half hour. Its arguments are files of {@code
 * time,place,count}. Beside {@code NAME.csv} there may be a {@code NAME-events.csv}, of {@code
 * place,start,end}.
 */
public final class SeriesStudy {
  private static final List<Integer> MINUTES_AHEAD = List.of(15, 60);
  private static final long ASKED_MILLIS = Duration.ofMinutes(30).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** To see what a new place gets, each loses its history so often. */
  private static final int LIFE_DAYS = 15;

  /** A blank place fills if it has so many an hour later. */
  private static final double FILLED = 200;

  /** One forecast of each horizon, and what came. */
  private record Asked(double now, List<Approximation> forecasts, List<Double> truths) {}

  private final MarkdownTable table =
      new MarkdownTable(
          "Measured series, 15 / 60 minutes ahead",
          "Series",
          "When",
          "Forecasts",
          "Error, over that of the same as now",
          "In range",
          "Width",
          "Interval score");

  private SeriesStudy() {}

  public static void main(String[] files) throws IOException {
    SeriesStudy study = new SeriesStudy();
    for (String file : files) {
      study.add(Path.of(file));
    }
    System.out.println(study.table);
  }

  private void add(Path file) throws IOException {
    String name = MoreFiles.getNameWithoutExtension(file);
    List<Trial> trials = RealSeries.read(file).stream().map(Trial::new).toList();
    add(name, "with weeks of history", trials, Trial::withHistory);
    add(name, "blank, and about to fill", trials, Trial::aboutToFill);
    for (int[] days : new int[][] {{1, 1}, {2, 2}, {3, 7}}) {
      add(
          name,
          days[0] == days[1] ? "on day " + days[0] : "on days %d to %d".formatted(days[0], days[1]),
          trials,
          trial -> trial.onDays(days[0], days[1]));
    }
    add(name, "filling, on day 1", trials, Trial::firstFilling);
    Path declared = file.resolveSibling(name + "-events.csv");
    if (Files.exists(declared)) {
      List<Event> events =
          RealSeries.table(declared).stream()
              .map(row -> new Event(instant(row[1]), instant(row[2])))
              .toList();
      add(name, "around events, told nothing", trials, trial -> trial.around(events, 0));
      add(name, "around events, told of one earlier", trials, trial -> trial.around(events, 1));
      add(name, "around events, declared", trials, trial -> trial.around(events, events.size()));
    }
  }

  private void add(String name, String when, List<Trial> trials, Function<Trial, List<Asked>> ask) {
    List<Asked> all = trials.stream().flatMap(trial -> ask.apply(trial).stream()).toList();
    if (!all.isEmpty()) {
      table.add(
          name,
          when,
          all.size(),
          each(
              "%.2f",
              at ->
                  mean(all, a -> Math.abs(a.forecasts.get(at).value() - a.truths.get(at)))
                      / mean(all, a -> Math.abs(a.now - a.truths.get(at)))),
          each("%.0f%%", at -> mean(all, a -> miss(a, at) == 0 ? 100 : 0)),
          each("%.0f", at -> mean(all, a -> width(a, at))),
          each("%.0f", at -> mean(all, a -> width(a, at) + 20 * miss(a, at))));
    }
  }

  private static double width(Asked asked, int at) {
    return asked.forecasts.get(at).high() - Math.max(0, asked.forecasts.get(at).low());
  }

  private static double miss(Asked asked, int at) {
    Approximation forecast = asked.forecasts.get(at);
    double truth = asked.truths.get(at);
    return Math.max(
        0, Math.max(Math.round(forecast.low()) - truth, truth - Math.round(forecast.high())));
  }

  private static double mean(List<Asked> all, ToDoubleFunction<Asked> figure) {
    return all.stream().mapToDouble(figure).average().orElseThrow();
  }

  private static String each(String format, IntToDoubleFunction figure) {
    return IntStream.range(0, MINUTES_AHEAD.size())
        .mapToObj(at -> String.format(Locale.ROOT, format, figure.applyAsDouble(at)))
        .collect(Collectors.joining(" / "));
  }

  private static Instant instant(String time) {
    return Instant.ofEpochMilli(RealSeries.millis(time));
  }

  /** The questions about one place. */
  private static final class Trial {
    private final RealSeries series;
    private final long midnight;
    private final Map<Long, Double> bySlot = new ConcurrentHashMap<>();

    Trial(RealSeries series) {
      this.series = series;
      midnight = series.firstMillis() / DAY_MILLIS * DAY_MILLIS;
    }

    List<Asked> withHistory() {
      return ask(
          time -> hasHistory(time) && !isBlank(time), Long.MAX_VALUE, now -> Optional.empty());
    }

    List<Asked> aboutToFill() {
      return ask(
          time -> hasHistory(time) && isBlank(time) && truth(time, 60) >= FILLED,
          Long.MAX_VALUE,
          now -> Optional.empty());
    }

    List<Asked> onDays(int first, int last) {
      return ask(
          time -> {
            long day = (time - midnight) / DAY_MILLIS % LIFE_DAYS + 1;
            return first <= day && day <= last && !isBlank(time);
          },
          LIFE_DAYS * DAY_MILLIS,
          now -> Optional.empty());
    }

    /** Every day is taken as a first. In roots, it rose by 2 in 15 minutes and by 3 in 30. */
    List<Asked> firstFilling() {
      return ask(
          time -> rise(time, 15) > 2 && rise(time, 30) > 3, DAY_MILLIS, now -> Optional.empty());
    }

    private double rise(long time, int minutes) {
      long newest = EPOCHS.at(time) - 1;
      return Math.sqrt(series.people(newest))
          - Math.sqrt(series.people(newest - (long) minutes * EPOCHS_A_MINUTE));
    }

    /** Takes how many of the earlier ones are declared. */
    List<Asked> around(List<Event> events, int declared) {
      return ask(
          time ->
              hasHistory(time)
                  && !isBlank(time)
                  && Precedents.events(Instant.ofEpochMilli(time), events).isPresent(),
          Long.MAX_VALUE,
          now ->
              Precedents.events(now, events)
                  .filter(all -> declared > 0)
                  .map(all -> all.latest(declared))
                  .map(
                      all ->
                          all.withPatterns(
                              now.truncatedTo(ChronoUnit.HOURS),
                              ZoneOffset.UTC,
                              events,
                              Precedents.ALL_DAYS.size())));
    }

    /** Four weeks, or two in a short series. */
    private boolean hasHistory(long time) {
      long days = series.rows().lastKey() - midnight > 35 * DAY_MILLIS ? 28 : 14;
      return time - midnight >= days * DAY_MILLIS;
    }

    private boolean isBlank(long time) {
      return series.stored(EPOCHS.at(time) - 1).isBlank();
    }

    private double truth(long time, int minutesLater) {
      return series.truth(EPOCHS.at(time) - 1 + (long) minutesLater * EPOCHS_A_MINUTE);
    }

    /** Only at a row's own time, so that the straight line to the next row shows no future. */
    private List<Asked> ask(
        LongPredicate when, long lifeMillis, Function<Instant, Optional<Precedents>> events) {
      return new ArrayList<>(series.rows().keySet())
          .parallelStream()
              .filter(time -> time % ASKED_MILLIS == 0 && when.test(time))
              .filter(time -> MINUTES_AHEAD.stream().allMatch(at -> truth(time, at) >= 0))
              .map(time -> ask(time, time - (time - midnight) % lifeMillis, events))
              .toList();
    }

    private Asked ask(long time, long born, Function<Instant, Optional<Precedents>> events) {
      long newest = EPOCHS.at(time) - 1;
      LongToDoubleFunction people =
          epoch ->
              EPOCHS.startMillis(epoch) < born || epoch > newest
                  ? Double.NaN
                  : epoch % EPOCHS.perSlot() == 0
                      ? bySlot.computeIfAbsent(epoch, series::people)
                      : series.people(epoch);
      Instant hour = Experience.hourOf(EPOCHS, newest);
      Precedents precedents =
          events
              .apply(EPOCHS.start(newest))
              .orElseGet(() -> Precedents.days(hour, ZoneOffset.UTC, Precedents.ALL_DAYS))
              .within(time - born + DAY_MILLIS);
      Approximation now = series.estimate(newest);
      Forecast forecast = PlaceForecasts.of(newest, now, people, precedents);
      return new Asked(
          now.value(),
          MINUTES_AHEAD.stream()
              .map(minutes -> forecast.estimate(newest + (long) minutes * EPOCHS_A_MINUTE))
              .toList(),
          MINUTES_AHEAD.stream().map(minutes -> truth(time, minutes)).toList());
    }
  }
}
