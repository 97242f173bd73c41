/**
 * Answers about a named place, from its own released numbers alone. {@link PlaceAnswers} counts who
 * was there, and {@link PlaceForecast} who will be. {@code docs/reference/counts.md} defines the
 * numbers.
 */
@NullMarked
package throng.index.places;

import org.jspecify.annotations.NullMarked;
