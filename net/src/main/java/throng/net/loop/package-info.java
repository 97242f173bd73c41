/**
 * The one thread on which a node's logic runs, with its clocks and timers. Start at {@link Loop}.
 */
@NullMarked
package throng.net.loop;

import org.jspecify.annotations.NullMarked;
