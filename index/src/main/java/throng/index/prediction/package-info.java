/**
 * Moves one epoch's objects along their vectors, for a gateway's future counts and heat maps. Start
 * at {@link DualSpaceIndex}.
 */
@NullMarked
package throng.index.prediction;

import org.jspecify.annotations.NullMarked;
