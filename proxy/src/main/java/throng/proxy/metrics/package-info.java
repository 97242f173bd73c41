/** The totals that the other packages record, for {@code /metrics}. */
@NullMarked
package throng.proxy.metrics;

import org.jspecify.annotations.NullMarked;
