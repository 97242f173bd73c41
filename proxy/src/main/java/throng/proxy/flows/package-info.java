/**
 * Finds each phone's trips and visits, and logs those that its ration allows. Start at {@link
 * ShardFlows}, which {@code phones} calls for each decided table. {@code cloak.flows} comes next.
 */
@NullMarked
package throng.proxy.flows;

import org.jspecify.annotations.NullMarked;
