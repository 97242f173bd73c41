/**
 * The benchmarks of the indexes, and the TPR-tree that they are compared with. Built and tested,
 * not shipped.
 */
@NullMarked
package throng.rivals;

import org.jspecify.annotations.NullMarked;
