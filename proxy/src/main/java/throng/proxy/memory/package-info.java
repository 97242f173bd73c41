/** The one account of a proxy's memory, from which its limits follow, and the pool of it. */
@NullMarked
package throng.proxy.memory;

import org.jspecify.annotations.NullMarked;
