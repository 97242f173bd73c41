/**
 * Checks the blocks, manifests and catalogs that proxies publish or {@code repair} fetches, and
 * puts them in {@code store}. Start at {@link WriteHandler}.
 */
@NullMarked
package throng.storage.writes;

import org.jspecify.annotations.NullMarked;
