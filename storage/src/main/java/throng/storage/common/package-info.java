/** The errors, metrics and bounded offloading that a storage server's other packages share. */
@NullMarked
package throng.storage.common;

import org.jspecify.annotations.NullMarked;
