/**
 * Checks an operator's changes to the catalog, and proposes them to {@code decisions}. Start at
 * {@link CatalogHandler}.
 */
@NullMarked
package throng.proxy.catalog;

import org.jspecify.annotations.NullMarked;
