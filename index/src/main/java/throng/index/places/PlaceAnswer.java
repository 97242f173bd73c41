package throng.index.places;

import throng.index.counts.Approximation;

/**
 * A number of phones at a named place. {@code min} and {@code max} bound those that the proxies
 * counted.
 *
 * @param blank whether too few were released to say, so that the estimate is only good as a part of
 *     a larger number
 * @param parts 0 if there was no data. Over 1 if the window had to be cut, and then a phone counts
 *     once in each part that it came in.
 */
public record PlaceAnswer(
    double count, double min, double max, Approximation estimate, boolean blank, int parts) {}
