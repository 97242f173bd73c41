/**
 * The ledger on embedded Apache Ratis. A proxy's entries go to the leader, and come back committed
 * through {@code log}. Start at {@link RatisLedger}.
 */
@NullMarked
package throng.ledger.ratis;

import org.jspecify.annotations.NullMarked;
