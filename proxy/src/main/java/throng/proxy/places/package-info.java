/**
 * Named places. {@link PlaceFinder} tells {@code intake} which one a report is in, and {@link
 * Visitors} remembers who came, for the counts that {@code sealing} releases.
 */
@NullMarked
package throng.proxy.places;

import org.jspecify.annotations.NullMarked;
