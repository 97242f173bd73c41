/** Estimates how many phones entered an area. Start at {@link EntryEstimator}. */
@NullMarked
package throng.index.entries;

import org.jspecify.annotations.NullMarked;
