/** Works out which phones an epoch lacks, and what storage is told of them. */
@NullMarked
package throng.proxy.coverage;

import org.jspecify.annotations.NullMarked;
