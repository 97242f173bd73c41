/**
 * On the ledger's leader: gathers a closed epoch's tallies from {@code holding} on every proxy,
 * cloaks them, and proposes the release to {@code decisions}. Start at {@link Sealer}.
 */
@NullMarked
package throng.proxy.sealing;

import org.jspecify.annotations.NullMarked;
