package throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.cluster.LocalCluster;
import throng.cluster.partner.GatewayClient;
import throng.model.Epochs;
import throng.model.Json;

/** A crowd that reports in every epoch of the wall clock, and a partner who keeps counting it. */
final class SteadyUsers implements AutoCloseable {
  static final int PHONES = 5_000;
  private static final Map<String, Object> EVERYWHERE =
      Map.of("type", "Circle", "center", List.of(10, 45), "radius", 99_000);
  private static final long QUESTION_MILLIS = 50;

  final Multiset<Verdict> verdicts = ConcurrentHashMultiset.create();

  /** The first answer about each epoch, by its start. */
  final Map<String, JsonNode> answers = new ConcurrentHashMap<>();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private volatile boolean running = true;
  private GatewayClient gateway;

  SteadyUsers(LocalCluster cluster) throws IOException {
    gateway = cluster.partner();
    tasks.add(threads.submit(() -> report(cluster)));
  }

  void startAsking() {
    tasks.add(threads.submit(this::ask));
  }

  /** Sends the questions elsewhere, as a load balancer would. */
  synchronized void use(GatewayClient other) {
    gateway = other;
  }

  /** Counts the epoch that starts at some time. */
  synchronized JsonNode count(String from) throws IOException {
    return gateway.count(Json.MAPPER.valueToTree(Map.of("area", EVERYWHERE, "from", from)));
  }

  synchronized JsonNode countNewest() throws IOException {
    return gateway.count(Json.MAPPER.valueToTree(Map.of("area", EVERYWHERE)));
  }

  /** Waits for the last verdicts, and throws if the feed or any question has failed. */
  void stop() throws Exception {
    running = false;
    for (Future<?> task : tasks) {
      task.get();
    }
  }

  private Void report(LocalCluster cluster) throws Exception {
    Epochs epochs = cluster.parameters().epochs();
    try (Feed feed =
        Feed.connect(
            cluster.feedFolder(), (tag, epoch, verdict, sent, at) -> verdicts.add(verdict))) {
      for (long epoch = epochs.at(System.currentTimeMillis()) + 1; running; epoch++) {
        long time = epochs.startMillis(epoch);
        Thread.sleep(Math.max(0, time - System.currentTimeMillis()));
        for (int phone = 0; phone < PHONES; phone++) {
          feed.send(phone, new Report("p" + phone, time, 45.1004, 10.2004, 0, 0));
        }
      }
    }
    return null;
  }

  private Void ask() throws Exception {
    while (running) {
      JsonNode answer = countNewest();
      answers.putIfAbsent(answer.get("from").asText(), answer);
      Thread.sleep(QUESTION_MILLIS);
    }
    return null;
  }

  @Override
  public void close() {
    running = false;
    threads.shutdownNow();
  }
}
