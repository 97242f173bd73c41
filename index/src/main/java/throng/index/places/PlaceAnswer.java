package throng.index.places;

import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;

/**
 * A number of phones at a named place. {@code min} and {@code max} bound those that the proxies
 * counted.
 *
 * @param estimate null where too few were released to say
 * @param parts 0 if there was no data. Over 1 if the window had to be cut, and then a phone counts
 *     once in each part that it came in.
 */
public record PlaceAnswer(
    double count, double min, double max, @Nullable Approximation estimate, int parts) {
  public static final PlaceAnswer NO_DATA = new PlaceAnswer(0, 0, 0, null, 0);
}
