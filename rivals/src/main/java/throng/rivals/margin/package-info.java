/** Version 1's cloak: multiples of k with a margin, as a function of exact counts. */
@NullMarked
package throng.rivals.margin;

import org.jspecify.annotations.NullMarked;
