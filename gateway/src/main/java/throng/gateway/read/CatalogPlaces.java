package throng.gateway.read;

import com.google.common.base.Equivalence;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.memory.HeapAccount;
import throng.gateway.question.Problem;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.PlaceDirectory;
import throng.model.Role;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.protocol.sheets.SheetLibrary;

/**
 * All places of the newest catalog. While its sheets are being fetched, it gives the places that it
 * had, as a gateway that has yet to hear of the catalog would, until the change takes effect.
 */
public final class CatalogPlaces {
  private static final long POLL_MILLIS = 500;

  /** A place and its entries in the directory, without its texts. */
  private static final int BYTES_PER_PLACE = 500;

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

  /** Throws a {@link Problem} if it lacks a place that is counted by now. */
  public PlaceDirectory directory() {
    if (!isUsable()) {
      throw Problem.unavailable("this gateway can't answer that yet: " + problem);
    }
    return directory;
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
        library.places(catalog).thenCompose(all -> loop.offload(() -> new PlaceDirectory(all))),
        made -> {
          keep(made);
          loaded = catalog;
          compared = null;
          again();
        },
        failure -> {
          problem = String.valueOf(failure.getMessage());
          loop.schedule(POLL_MILLIS, this::again);
        });
  }

  private void keep(PlaceDirectory made) {
    directory = made;
    heap.unpin(pinnedBytes);
    pinnedBytes =
        made.all().stream()
            .mapToLong(place -> BYTES_PER_PLACE + place.shape().length() + place.name().length())
            .sum();
    heap.pin(pinnedBytes);
  }

  private void again() {
    loading = false;
    refresh();
  }
}
