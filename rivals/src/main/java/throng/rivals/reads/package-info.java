/** Times every route of a gateway on a long history. */
@NullMarked
package throng.rivals.reads;

import org.jspecify.annotations.NullMarked;
