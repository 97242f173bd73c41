/** A real Kafka broker, and the fault run and benchmark that use it. */
@NullMarked
package throng.broker;

import org.jspecify.annotations.NullMarked;
