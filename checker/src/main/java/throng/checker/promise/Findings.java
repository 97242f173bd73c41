package throng.checker.promise;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The broken promises of a run, and figures that show how much was checked. Safe for many threads.
 */
public final class Findings {
  private static final int EXAMPLES_OF_A_KIND = 3;

  private final Map<Promise, Long> broken = new EnumMap<>(Promise.class);
  private final Multiset<String> kinds = HashMultiset.create();
  private final List<String> examples = new ArrayList<>();
  private final Map<String, Long> figures = new TreeMap<>();

  @FormatMethod
  public void add(Promise promise, String format, Object... arguments) {
    note(promise, format, () -> String.format(format, arguments));
  }

  /** As {@link #add}, for findings whose kinds are not told apart by a format. */
  void addOfKind(Promise promise, String kind, String detail) {
    note(promise, kind, () -> kind + ", " + detail);
  }

  private synchronized void note(Promise promise, String kind, Supplier<String> text) {
    broken.merge(promise, 1L, Long::sum);
    if (kinds.add(promise + kind, 1) < EXAMPLES_OF_A_KIND) {
      examples.add(promise + ": " + text.get());
    }
  }

  /** Adds to a figure. */
  public synchronized void count(String figure, long amount) {
    figures.merge(figure, amount, Long::sum);
  }

  /** Raises a figure to at least {@code value}. */
  public synchronized void highest(String figure, long value) {
    figures.merge(figure, value, Math::max);
  }

  /** How often each promise was found broken; empty if none was. */
  public synchronized Map<Promise, Long> broken() {
    return new EnumMap<>(broken);
  }

  /** The first few findings of each kind. */
  public synchronized List<String> examples() {
    return examples.stream().sorted().toList();
  }

  public synchronized Map<String, Long> figures() {
    return new TreeMap<>(figures);
  }
}
