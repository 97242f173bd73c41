/**
 * Each phone's last report. An {@code EpochScanner} makes a shard's next {@code PhoneTable} from
 * the one before and the parcels in {@code holding}, and counts its phones for {@code sealing} on
 * the way. It does no I/O, so any holder of the same inputs gets the same table and verdicts.
 */
@NullMarked
package throng.proxy.phones;

import org.jspecify.annotations.NullMarked;
