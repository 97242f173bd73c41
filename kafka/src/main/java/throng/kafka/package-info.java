/** Feeds a cluster from a Kafka topic, as one member of a consumer group. */
@NullMarked
package throng.kafka;

import org.jspecify.annotations.NullMarked;
