/**
 * The cluster's time, from the proxies' clocks or the feeds' progress. It tells {@code intake} what
 * is late and {@code sealing} what is closed. Start at {@link ClusterClock}.
 */
@NullMarked
package throng.proxy.clock;

import org.jspecify.annotations.NullMarked;
