/**
 * A gateway's one account of its heap, and the caches that keep to it. Start at {@link
 * throng.gateway.memory.HeapAccount}.
 */
@NullMarked
package throng.gateway.memory;

import org.jspecify.annotations.NullMarked;
