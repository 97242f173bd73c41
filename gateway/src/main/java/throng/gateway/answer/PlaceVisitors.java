package throng.gateway.answer;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Window;
import throng.gateway.read.PlaceHours;
import throng.index.area.Area;
import throng.index.places.PlaceAnswer;
import throng.index.places.PlaceAnswers;
import throng.index.places.PlaceSample;
import throng.model.Epochs;

/**
 * A place's different visitors in a window.
 *
 * @param first the first epoch in which it was counted
 * @param there those of them who were present then
 * @param left those who were in its last
 */
public record PlaceVisitors(PlaceAnswer all, long first, PlaceAnswer there, PlaceAnswer left) {
  /**
   * Those of some windows, whose hours have been read; none where the place was not counted. A long
   * window's days are counted side by side.
   */
  public static CompletableFuture<List<Optional<PlaceVisitors>>> count(
      Area outline, PlaceHours hours, List<Window> windows, QuestionWorker worker) {
    Supplier<PlaceAnswers> place = () -> PlaceEstimator.answers(outline, hours.forAnotherThread());
    long day = (long) Epochs.SLOTS_PER_DAY * outline.frame().epochs().perSlot();
    if (windows.isEmpty() || windows.get(0).length() <= 2 * day) {
      return worker.map(windows, place, PlaceVisitors::of);
    }
    Window longest = windows.get(0);
    return worker
        .compute(() -> place.get().parts(longest.first(), longest.end()))
        .thenCompose(parts -> worker.map(parts, 1, place, PlaceAnswers::count))
        .thenCompose(parts -> worker.compute(() -> of(place.get(), longest, parts)))
        .thenCombine(
            worker.map(windows.subList(1, windows.size()), place, PlaceVisitors::of),
            (first, others) -> Stream.concat(Stream.of(first), others.stream()).toList());
  }

  /** Those of one window, on this thread. */
  public static Optional<PlaceVisitors> of(Area outline, PlaceHours hours, Window window) {
    return of(PlaceEstimator.answers(outline, hours), window);
  }

  private static Optional<PlaceVisitors> of(PlaceAnswers place, Window window) {
    return of(
        place,
        window,
        place.parts(window.first(), window.end()).stream().map(place::count).toList());
  }

  private static Optional<PlaceVisitors> of(
      PlaceAnswers place, Window window, List<PlaceAnswers.Counted> parts) {
    if (parts.isEmpty()) {
      return Optional.empty();
    }
    PlaceSample first = parts.get(0).part().first();
    return Optional.of(
        new PlaceVisitors(
            place.join(parts),
            first.epoch(),
            place.presentOnceSettled(first, window.end()),
            place.present(Iterables.getLast(parts).part().last())));
  }
}
