/** The benchmark of the phone tables, and a plain way through named places for the studies. */
@NullMarked
package throng.rivals.tables;

import org.jspecify.annotations.NullMarked;
