/**
 * Turns a closed epoch into a <em>release</em>: its cloaked blocks and their manifest. On the
 * ledger's leader, {@link Sealer} has each shard tallied in {@code holding}, and {@link
 * ReleaseBuilder} deals the partitions out. On any proxy, {@link Cloaker} fetches their tallies and
 * cloaks them. The leader proposes the release to {@code decisions}. Start at {@link Sealer}.
 */
@NullMarked
package throng.proxy.sealing;

import org.jspecify.annotations.NullMarked;
