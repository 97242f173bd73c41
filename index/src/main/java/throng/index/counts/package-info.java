/**
 * The exact sums that {@code history} and {@code prediction} give, and that a gateway adds up into
 * an answer. Start at {@link Counts}.
 */
@NullMarked
package throng.index.counts;

import org.jspecify.annotations.NullMarked;
