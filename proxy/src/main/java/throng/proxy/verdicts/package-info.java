/**
 * Tells feeds what became of their reports, from an epoch's decision and the parcels in {@code
 * holding}. Start at {@link VerdictHandler}.
 */
@NullMarked
package throng.proxy.verdicts;

import org.jspecify.annotations.NullMarked;
