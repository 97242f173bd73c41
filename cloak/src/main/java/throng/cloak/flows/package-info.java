/**
 * The release rule of flows and dwell times. {@link Ration} bounds each phone's legs, {@link
 * FlowTally} adds them up, and {@link FlowCloak} adds the noise. {@link FlowBudget} says what that
 * guarantees. {@code proxy.flows} finds the legs.
 */
@NullMarked
package throng.cloak.flows;

import org.jspecify.annotations.NullMarked;
