package throng.gateway.read;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Window;
import throng.index.area.ExcludedGround;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Shape;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.Rules;

/**
 * How much of a shape one catalog excludes, and when. An exclusion begins and ends only in a later
 * slot, so a closed window has the same share in every later catalog. Threads may share it.
 */
public final class ExcludedShares {
  private static final MathContext DIGITS = new MathContext(4, RoundingMode.HALF_UP);
  private static final BigDecimal NEARLY_ALL = new BigDecimal("0.9999");

  private final List<Exclusion> exclusions;
  private final Map<Rules, ExcludedGround> grounds = new ConcurrentHashMap<>();

  public ExcludedShares(List<Exclusion> exclusions) {
    this.exclusions = exclusions;
  }

  /**
   * Gives those of the newest catalog. They are kept while it has the same, since widening takes
   * long.
   */
  static Supplier<ExcludedShares> following(ManifestFollower follower) {
    AtomicReference<ExcludedShares> last = new AtomicReference<>(new ExcludedShares(List.of()));
    return () -> {
      List<Exclusion> newest = follower.catalog().get(CatalogPart.EXCLUSIONS);
      return last.updateAndGet(
          old -> old.exclusions.equals(newest) ? old : new ExcludedShares(newest));
    };
  }

  /** Whether nothing was ever excluded. */
  public boolean isEmpty() {
    return exclusions.isEmpty();
  }

  /** For the shapes that lie within a rectangle. */
  public View in(ReferenceFrame frame, Rectangle rectangle) {
    ExcludedGround ground =
        grounds.computeIfAbsent(
            frame.rules(), rules -> new ExcludedGround(frame.grid(), exclusions));
    return new View(frame.epochs(), ground, ground.changesIn(rectangle));
  }

  /** The share as partners get it: none for 0, and 1 only if every epoch is wholly excluded. */
  public static @Nullable BigDecimal stated(double excludedEpochs, Window window) {
    if (excludedEpochs == 0 || excludedEpochs == (double) window.length()) {
      return excludedEpochs == 0 ? null : BigDecimal.ONE;
    }
    return BigDecimal.valueOf(excludedEpochs / window.length())
        .round(DIGITS)
        .min(NEARLY_ALL)
        .stripTrailingZeros();
  }

  /** Some ground, and the slots in which what is excluded of it changes. */
  public record View(Epochs epochs, ExcludedGround ground, NavigableSet<Long> changes) {

    public Timeline of(Shape shape) {
      return new Timeline(this, shape);
    }
  }

  /** One shape's shares, each measured when it is first needed. It is for one thread. */
  public static final class Timeline {
    private final View view;
    private final Shape shape;
    private final Map<Long, Double> shares = new HashMap<>();

    private Timeline(View view, Shape shape) {
      this.view = view;
      this.shape = shape;
    }

    /**
     * The sum of the shares of a window's epochs. One that is predicted also lacks the phones that
     * the newest epoch left out.
     */
    public double epochsIn(Window window) {
      double sum = 0;
      long to;
      for (long from = window.first(); from < window.end(); from = to) {
        boolean predicted = from > window.newest();
        Long change = view.changes.higher(view.epochs.slot(from));
        to = predicted ? window.end() : window.split();
        to = change == null ? to : Math.min(to, change * view.epochs.perSlot());
        sum += (to - from) * Math.max(at(from), predicted ? at(window.newest()) : 0);
      }
      return sum;
    }

    private double at(long epoch) {
      Long change = view.changes.floor(view.epochs.slot(epoch));
      return change == null
          ? 0
          : shares.computeIfAbsent(change, slot -> view.ground.in(slot).shareOf(shape));
    }
  }
}
