/**
 * Trusted: the replicated log in which proxies decide each epoch. Start at {@link Ledger}, which is
 * all that a proxy sees; {@code ratis} implements it.
 */
@NullMarked
package throng.ledger;

import org.jspecify.annotations.NullMarked;
