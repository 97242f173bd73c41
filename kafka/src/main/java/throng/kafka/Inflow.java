package throng.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** How fast each partition of the topic has lately grown, whoever holds it. */
final class Inflow {
  /** Several epochs, so that phones which report together don't pass for a surge. */
  private static final double MEMORY_MILLIS = 60_000;

  private final Map<TopicPartition, Double> records = new HashMap<>();
  private double millis;
  private TopicWatch.Ends last = new TopicWatch.Ends(Map.of(), Map.of(), 0, 0);

  void follow(TopicWatch.Ends ends) {
    long passed = ends.askedMillis() - last.askedMillis();
    if (passed > 0 && !last.written().isEmpty()) {
      double kept = Math.exp(-passed / MEMORY_MILLIS);
      millis = millis * kept + passed;
      records.replaceAll((id, count) -> count * kept);
      ends.written()
          .forEach(
              (id, end) ->
                  records.merge(
                      id,
                      (double) Math.max(0, end - last.written().getOrDefault(id, end)),
                      Double::sum));
    }
    last = ends;
  }

  double aSecond() {
    return aSecond(records.keySet());
  }

  double aSecond(Collection<TopicPartition> partitions) {
    double sum = partitions.stream().mapToDouble(id -> records.getOrDefault(id, 0.0)).sum();
    return 1000 * sum / Math.max(1, millis);
  }
}
