/**
 * Turns the id of a mobile network's cell into a position and its accuracy. Start with {@link
 * throng.client.cells.CellPlan}.
 */
@NullMarked
package throng.client.cells;

import org.jspecify.annotations.NullMarked;
