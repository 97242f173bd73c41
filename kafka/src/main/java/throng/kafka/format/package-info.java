/** Finds a report's values in a record: JSON, CSV, Avro or Protocol Buffers. */
@NullMarked
package throng.kafka.format;

import org.jspecify.annotations.NullMarked;
