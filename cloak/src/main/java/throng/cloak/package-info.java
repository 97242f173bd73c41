/**
 * Trusted: turns exact tallies of cells into objects of at least k users, for a proxy's {@code
 * Cloaker}. No I/O. Start at {@link PartitionCloak}.
 */
@NullMarked
package throng.cloak;

import org.jspecify.annotations.NullMarked;
