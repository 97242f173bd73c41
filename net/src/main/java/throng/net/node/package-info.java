/**
 * Turns a folder's {@link throng.net.Settings} into a running node or client, and hands a role's
 * logic its {@link NodeContext}. Start at {@link NodeServer}.
 */
@NullMarked
package throng.net.node;

import org.jspecify.annotations.NullMarked;
