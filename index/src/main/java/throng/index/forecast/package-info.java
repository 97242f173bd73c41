/**
 * How many people will be in a named place, a drawn area or a heat map's cell. {@link
 * throng.index.forecast.Forecast} is the way in.
 */
@NullMarked
package throng.index.forecast;

import org.jspecify.annotations.NullMarked;
