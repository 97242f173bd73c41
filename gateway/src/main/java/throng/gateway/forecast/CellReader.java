package throng.gateway.forecast;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.LongToDoubleFunction;
import throng.gateway.answer.ForecastInputs.Recent;
import throng.gateway.answer.GridPast;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.QuestionWorker;
import throng.index.area.Area;
import throng.index.forecast.Experience;
import throng.index.forecast.Precedents;

/**
 * Reads, for the cells of a heat map that change most, all the past that a question about each
 * would have. Their forecasts are then the same as its.
 *
 * @param kinds the precedents of such a question
 * @param charge takes the cost of what this gateway has yet to read
 */
record CellReader(
    ForecastReader reader,
    int history,
    long newest,
    List<TrainingSet> kinds,
    QuestionWorker worker,
    DoubleConsumer charge) {
  private static final int MOST_CELLS = 64;

  /** The earlier days of all those cells together: twelve weeks for each of eight. */
  private static final int MOST_DAYS = 8 * Precedents.ALL_DAYS.size();

  CompletableFuture<GridPast> addTo(GridPast past, GridQuestion question) {
    int days = kinds.stream().mapToInt(kind -> kind.precedents.all().size()).reduce(1, Math::max);
    int most = Math.min(MOST_CELLS, MOST_DAYS / days);
    return worker
        .offLoop()
        .compute(() -> Maps.toMap(past.changingMost(most), cell -> covered(question, cell)))
        .thenCompose(this::read)
        .thenApply(past::with);
  }

  private CompletableFuture<Map<Integer, GridPast.Cell>> read(Map<Integer, Area> areas) {
    return Futures.values(ImmutableMap.copyOf(Maps.transformValues(areas, this::read)));
  }

  private static Area covered(GridQuestion question, int cell) {
    Area area = question.area(cell);
    area.cover();
    return area;
  }

  private CompletableFuture<GridPast.Cell> read(Area area) {
    Subject subject = Subject.of(area, null, history);
    charge.accept(1 + reader.cost(subject, kinds, newest));
    CompletableFuture<Recent> recent = reader.recent(subject, newest, worker);
    CompletableFuture<Experience> experience = reader.experience(subject, kinds, newest, worker);
    CompletableFuture<LongToDoubleFunction> today =
        reader.today(subject, experience, newest, worker);
    return CompletableFuture.allOf(recent, today, experience)
        .thenApply(
            done ->
                new GridPast.Cell(area, recent.join().cells(), today.join(), experience.join()));
  }
}
