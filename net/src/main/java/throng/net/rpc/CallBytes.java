package throng.net.rpc;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/** The bytes of the calls that a node has answered over the network, by their method. */
final class CallBytes {
  private static final int METHODS = 256;

  private final AtomicLongArray requests = new AtomicLongArray(METHODS);
  private final AtomicLongArray replies = new AtomicLongArray(METHODS);

  void request(int method, int bytes) {
    requests.addAndGet(method, bytes);
  }

  void reply(int method, int bytes) {
    replies.addAndGet(method, bytes);
  }

  /** Shows the methods with these names, once they have been called. */
  void register(PrometheusRegistry registry, Map<Integer, String> names) {
    CounterWithCallback.builder()
        .name("throng_call_bytes_total")
        .help("Bytes of the calls that this node has answered, and of its replies")
        .labelNames("method", "part")
        .callback(
            counter ->
                names.forEach(
                    (method, name) -> {
                      if (replies.get(method) > 0) {
                        counter.call((double) requests.get(method), name, "request");
                        counter.call((double) replies.get(method), name, "reply");
                      }
                    }))
        .register(registry);
  }
}
