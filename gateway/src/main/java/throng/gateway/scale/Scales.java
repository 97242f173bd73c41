package throng.gateway.scale;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import throng.gateway.question.Problem;
import throng.gateway.question.Unit;
import throng.gateway.question.Window;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.ScaleChange;

/**
 * One catalog's scales. A scale begins only in a later slot, and the first also serves all before
 * it, so a closed window has the same ones in every later catalog. Threads may share it.
 */
public final class Scales {
  /** The epochs of a window that have one scale. */
  public record Stretch(Window window, Zoning zoning) {}

  private final Epochs epochs;
  private final List<ScaleChange> changes;
  private final NavigableMap<Long, Zoning> bySlot = new TreeMap<>();

  private Scales(Epochs epochs, List<ScaleChange> changes) {
    this.epochs = epochs;
    this.changes = changes;
    for (int i = 0; i < changes.size(); i++) {
      ScaleChange change = changes.get(i);
      bySlot.put(
          i == 0 ? Long.MIN_VALUE : change.fromSlot(),
          new Zoning(change, ScaleChange.zonesAfter(changes.subList(0, i + 1))));
    }
  }

  /** Gives those of the newest catalog, on the loop. They are kept while it has the same. */
  public static Supplier<Scales> following(Epochs epochs, Supplier<Catalog> catalog) {
    AtomicReference<Scales> last = new AtomicReference<>(new Scales(epochs, List.of()));
    AtomicReference<List<ScaleChange>> seen = new AtomicReference<>(List.of());
    return () -> {
      List<ScaleChange> newest = catalog.get().get(CatalogPart.SCALES);
      // Each catalog has a copy of its own, which is compared only once.
      if (!Objects.equals(seen.getAndSet(newest), newest)) {
        last.set(new Scales(epochs, newest));
      }
      return requireNonNull(last.get());
    };
  }

  /** These, or throws a {@link Problem} if there are none. */
  public Scales required() {
    if (changes.isEmpty()) {
      throw Problem.invalid(
          Unit.FIELD,
          "the operator has set no scale, so there are only phones; 'throng set scale=2.6' sets one");
    }
    return this;
  }

  /** Whether the first scale had begun by an epoch. */
  public boolean began(long epoch) {
    return !changes.isEmpty() && changes.get(0).fromSlot() <= epochs.slot(epoch);
  }

  /** In order of time. There must be a scale. */
  public List<Stretch> in(Window window) {
    List<Stretch> stretches = new ArrayList<>();
    for (long first = window.first(); first < window.end(); ) {
      long slot = epochs.slot(first);
      Long next = bySlot.higherKey(slot);
      long end = next == null ? window.end() : Math.min(window.end(), next * epochs.perSlot());
      stretches.add(
          new Stretch(
              new Window(first, end, window.newest()),
              requireNonNull(bySlot.floorEntry(slot)).getValue()));
      first = end;
    }
    return stretches;
  }
}
