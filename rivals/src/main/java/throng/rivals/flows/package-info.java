/**
 * Holds a running cluster's flows against the simulator's true trips. Start at {@link FlowStudy}.
 */
@NullMarked
package throng.rivals.flows;

import org.jspecify.annotations.NullMarked;
