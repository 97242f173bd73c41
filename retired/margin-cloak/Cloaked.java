package throng.rivals.margin;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import throng.model.CloakedObjects;
import throng.model.Rest;

/**
 * A cloaked epoch. Only {@code objects} and {@code rest} may leave the trusted side.
 *
 * @param tiles the tiles with k or more users; exactly their users are counted
 * @param counted the sum of all weights
 * @param sparse the users in other tiles
 */
public record Cloaked(
    CloakedObjects objects, @Nullable Rest rest, BitSet tiles, long counted, long sparse) {}
