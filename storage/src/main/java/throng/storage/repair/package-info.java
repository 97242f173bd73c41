/**
 * Fetches what {@code store} lacks from other servers and hands it to {@code writes}; also
 * compacts, moves and expires spans. Start at {@link MaintenanceScheduler}.
 */
@NullMarked
package throng.storage.repair;

import org.jspecify.annotations.NullMarked;
