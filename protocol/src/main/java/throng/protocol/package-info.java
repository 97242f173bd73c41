/**
 * The calls by which proxies, storage servers, gateways and operators meet. Blocks reach storage by
 * {@link PublishProtocol}, and gateways count them by {@link CountProtocol}.
 */
@NullMarked
package throng.protocol;

import org.jspecify.annotations.NullMarked;
