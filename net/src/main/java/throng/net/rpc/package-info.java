/**
 * Calls between processes. One goes from a {@link Network} over a {@link Link} to the other node's
 * {@link Dispatcher}. Start at {@link RpcMethod}.
 */
@NullMarked
package throng.net.rpc;

import org.jspecify.annotations.NullMarked;
