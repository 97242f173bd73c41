/**
 * Indexes the blocks of one partition and span, and sums them over an {@link
 * throng.index.area.Area} for storage servers and gateways. Start at {@link History}.
 */
@NullMarked
package throng.index.history;

import org.jspecify.annotations.NullMarked;
