package throng.gateway.scale;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;
import throng.gateway.question.Window;

/** One question's factors, in runs of epochs. Those that follow each other differ. */
public record Factors(List<Run> runs) {
  /**
   * The epochs {@code [first, end)}, which have one factor.
   *
   * @param phones those present on average, as far as that tells a run's slices apart
   */
  public record Slice(long first, long end, Factor factor, double phones) {}

  /** Epochs that have one scale and one shape. With phones in several zones, it has many slices. */
  public record Run(Window window, List<Slice> slices) {
    public static Run even(Window window, Factor factor) {
      return new Run(window, List.of(new Slice(window.first(), window.end(), factor, 1)));
    }

    /** Of the mean of some epochs, of which it must have one. */
    public Factor ofMean(Window some) {
      List<Slice> within = within(some);
      boolean empty = within.stream().allMatch(slice -> slice.phones == 0);
      return Factor.mean(
          within.stream()
              .map(
                  slice ->
                      new Factor.Weighted(
                          slice.factor,
                          (empty ? 1 : slice.phones)
                              * (double) some.shared(slice.first, slice.end)))
              .toList());
    }

    /** The most people over the most phones, which may have been at another time. */
    public Factor ofPeak(Window some) {
      List<Slice> within = within(some);
      double phones = most(within, factor -> 1);
      return phones == 0
          ? ofMean(some)
          : new Factor(
              most(within, Factor::value) / phones,
              most(within, Factor::least) / phones,
              most(within, Factor::most) / phones);
    }

    private static double most(List<Slice> slices, ToDoubleFunction<Factor> factor) {
      return slices.stream()
          .mapToDouble(slice -> slice.phones * factor.applyAsDouble(slice.factor))
          .max()
          .orElseThrow();
    }

    private List<Slice> within(Window some) {
      return slices.subList(sliceAt(some.first()), sliceAt(some.end() - 1) + 1);
    }

    /** Or the nearest. */
    private int sliceAt(long epoch) {
      int found = Collections.binarySearch(Lists.transform(slices, Slice::first), epoch);
      return found >= 0 ? found : Math.max(0, -found - 2);
    }

    private boolean isEvenLike(Run other) {
      return slices.size() == 1
          && other.slices.size() == 1
          && slices.get(0).factor.equals(other.slices.get(0).factor);
    }
  }

  public static final Factors NONE = new Factors(List.of());

  /** With the run that comes next. */
  public Factors then(Run next) {
    List<Run> all = new ArrayList<>(runs);
    if (!runs.isEmpty() && Iterables.getLast(runs).isEvenLike(next)) {
      long first = all.remove(all.size() - 1).window.first();
      Window both = new Window(first, next.window.end(), next.window.newest());
      all.add(Run.even(both, next.slices.get(0).factor));
    } else {
      all.add(next);
    }
    return new Factors(all);
  }
}
