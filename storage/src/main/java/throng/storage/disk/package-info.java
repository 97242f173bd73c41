/**
 * The files under {@code store}: their names, their records, and synced writes. Start at {@link
 * DiskWriter}.
 */
@NullMarked
package throng.storage.disk;

import org.jspecify.annotations.NullMarked;
