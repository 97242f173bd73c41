/**
 * What flows and dwell times are counted by, and how they are stored. Start at {@link FlowSettings}
 * for the catalog, and at {@link FlowBlock} for storage. {@code cloak.flows} comes next.
 */
@NullMarked
package throng.model.flows;

import org.jspecify.annotations.NullMarked;
