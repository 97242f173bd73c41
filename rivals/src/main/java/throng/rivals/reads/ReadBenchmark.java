package throng.rivals.reads;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import throng.bench.history.ClusterWaiter;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.partner.GatewayClient;
import throng.model.Json;
import throng.model.Place;
import throng.model.Role;
import throng.net.Settings;
import throng.net.node.NodeStatus;
import throng.net.rpc.Empty;

/**
 * Times long questions on each route, over HTTP. It starts the storage servers and the gateway of a
 * cluster with 90 days of Halvern, unless they run.
 *
 * <pre>
 * ./throng bench --rough --history 90d --places 300 --write-only FOLDER
 * ./study ReadBenchmark FOLDER [SEED [PATTERN]]
 * </pre>
 *
 * For each kind whose name matches, it prints the milliseconds of the first question, the median
 * and the slowest of four more that are all new, and the median when each is asked a second time.
 * Those about a year need 366 days, and are asked only by a pattern. The digest is of all their
 * answers, so two releases on the same data must print the same.
 */
public final class ReadBenchmark {
  private static final int QUESTIONS = Integer.getInteger("questions", 5);

  private ReadBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]))) {
      cluster.tether();
      for (Role role : List.of(Role.STORAGE, Role.GATEWAY)) {
        new ClusterWaiter(cluster, progress -> {})
            .start(cluster.nodes(role).stream().filter(node -> node.handle().isEmpty()).toList());
      }
      run(
          cluster,
          arguments.length > 1 ? Long.parseLong(arguments[1]) : 1,
          arguments.length > 2 ? arguments[2] : "(?!year).*");
    }
  }

  private static void run(LocalCluster cluster, long seed, String pattern) throws IOException {
    NodeProcess node = cluster.nodes(Role.GATEWAY).get(0);
    long newest = cluster.admin().call(node.node(), NodeStatus.METHOD, Empty.VALUE).newest();
    List<String> places =
        Lists.transform(Settings.read(node.folder()).catalog().places(), Place::publicId);
    ReadQuestions questions =
        new ReadQuestions(seed, cluster.parameters().epochs().start(newest), places);
    GatewayClient gateway = cluster.partner();
    System.out.println(
        "| Question | First | New | Slowest | Again | Digest |\n|---|---|---|---|---|---|");
    for (ReadQuestions.Kind kind : questions.kinds()) {
      List<JsonNode> all = IntStream.range(0, QUESTIONS).mapToObj(kind.question()).toList();
      if (kind.name().matches(pattern)) {
        time(gateway, kind, all);
      }
    }
  }

  private static void time(GatewayClient gateway, ReadQuestions.Kind kind, List<JsonNode> questions)
      throws IOException {
    List<Double> fresh = new ArrayList<>();
    List<Double> again = new ArrayList<>();
    Hasher digest = Hashing.crc32c().newHasher();
    for (JsonNode question : questions) {
      String answer = ask(gateway, kind, question, fresh);
      // In another order, its fields miss the gateway's cache of whole answers.
      ObjectNode reordered = Json.MAPPER.createObjectNode();
      Lists.reverse(List.copyOf(question.properties()))
          .forEach(field -> reordered.set(field.getKey(), field.getValue()));
      if (!answer.equals(ask(gateway, kind, reordered, again))) {
        throw new IOException("a closed answer has changed: " + question);
      }
      digest.putString(answer, UTF_8);
    }
    List<Double> later = fresh.subList(1, fresh.size());
    System.out.printf(
        Locale.ROOT,
        "| %s | %.0f | %.0f | %.0f | %.0f | %s |%n",
        kind.name(),
        fresh.get(0),
        Quantiles.median().compute(later),
        Collections.max(later),
        Quantiles.median().compute(again),
        digest.hash());
  }

  private static String ask(
      GatewayClient gateway, ReadQuestions.Kind kind, JsonNode question, List<Double> millis)
      throws IOException {
    long began = System.nanoTime();
    GatewayClient.Reply reply = gateway.post(kind.path(), question).join();
    millis.add((System.nanoTime() - began) / 1e6);
    if (reply.status() != 200) {
      throw new IOException(kind.name() + ": " + reply.body());
    }
    return reply.body();
  }
}
