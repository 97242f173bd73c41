package throng.gateway.read;

import com.google.common.base.Equivalence;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.memory.HeapAccount;
import throng.gateway.question.Problem;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.PlaceDirectory;
import throng.model.PlaceSheet;
import throng.model.Role;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.protocol.sheets.SheetLibrary;

/**
 * All places of the newest catalog. While its sheets are being fetched, it gives the places that it
 * had, as a gateway that has yet to hear of the catalog would, until the change takes effect. While
 * a sheet can't be had, it still knows the places of the others.
 */
public final class CatalogPlaces {
  private static final long POLL_MILLIS = 500;

  /** A place and its entries in the directory, without its texts. */
  private static final int BYTES_PER_PLACE = 500;

  /** The places that could be had of a catalog's. */
  private record Some(Catalog catalog, List<PlaceSheet> missing, PlaceDirectory directory) {}

  private final Loop loop;
  private final HeapAccount heap;
  private final Epochs epochs;
  private final SheetLibrary library;
  private final Supplier<Catalog> newest;
  private final LongSupplier newestEpoch;
  private PlaceDirectory directory = new PlaceDirectory(List.of());

  /** The catalog whose places the directory has. */
  private @Nullable Catalog loaded;

  /** A later catalog, and a slot through which it was found to have the same places. */
  private @Nullable Catalog compared;

  private long sameThrough;
  private @Nullable Some some;
  private long pinnedBytes;
  private boolean loading;
  private String problem = "it is reading the named places";

  CatalogPlaces(
      NodeContext context, HeapAccount heap, Supplier<Catalog> newest, LongSupplier newestEpoch) {
    this.heap = heap;
    loop = context.loop();
    epochs = context.settings().parameters().epochs();
    library = new SheetLibrary(loop, context.network(), null, Role.STORAGE);
    this.newest = newest;
    this.newestEpoch = newestEpoch;
  }

  /** Fails as {@link #requireUsable} does. */
  public PlaceDirectory directory() {
    requireUsable();
    return directory;
  }

  /** Throws a {@link Problem} if it lacks a place that is counted by now. */
  public void requireUsable() {
    if (!isUsable()) {
      throw Problem.unavailable("this gateway can't answer that yet: " + problem);
    }
  }

  /**
   * As {@link #directory}, but it may lack the places of a sheet unless it {@link #isUsable}. A
   * drawing that it has is then the right one only for the slots in which it is counted.
   */
  public PlaceDirectory known() {
    return isUsable() || some == null || !hasSome() ? directory() : some.directory;
  }

  /** Whether {@link #known} gives any. */
  public boolean isReady() {
    return isUsable() || hasSome();
  }

  private boolean hasSome() {
    return some != null && some.catalog.hasPlacesOf(newest.get());
  }

  /** Why it does not have every place of the newest catalog. */
  public Optional<String> problem() {
    return refresh() ? Optional.empty() : Optional.of(problem);
  }

  public boolean isUsable() {
    if (refresh()) {
      return true;
    }
    Catalog catalog = newest.get();
    long epoch = newestEpoch.getAsLong();
    long slot = epoch == Epochs.NONE ? Long.MAX_VALUE : epochs.slot(epoch);
    if (!Equivalence.identity().equivalent(compared, catalog) || slot > sameThrough) {
      if (loaded == null || !catalog.hasPlacesOf(loaded, slot)) {
        return false;
      }
      compared = catalog;
      sameThrough = slot;
    }
    return true;
  }

  /** Returns whether it has the newest catalog's places, and otherwise sees that they will come. */
  boolean refresh() {
    Catalog catalog = newest.get();
    if (loaded != null && loaded.hasPlacesOf(catalog)) {
      // Lists that are only equal would be compared place by place in every call.
      loaded = catalog;
      return true;
    }
    if (catalog.sheets().isEmpty()) {
      keep(new PlaceDirectory(catalog.places()));
      loaded = catalog;
      return true;
    }
    if (!loading) {
      load(catalog);
    }
    return false;
  }

  private void load(Catalog catalog) {
    loading = true;
    loop.when(
        library.read(catalog).thenCompose(this::index),
        made -> {
          if (made.missing.isEmpty()) {
            keep(made.directory);
            loaded = catalog;
            compared = null;
            again();
          } else {
            some = made;
            pin();
            problem = SheetLibrary.lack();
            loop.schedule(POLL_MILLIS, this::again);
          }
        },
        failure -> {
          problem = String.valueOf(failure.getMessage());
          loop.schedule(POLL_MILLIS, this::again);
        });
  }

  private CompletableFuture<Some> index(SheetLibrary.Reading reading) {
    if (some != null
        && some.missing.equals(reading.missing())
        && some.catalog.hasPlacesOf(reading.catalog())) {
      return CompletableFuture.completedFuture(some);
    }
    return loop.offload(
        () -> new Some(reading.catalog(), reading.missing(), new PlaceDirectory(reading.places())));
  }

  private void keep(PlaceDirectory made) {
    directory = made;
    some = null;
    pin();
  }

  private void pin() {
    heap.unpin(pinnedBytes);
    pinnedBytes = bytes(directory) + (some == null ? 0 : bytes(some.directory));
    heap.pin(pinnedBytes);
  }

  private static long bytes(PlaceDirectory places) {
    return places.all().stream()
        .mapToLong(place -> BYTES_PER_PLACE + place.shape().length() + place.name().length())
        .sum();
  }

  private void again() {
    loading = false;
    refresh();
  }
}
