/**
 * What the ledger has decided. Entries come from {@code sealing} and {@code catalog}, and the state
 * that they add up to goes to {@code publishing} and {@code verdicts}. Start at {@link
 * LedgerClient}.
 */
@NullMarked
package throng.proxy.decisions;

import org.jspecify.annotations.NullMarked;
