package throng.proxy.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Verdict;
import throng.model.Json;
import throng.model.Role;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.tls.Identity;
import throng.proxy.ProxyCluster;
import throng.proxy.intake.JsonIntake;
import throng.proxy.sources.TownRecord.Row;

/** One process that takes reports to the proxies. */
interface WayIn {
  void send(int part, List<Row> rows);

  default void take(int part) {}

  default void release(int part) {}

  default void stop(boolean killed) {}

  /** The library, which {@code feed} also runs for a file or pipe. */
  class Library implements WayIn {
    final Feed feed;
    private final ProxyCluster cluster;
    private final List<Row> sent = new ArrayList<>();

    Library(ProxyCluster cluster, String machine, FeedSource source) {
      this.cluster = cluster;
      feed =
          cluster.feed(
              machine,
              source,
              (tag, epoch, verdict, sentAt, answeredAt) ->
                  sent.get((int) tag).answer(verdict == Verdict.COUNTED, epoch));
    }

    @Override
    public void send(int part, List<Row> rows) {
      for (Row row : rows) {
        sent.add(row);
        feed.offer(sent.size() - 1, row.report);
      }
    }

    @Override
    public void stop(boolean killed) {
      if (killed) {
        cluster.crash(feed);
      } else {
        assertThat(feed.finish()).isNotNull();
      }
    }
  }

  /** A member of a Kafka group. It skips the records that are too old to count. */
  final class Member extends Library {
    private final Set<Integer> held = new TreeSet<>();
    private final int partitions;

    Member(ProxyCluster cluster, String machine, FeedSource source, String log, int partitions) {
      super(cluster, machine, source.shared());
      this.partitions = partitions;
      feed.parts().nameLog(log);
    }

    @Override
    public void take(int part) {
      held.add(part % partitions);
      feed.parts().hold(Set.copyOf(held), partitions);
    }

    @Override
    public void release(int part) {
      held.remove(part % partitions);
      feed.parts().hold(Set.copyOf(held), partitions);
    }

    @Override
    public void send(int part, List<Row> rows) {
      long oldest = feed.parts().oldestUsefulMillis().orElseThrow();
      List<Row> useful = rows.stream().filter(row -> row.report.timeMillis() >= oldest).toList();
      feed.parts().turnTo(part % partitions);
      feed.noteSkipped(rows.size() - useful.size());
      super.send(part, useful);
    }
  }

  /** A client that posts each step's reports to any proxy, and declares them. */
  record JsonClient(ProxyCluster cluster, List<JsonIntake> proxies, FeedSource source)
      implements WayIn {
    @Override
    public void send(int part, List<Row> rows) {
      Request request =
          new Request(
              "POST",
              "/v1/reports",
              Map.of(),
              EmptyHttpHeaders.INSTANCE,
              body(rows).toString().getBytes(UTF_8),
              new Identity("poster", Role.FEED));
      JsonIntake proxy = proxies.get(cluster.world.random().nextInt(proxies.size()));
      assertThat(proxy.handle(request).thenAccept(answer -> read(answer, rows))).isNotNull();
    }

    private JsonNode body(List<Row> rows) {
      ObjectNode body = Json.MAPPER.createObjectNode();
      body.put("source", source.name()).put("received", rows.size());
      if (source.parts() > 0) {
        body.put("part", source.index() + "/" + source.parts());
      }
      ArrayNode reports = body.putArray("reports");
      for (Row row : rows) {
        reports
            .addObject()
            .put("phone", row.report.phone())
            .put("time", row.report.timeMillis())
            .put("lat", row.report.lat())
            .put("lon", row.report.lon());
      }
      return body;
    }

    private void read(Response response, List<Row> rows) {
      try {
        JsonNode verdicts = Json.MAPPER.readTree(response.body()).path("verdicts");
        for (int i = 0; i < verdicts.size(); i++) {
          if (verdicts.get(i).path("verdict").asText().equals("counted")) {
            Instant start = Instant.parse(verdicts.get(i).path("epoch").asText());
            rows.get(i).answer(true, cluster.parameters.epochs().at(start.toEpochMilli()));
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
