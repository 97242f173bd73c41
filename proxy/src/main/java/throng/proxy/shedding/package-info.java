/** Decides what share of the phones each epoch takes, when there are more than the proxies can. */
@NullMarked
package throng.proxy.shedding;

import org.jspecify.annotations.NullMarked;
