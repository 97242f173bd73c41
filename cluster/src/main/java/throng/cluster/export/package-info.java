/**
 * Reads what the storage servers hold, and writes it out for an operator. Start at {@link CsvDump}.
 */
@NullMarked
package throng.cluster.export;

import org.jspecify.annotations.NullMarked;
