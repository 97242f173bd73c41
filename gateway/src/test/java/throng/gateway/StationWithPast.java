package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.List;
import throng.model.KeyScope;
import throng.model.PartnerKey;

/**
 * A station with earlier days. Epochs count from {@code START}, and only those that a forecast
 * learns from are published.
 */
abstract class StationWithPast {
  static final int HOUR = 360;
  static final int DAY = 8640;
  static final String PLACE = "'place':'Quay Station'";
  static final String AREA = "'area':{'type':'Circle','center':[10.082,45.057],'radius':500}";

  final StationCrowds station = new StationCrowds(1, 0);
  final GatewayCluster cluster = station.cluster;

  void createKey(KeyScope scope) {
    cluster.publisher.change(
        cluster.world.catalog().places(),
        List.of(new PartnerKey("own", PartnerKey.hashOf("own"), 1e6, 1e9, false, scope)));
  }

  JsonNode askWithKey(String path, String body) {
    GatewayCluster.Reply reply = cluster.call(GatewayCluster.request("own", "POST", path, body));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
  }

  /** Nobody is there until five minutes after the start, and all are after half an hour. */
  void rush(long start, int phones) {
    for (int part = 0; part < 5; part++) {
      station.stay(start + " " + part, phones / 5, start + (2 + part) * SLOT, start + 2 * HOUR);
    }
    for (int slot = -12; slot <= 13; slot++) {
      station.standing = phones / 5 * Math.max(0, Math.min(5, slot - 1));
      station.publish(start + slot * SLOT, start + slot * SLOT + 1);
      if (slot == 10) {
        // A heat map reads the very epoch that matches its own.
        station.publish(start + slot * SLOT + 1, start + slot * SLOT + 2);
      }
    }
    station.standing = 0;
  }

  void now(long epoch) {
    station.publish(epoch - 1, epoch + 1);
  }

  JsonNode in50Minutes(int gateway, String where, String more) {
    return cluster
        .count(gateway, "{%s,'from':'+50m','forecast':true%s}".formatted(where, more))
        .json();
  }

  /** A drawn area also gets its share of the rest object. */
  static void assertAbout(JsonNode answer, int phones) {
    assertThat(answer.at("/mean/estimate/value").asInt()).isCloseTo(phones, withinPercentage(5));
  }

  /** The fullest but for the far corner's. */
  static double cellOfTheHall(JsonNode map) {
    return Streams.stream(map.at("/cells/estimate/value"))
        .skip(1)
        .flatMap(Streams::stream)
        .mapToDouble(JsonNode::asDouble)
        .max()
        .orElseThrow();
  }

  static String event(long start) {
    return "{'start':'%s','end':'%s'}"
        .formatted(time(START + start), time(START + start + 2 * HOUR));
  }

  static long millis(String time) {
    return Instant.parse(time).toEpochMilli();
  }
}
