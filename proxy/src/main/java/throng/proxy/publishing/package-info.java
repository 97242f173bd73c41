/**
 * The only way out of the trusted side: carries releases and catalogs from {@code decisions} to the
 * storage servers, where {@link throng.protocol.PublishProtocol} takes them in. Start at {@link
 * Publisher}.
 */
@NullMarked
package throng.proxy.publishing;

import org.jspecify.annotations.NullMarked;
