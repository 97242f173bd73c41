/** What a run measured, as text and as JSON. */
@NullMarked
package throng.bench.figures;

import org.jspecify.annotations.NullMarked;
