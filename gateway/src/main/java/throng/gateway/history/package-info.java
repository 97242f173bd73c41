/**
 * Gives a question its stored epochs: a short window's one by one, and a long one's by the hour.
 */
@NullMarked
package throng.gateway.history;

import org.jspecify.annotations.NullMarked;
