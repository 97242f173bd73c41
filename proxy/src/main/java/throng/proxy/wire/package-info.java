/**
 * What proxies say to each other while they copy, tally and rule on reports. Start at {@link
 * ProxyProtocol}.
 */
@NullMarked
package throng.proxy.wire;

import org.jspecify.annotations.NullMarked;
