/** Frozen readers of the ledgers that releases up to 0.4.0 wrote. Nothing writes these layouts. */
@NullMarked
package throng.proxy.decisions.legacy;

import org.jspecify.annotations.NullMarked;
