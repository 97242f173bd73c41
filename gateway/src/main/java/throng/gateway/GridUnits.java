package throng.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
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
import throng.gateway.scale.PhoneShares;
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

  /**
   * {@code finish} runs off the loop.
   *
   * @param maps gives that of any part of the window, which a change of scale needs
   */
  <T> CompletableFuture<T> write(
      Caller caller,
      Window window,
      GridAnswer grid,
      Function<Window, CompletableFuture<GridAnswer>> maps,
      Function<GridInUnit, T> finish) {
    if (!asked.inPeople()) {
      return statesUnit(window, grid)
          .thenCompose(
              stated -> caller.readOn(() -> finish.apply(GridInUnit.inPhones(grid, stated))));
    }
    List<Scales.Stretch> stretches = scales.in(window);
    List<GridAnswer> parts = new ArrayList<>();
    CompletableFuture<?> read = completedFuture(null);
    for (Scales.Stretch each : stretches.size() > 1 ? stretches : List.<Scales.Stretch>of()) {
      read = read.thenCompose(done -> maps.apply(each.window())).thenAccept(parts::add);
    }
    return read.thenCompose(
        done ->
            caller.readOn(
                () ->
                    finish.apply(
                        GridInUnit.inPeople(grid, question.raster(), factors(stretches, parts)))));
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

  /** Across a change, each cell's is weighted by its phones on each side. */
  private List<Factor> factors(List<Scales.Stretch> stretches, List<GridAnswer> parts) {
    List<List<Factor>> each = stretches.stream().map(some -> factors(some.zoning())).toList();
    if (parts.isEmpty()) {
      return each.get(0);
    }
    int columns = question.raster().columns();
    List<Factor> cells = new ArrayList<>();
    for (int cell = 0; cell < question.cells(); cell++) {
      List<PhoneShares.Share> shares = new ArrayList<>();
      for (int at = 0; at < parts.size(); at++) {
        long epochs = stretches.get(at).window().length();
        shares.add(
            parts.get(at).share(cell % columns, cell / columns, each.get(at).get(cell), epochs));
      }
      cells.add(PhoneShares.of(shares));
    }
    return cells;
  }

  private List<Factor> factors(Zoning zoning) {
    if (!zoning.equals(last)) {
      GeometryFactory shapes = new GeometryFactory();
      last = zoning;
      lastFactors =
          IntStream.range(0, question.cells())
              .mapToObj(cell -> zoning.byGround(() -> shapes.toGeometry(question.square(cell))))
              .toList();
    }
    return lastFactors;
  }
}
