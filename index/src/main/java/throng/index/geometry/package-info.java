/**
 * Shapes on the grid, and how much of a region, still or moving, lies in one. An {@link
 * throng.index.area.Area} is made of them. Start at {@link Shape}.
 */
@NullMarked
package throng.index.geometry;

import org.jspecify.annotations.NullMarked;
