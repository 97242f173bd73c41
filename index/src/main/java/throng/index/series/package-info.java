/**
 * The numbers that {@code history} keeps for each region, and their compact form through time.
 * Start at {@link Series}.
 */
@NullMarked
package throng.index.series;

import org.jspecify.annotations.NullMarked;
