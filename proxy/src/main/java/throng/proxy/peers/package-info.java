/** Calls to the other proxies, and whose calls this one takes. Start at {@link PeerClient}. */
@NullMarked
package throng.proxy.peers;

import org.jspecify.annotations.NullMarked;
