/** Turns stored rows of flows into the numbers of an answer. Start at {@link FlowSum}. */
@NullMarked
package throng.index.flows;

import org.jspecify.annotations.NullMarked;
