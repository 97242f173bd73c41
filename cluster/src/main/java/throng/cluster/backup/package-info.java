/**
 * Copies published history from the storage servers into a folder, and gives it back. Start at
 * {@link Backup} or {@link Restore}.
 */
@NullMarked
package throng.cluster.backup;

import org.jspecify.annotations.NullMarked;
