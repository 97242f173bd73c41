/**
 * What every process runs on: {@code loop} is its thread, {@code rpc} and {@code http} carry its
 * messages over {@code tls}, and {@code node} puts them together from a folder's {@link Settings}.
 * Start at {@link throng.net.node.NodeServer}.
 */
@NullMarked
package throng.net;

import org.jspecify.annotations.NullMarked;
