/**
 * Turns a question's GeoJSON or circle into the part of the quadtree that {@code history} and
 * {@code prediction} must add up. Start at {@link Area}.
 */
@NullMarked
package throng.index.area;

import org.jspecify.annotations.NullMarked;
