package throng.gateway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import throng.gateway.question.Debounce;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Watch;
import throng.gateway.read.StorageReaders;
import throng.gateway.read.StoredRange;
import throng.index.forecast.Precedents;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.ManifestPart;
import throng.model.Place;
import throng.protocol.EpochSummary;

/**
 * Tells whether an earlier epoch's alerts come out now as they did when a client got them. A client
 * that resumes names only the epoch, so nothing else says what it holds.
 */
record ReplayCheck(StorageReaders readers, KeyClock clock, Watch watch, long epoch) {
  CompletableFuture<Boolean> isExact() {
    if (watch.debounce() != null && hasLostReadings()) {
      return completedFuture(false);
    }
    boolean forecasts =
        !watch.batch().terms().when().window(clock.epochs(), epoch, "from", "to").closed();
    if (forecasts && (keyHasLostADay() || learnedHourHasExpired() || catalogChangesLater())) {
      return completedFuture(false);
    }
    // An epoch that has no manifest may have lost it to a restore or a declared gap.
    return readers
        .past()
        .summaries(epoch, epoch + 1)
        .thenApply(found -> found.stream().anyMatch(this::noGapWasDeclaredSince));
  }

  /** The first epoch that the states went by. */
  private long since() {
    return watch.debounce() == null
        ? epoch
        : epoch - Debounce.MEMORY_MILLIS / clock.epochs().lengthMillis();
  }

  private boolean hasLostReadings() {
    return since() < readers.follower().range().expiredBefore()
        || since() < clock.earliest(readers.resolver().newest());
  }

  private boolean keyHasLostADay() {
    return clock.daysBefore(since(), since())
        != clock.daysBefore(since(), readers.resolver().newest());
  }

  private boolean learnedHourHasExpired() {
    Epochs epochs = clock.epochs();
    StoredRange range = readers.follower().range();
    Duration reach = Duration.ofDays(Iterables.getLast(Precedents.ALL_DAYS) + 1L);
    long mark = range.expiredBefore() - 1;
    boolean learned =
        mark >= epochs.at(epochs.start(epoch).minus(reach).toEpochMilli())
            || !watch.batch().terms().events().at(epochs, epoch).isEmpty();
    // The mark keeps pace with the newest epoch, and may leap when that begins an hour.
    return range.expiredBefore() != Epochs.NONE
        && learned
        && (hour(epoch) != hour(range.newest())
            || hour(mark - (range.newest() - epoch)) != hour(mark));
  }

  /**
   * A forecast goes by the places, exclusions, rules and time zone that are to come, once they are
   * known.
   */
  private boolean catalogChangesLater() {
    Catalog catalog = readers.follower().catalog();
    return catalog.places().stream().anyMatch(each -> isLater(each.fromSlot(), each.untilSlot()))
        || catalog.sheets().stream().anyMatch(each -> isLater(each.fromSlot(), Place.FOREVER))
        || catalog.get(CatalogPart.PLACE_SHEETS).retired().stream()
            .anyMatch(each -> isLater(each.untilSlot(), Place.FOREVER))
        || catalog.get(CatalogPart.EXCLUSIONS).stream()
            .anyMatch(each -> isLater(each.fromSlot(), each.untilSlot()))
        || catalog.get(CatalogPart.ZONE_CHANGES).stream()
            .anyMatch(each -> isLater(each.fromSlot(), Place.FOREVER))
        || (watch.batch().terms().additions().inPeople()
            && catalog.get(CatalogPart.SCALES).stream()
                .anyMatch(each -> isLater(each.fromSlot(), Place.FOREVER)))
        || catalog.changes().stream().anyMatch(change -> change.from() > epoch);
  }

  private boolean isLater(long fromSlot, long untilSlot) {
    return (untilSlot == Place.FOREVER ? fromSlot : untilSlot) > clock.epochs().slot(epoch);
  }

  private boolean noGapWasDeclaredSince(EpochSummary summary) {
    Catalog catalog = readers.follower().catalog();
    return catalog.gaps().isEmpty()
        || summary
            .totals()
            .parts()
            .get(ManifestPart.CATALOG)
            .filter(stamp -> stamp.version() == catalog.version())
            .isPresent();
  }

  private long hour(long of) {
    return Math.floorDiv(of, readers.follower().frames().epochsPerSpan());
  }
}
