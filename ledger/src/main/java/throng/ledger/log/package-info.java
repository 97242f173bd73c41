/**
 * The log's positions, members, entries and snapshots. Committed entries come from {@code ratis},
 * and {@link EntryApplier} hands them to the proxy.
 */
@NullMarked
package throng.ledger.log;

import org.jspecify.annotations.NullMarked;
