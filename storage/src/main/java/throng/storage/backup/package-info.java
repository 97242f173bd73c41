/**
 * The files of a backup, which an operator's command fills from storage and checks, and a server's
 * side of a restore, which goes to {@code writes}. Start at {@link BackupFolder}.
 */
@NullMarked
package throng.storage.backup;

import org.jspecify.annotations.NullMarked;
