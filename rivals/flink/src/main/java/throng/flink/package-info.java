/** What a team would build without Throng: each epoch's phones by cell and motion, in Flink. */
@NullMarked
package throng.flink;

import org.jspecify.annotations.NullMarked;
