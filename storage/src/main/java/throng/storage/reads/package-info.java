/**
 * Answers gateways and other servers from {@code store}. Start at {@link SumHandler} for counts,
 * and at {@link ReadHandler} for stored bytes.
 */
@NullMarked
package throng.storage.reads;

import org.jspecify.annotations.NullMarked;
