/**
 * Turns the sums of a window's epochs into what partners get back. No I/O. Start at {@link
 * AnswerBuilder}.
 */
@NullMarked
package throng.gateway.answer;

import org.jspecify.annotations.NullMarked;
