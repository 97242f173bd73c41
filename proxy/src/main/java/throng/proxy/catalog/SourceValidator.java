package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashMap;
import java.util.Map;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.Source;
import throng.model.SourceNames;

/** What a catalog's sources must obey. A check throws an {@link IllegalArgumentException}. */
final class SourceValidator {
  private static final long MIN_DELAY_MILLIS = 1000;

  /** No report stands for longer. */
  private static final long MAX_DELAY_MILLIS = 3_600_000;

  private SourceValidator() {}

  /** Only the sources that a change adds or alters are held to the limits. */
  static void checkChange(Bounds served, Catalog current, Catalog next) {
    checkArgument(
        next.sources().size() <= Source.MAX_SOURCES,
        "there can be at most %s sources; retire one first",
        Source.MAX_SOURCES);
    Map<Integer, String> numbers = new HashMap<>();
    for (Source source : next.sources()) {
      String other = numbers.put(SourceNames.number(source.name()), source.name());
      checkArgument(
          other == null, "the sources %s and %s have one number; rename one", other, source.name());
      if (!current.sources().contains(source)) {
        check(served, source);
      }
    }
  }

  private static void check(Bounds served, Source source) {
    SourceNames.check(source.name());
    checkArgument(
        source.maxDelayMillis() >= MIN_DELAY_MILLIS && source.maxDelayMillis() <= MAX_DELAY_MILLIS,
        "max-delay must be from 1s to 1h");
    checkArgument(source.minPhones() >= 0, "min-phones can't be negative");
    if (source.area() != null) {
      AreaText.requireServed(served, source.name(), source.area());
    }
  }
}
