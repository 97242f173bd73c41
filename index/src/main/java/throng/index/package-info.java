/**
 * Untrusted: counts cloaked objects in an area, with no I/O. A question's shape becomes an {@link
 * throng.index.area.Area}; {@code history} counts it in the past and {@code prediction} in the
 * future; both give {@code counts}.
 */
@NullMarked
package throng.index;

import org.jspecify.annotations.NullMarked;
