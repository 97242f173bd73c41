package throng.checker.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.OldHours;
import throng.checker.promise.Promise;
import throng.cluster.NodeProcess;
import throng.cluster.folder.Addresses;
import throng.cluster.partner.GatewayClient;
import throng.model.Bounds;
import throng.model.Json;
import throng.model.Placement;
import throng.model.Role;

/**
 * Asks the gateways how many were in the whole service area in each of the {@link OldHours}. The
 * truth is a sum of weights, so each answer is judged at once, also while an hour is lost.
 */
final class HourlyCounts {
  private static final double ROUNDING = 0.001;

  private final OldHours hours;
  private final Bounds bounds;
  private final Map<String, GatewayClient> gateways = new TreeMap<>();
  private int asked;

  HourlyCounts(TestBed testBed, OldHours hours) throws IOException {
    this.hours = hours;
    bounds = testBed.cluster().parameters().bounds();
    for (NodeProcess gateway : testBed.cluster().nodes(Role.GATEWAY)) {
      GatewayClient partner =
          new GatewayClient(Addresses.url(gateway.node()), testBed.cluster().partnerKey());
      gateways.put(gateway.name(), partner);
    }
  }

  /** A gateway gave no numbers. */
  record Failure(String gateway, int status, String reason) {
    @Override
    public String toString() {
      return gateway + " answers " + status + " about the old hours: " + reason;
    }
  }

  static Instant start(long hour) {
    return Instant.ofEpochMilli(hour * Placement.SPAN_MILLIS);
  }

  /** Why some gateway can't count all the hours at once. It throws if one is wrong. */
  Optional<String> failure() throws IOException {
    return hours.isEmpty()
        ? Optional.empty()
        : ask(hours.firstHour(), hours.endHour() - 1).stream().map(Failure::toString).findFirst();
  }

  void askEachHour() throws IOException {
    for (long hour = hours.firstAsked(); hour < hours.endHour() - 1; hour++) {
      ask(hour, hour + 1);
    }
  }

  /** Asks every gateway about the hours {@code [from, to)}, and throws if one is wrong. */
  List<Failure> ask(long from, long to) throws BrokenPromiseException {
    List<Failure> failures = new ArrayList<>();
    for (Map.Entry<String, GatewayClient> gateway : gateways.entrySet()) {
      JsonNode answer;
      try {
        answer = gateway.getValue().count(question(from, to));
      } catch (IOException e) {
        int status =
            e instanceof GatewayClient.Refusal refusal ? refusal.status() : Exchange.NO_RESPONSE;
        failures.add(new Failure(gateway.getKey(), status, String.valueOf(e.getMessage())));
        continue;
      }
      for (long hour = from; hour < to; hour++) {
        check(gateway.getKey(), hour, answer, answer.path("series").path((int) (hour - from)));
      }
    }
    return failures;
  }

  /** Each is a little wider than the last, so that no gateway has the answer ready. */
  private JsonNode question(long from, long to) {
    double west = bounds.west() - ++asked * 1e-6;
    List<List<Double>> ring =
        List.of(
            List.of(west, bounds.south()),
            List.of(bounds.east(), bounds.south()),
            List.of(bounds.east(), bounds.north()),
            List.of(west, bounds.north()));
    ObjectNode question =
        Json.MAPPER.valueToTree(
            Map.of("area", Map.of("type", "Polygon", "coordinates", List.of(ring))));
    return question.put("from", start(from) + "").put("to", start(to) + "").put("step", "1h");
  }

  private void check(String gateway, long hour, JsonNode answer, JsonNode point)
      throws BrokenPromiseException {
    OptionalDouble truth =
        hours.epochs(hour).stream()
            .mapToLong(
                epoch ->
                    epoch.blocks().stream()
                        .flatMapToInt(block -> block.objects().weights().stream())
                        .sum())
            .average();
    JsonNode count = point.path("count");
    boolean right =
        truth.isPresent()
            ? count.isNumber() && Math.abs(count.asDouble() - truth.getAsDouble()) <= ROUNDING
            : count.isNull() && inGap(answer, hour);
    if (!right) {
      throw new BrokenPromiseException(
          Promise.P3,
          "%s answers %s for the hour from %s, which has %s"
              .formatted(
                  gateway, point, start(hour), truth.isPresent() ? truth.getAsDouble() : "a gap"));
    }
  }

  private static boolean inGap(JsonNode answer, long hour) {
    return answer
        .path("gaps")
        .valueStream()
        .anyMatch(
            gap ->
                !Instant.parse(gap.path("from").asText()).isAfter(start(hour))
                    && !Instant.parse(gap.path("to").asText()).isBefore(start(hour + 1)));
  }
}
