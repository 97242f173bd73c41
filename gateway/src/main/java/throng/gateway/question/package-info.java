/**
 * What partners ask: fields, times and windows, and the problems that refuse them. A {@link
 * Question} becomes a {@link QuestionPlan}, whose epochs {@code read} fetches. Start at {@link
 * Question}.
 */
@NullMarked
package throng.gateway.question;

import org.jspecify.annotations.NullMarked;
