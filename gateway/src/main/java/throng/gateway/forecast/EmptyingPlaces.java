package throng.gateway.forecast;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import throng.gateway.answer.Lessons;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.index.area.AreaException;
import throng.index.counts.Approximation;
import throng.index.forecast.LeavingCrowds;
import throng.index.forecast.LeavingCrowds.Crowd;
import throng.index.forecast.Today;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;

/**
 * Finds the small named places whose people are leaving. A place's own count has far less noise
 * than the cells in it, and so shows that first.
 */
record EmptyingPlaces(Loop loop, StorageReaders readers, EpochSnapshot newest) {
  /** The people of a place with a longer outline are not one crowd. */
  private static final int MAX_OUTLINE_CELLS = 24;

  /** Of each partition's places, so many are read: those that have lost most. */
  private static final int MOST_READ = 32;

  private static final int LEAST_FALL = 60;

  private record Outlined(Place place, Area outline) {}

  /** Those of a partition that have lost people since an epoch, and are doing so steadily. */
  CompletableFuture<List<Crowd>> since(EpochSummary lately, int partition) {

    List<Place> places = readers.follower().places().known().all();
    return Futures.joined(
            Stream.of(lately.epoch(), newest.summary().epoch())
                .map(epoch -> readers.snapshots().block(epoch, partition)))
        .thenCompose(blocks -> loop.offload(() -> fallingMost(places, blocks)))
        .thenCompose(falling -> Futures.joined(falling.stream().map(this::read)));
  }

  private List<Outlined> fallingMost(List<Place> places, List<byte[]> blocks) {
    Map<Integer, Integer> changes = new HashMap<>();
    for (byte[] bytes : blocks) {
      PlaceBlock block = PlaceBlock.decode(bytes);
      int sign = block.epoch() == newest.summary().epoch() ? 1 : -1;
      block
          .entries()
          .forEach(own -> changes.merge(own.place(), sign * own.present(), Integer::sum));
    }
    return places.stream()
        .filter(place -> changes.getOrDefault(place.id(), 0) < -LEAST_FALL)
        .sorted(Comparator.comparingInt(place -> changes.getOrDefault(place.id(), 0)))
        .flatMap(place -> outlined(place).stream())
        .filter(each -> each.outline.outlineCells() <= MAX_OUTLINE_CELLS)
        .limit(MOST_READ)
        .toList();
  }

  private Optional<Outlined> outlined(Place place) {
    try {
      return Optional.of(new Outlined(place, Area.of(newest.frame(), place)));
    } catch (AreaException e) {
      // The service area has been moved off it.
      return Optional.empty();
    }
  }

  private CompletableFuture<List<Crowd>> read(Outlined each) {
    Epochs epochs = newest.frame().epochs();
    long now = newest.summary().epoch();
    long from = Math.max(readers.follower().range().oldest(), now - epochs.perSlot());
    PlaceHours hours = readers.places().open(each.place);
    return readers
        .places()
        .read(hours, from, now + 1, ForecastReader.TIMEOUTS)
        .thenApply(
            summaries -> {
              Map<Long, Double> people = new HashMap<>();
              summaries.stream()
                  .filter(at -> at.totals().hasRulesOf(newest.summary().totals()))
                  .forEach(
                      at -> people.put(at.epoch(), Lessons.of(each.outline, hours, at).people()));
              double present = people.getOrDefault(now, Double.NaN);
              if (Double.isNaN(present)) {
                return List.of();
              }
              Today today =
                  new Today(
                      epochs,
                      now,
                      Approximation.normal(present, 0),
                      epoch -> people.getOrDefault(epoch, Double.NaN));
              return List.of(LeavingCrowds.InPlace.of(each.outline.shape(), today));
            });
  }
}
