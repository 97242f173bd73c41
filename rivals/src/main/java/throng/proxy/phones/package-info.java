/** Standbys that lost. They are in the product's package, since they work on its very entries. */
@NullMarked
package throng.proxy.phones;

import org.jspecify.annotations.NullMarked;
