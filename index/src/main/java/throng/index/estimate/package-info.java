/** Estimates of the phones in an area, which share wide objects out by the evidence under them. */
@NullMarked
package throng.index.estimate;

import org.jspecify.annotations.NullMarked;
