/**
 * Answers about flows and dwell times. {@link FlowRoute} makes a {@link FlowPlan} of a question,
 * and adds the blocks from {@code read.FlowReader} to a {@link FlowMatrix}. Next: {@code
 * answer.FlowAnswer}.
 */
@NullMarked
package throng.gateway.flows;

import org.jspecify.annotations.NullMarked;
