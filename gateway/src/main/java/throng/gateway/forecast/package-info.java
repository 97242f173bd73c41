/** Reads and caches what forecasts need of the past. Use its classes on the loop. */
@NullMarked
package throng.gateway.forecast;

import org.jspecify.annotations.NullMarked;
