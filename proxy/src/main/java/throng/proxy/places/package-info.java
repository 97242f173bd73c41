/**
 * Counts the phones at named places. The scan in {@code phones} shows each phone to its shard's
 * {@link Visits}, which finds its places in the {@link PlaceIndex} and remembers who came. That
 * gives a {@link PlaceTally}, which {@link PlaceCloak} turns into a block for {@code sealing}.
 * Start at {@link Visits}.
 */
@NullMarked
package throng.proxy.places;

import org.jspecify.annotations.NullMarked;
