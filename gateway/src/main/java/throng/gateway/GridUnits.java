package throng.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.GeometryFactory;
import throng.gateway.answer.Extras;
import throng.gateway.answer.GridAnswer;
import throng.gateway.answer.GridInUnit;
import throng.gateway.partner.Caller;
import throng.gateway.question.Additions;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.Window;
import throng.gateway.read.StorageReaders;
import throng.gateway.scale.Factor;
import throng.gateway.scale.Scales;
import throng.gateway.scale.Zoning;

/** Puts the maps of one request into its unit, one after another. Use it on the loop. */
final class GridUnits {
  private final StorageReaders readers;
  private final Scales scales;
  private final GridQuestion question;
  private final Additions asked;

  /** The cells' factors under the scale that was used last. Most steps have the same. */
  private @Nullable Zoning last;

  private List<Factor> lastFactors = List.of();

  /** Throws a problem if it is asked for people, and there is no scale. */
  GridUnits(StorageReaders readers, Scales scales, GridQuestion question, Additions asked) {
    this.readers = readers;
    this.scales = asked.inPeople() ? scales.required() : scales;
    this.question = question;
    this.asked = asked;
  }

  /** {@code finish} runs off the loop. */
  <T> CompletableFuture<T> write(
      Caller caller, Window window, GridAnswer grid, Function<GridInUnit, T> finish) {
    return statesUnit(window, grid)
        .thenCompose(
            stated ->
                caller.readOn(
                    () ->
                        finish.apply(
                            asked.inPeople()
                                ? GridInUnit.inPeople(grid, question.raster(), factors(window))
                                : GridInUnit.inPhones(grid, stated))));
  }

  /** By the rule of {@link Extras}. */
  private CompletableFuture<Boolean> statesUnit(Window window, GridAnswer grid) {
    if (asked.any() || grid.period() != null) {
      return completedFuture(asked.any() || requireNonNull(grid.period()).completeShare() != null);
    }
    return readers
        .snapshots()
        .find(Math.min(window.first(), window.newest()))
        .thenApply(
            found ->
                found
                    .filter(epoch -> epoch.summary().totals().estimator() >= Extras.FIRST_ESTIMATOR)
                    .isPresent());
  }

  private List<Factor> factors(Window window) {
    List<Scales.Stretch> stretches = scales.in(window);
    Zoning only = stretches.size() == 1 ? stretches.get(0).zoning() : null;
    if (only == null || !only.equals(last)) {
      GeometryFactory shapes = new GeometryFactory();
      last = only;
      lastFactors =
          IntStream.range(0, question.cells())
              .mapToObj(
                  cell ->
                      Scales.byGround(() -> shapes.toGeometry(question.square(cell)), stretches))
              .toList();
    }
    return lastFactors;
  }
}
