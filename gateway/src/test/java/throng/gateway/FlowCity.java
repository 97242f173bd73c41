package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.BOUNDS;
import static throng.gateway.GatewayCluster.STATION;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.gateway.GatewayCluster.Reply;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.FlowChange;
import throng.model.FlowProgress;
import throng.model.KeyScope;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.Zone;
import throng.model.Zoning;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;

/**
 * A cluster with flows on, whose tables a test makes up. The zones a and b are the group west, and
 * c is the group east. Times are minutes from a midnight.
 */
final class FlowCity {
  static final String KEY = "a-key-for-flows";
  static final long MIDNIGHT = Instant.parse("2027-01-04T00:00:00Z").toEpochMilli() / 60_000;
  static final FlowRules RULES = new FlowRules(20, 1);
  static final Bounds A = new Bounds(10.0, 45.0, 10.1, 45.07);
  static final Bounds B = new Bounds(10.0, 45.07, 10.1, 45.14);
  static final Bounds C = new Bounds(10.12, 45.0, 10.2, 45.14);
  static final Zoning ZONES =
      Zoning.of(List.of(zone("a", "west", A), zone("b", "west", B), zone("c", "east", C)));
  static final List<Place> PLACES =
      List.of(
          new Place(1, "Quay Station", GatewayCluster.wkt(STATION), Place.ALWAYS, Place.FOREVER),
          place(2, "=Stadium", "s2", 10.15),
          place(3, "Library", "", 10.17));
  static final int WEST = 1;
  static final int EAST = 2;
  static final int QUAY = FlowPairs.place(1);
  static final int STADIUM = FlowPairs.place(2);

  final GatewayCluster cluster;
  final FakePublisher publisher;
  String key = KEY;

  FlowCity() {
    cluster =
        new GatewayCluster(
            1,
            new Parameters(
                    BOUNDS,
                    20,
                    100,
                    1600,
                    List.of(1.4),
                    60_000,
                    500,
                    92 * 86_400_000L,
                    ClockSource.FEED)
                .withCarry(180_000));
    publisher = cluster.publisher;
    publisher.expiredBefore = MIDNIGHT - 100_000;
    publisher.completeness = Completeness.COMPLETE;
    turnOn(cluster);
  }

  static void turnOn(GatewayCluster cluster) {
    PartnerKey key =
        new PartnerKey(
            "flows", PartnerKey.hashOf(KEY), 1e6, 1e9, false, KeyScope.UNLIMITED.withFlows());
    cluster.publisher.change(PLACES, List.of(cluster.world.catalog().keys().get(0), key));
    cluster.publisher.edit(
        catalog ->
            catalog.with(
                CatalogPart.FLOWS,
                List.of(new FlowChange(Place.ALWAYS, true, ZONES, List.of(1, 2)))));
  }

  static Zone zone(String id, String group, Bounds box) {
    return new Zone(id, group, "all", GatewayCluster.wkt(box));
  }

  private static Place place(int id, String name, String code, double west) {
    String shape = GatewayCluster.wkt(new Bounds(west, 45.05, west + 0.01, 45.06));
    return new Place(id, name, shape, Place.ALWAYS, Place.FOREVER, 0, code);
  }

  static long slot(long minute) {
    return (MIDNIGHT + minute) / 5;
  }

  static String time(long minute) {
    return Instant.ofEpochSecond((MIDNIGHT + minute) * 60).toString();
  }

  static String between(long from, long to) {
    return "'from':'%s','to':'%s'".formatted(time(from), time(to));
  }

  static FlowRow row(FlowLevel level, int origin, int destination, int stored, int median) {
    return new FlowRow(level, FlowPairs.of(origin, destination), stored, median, DurationBins.NONE);
  }

  void change(FlowChange added) {
    publisher.edit(
        catalog ->
            catalog.with(
                CatalogPart.FLOWS,
                Stream.concat(catalog.get(CatalogPart.FLOWS).stream(), Stream.of(added)).toList()));
  }

  void use(KeyScope scope) {
    key += "+";
    PartnerKey added =
        new PartnerKey(key, PartnerKey.hashOf(key), 1e6, 1e9, false, scope.withFlows());
    replace(
        Catalog::places,
        catalog -> Stream.concat(catalog.keys().stream(), Stream.of(added)).toList());
  }

  void replacePlaces(List<Place> places) {
    replace(catalog -> places, Catalog::keys);
  }

  private void replace(
      Function<Catalog, List<Place>> places, Function<Catalog, List<PartnerKey>> keys) {
    publisher.edit(
        catalog ->
            new Catalog(
                    catalog.version(),
                    catalog.nodes(),
                    places.apply(catalog),
                    keys.apply(catalog),
                    List.of())
                .with(CatalogPart.CLUSTER_VERSION, catalog.get(CatalogPart.CLUSTER_VERSION))
                .with(CatalogPart.FLOWS, catalog.get(CatalogPart.FLOWS)));
  }

  /**
   * Publishes the time before midnight on which the first hour's trips rest, but for some minutes.
   */
  void leadIn(Integer... missing) {
    for (int minute = -255; minute < 0; minute++) {
      if (!List.of(missing).contains(minute)) {
        publisher.publish(MIDNIGHT + minute, new CloakedObjects.Builder().build());
      }
    }
  }

  /** Publishes every epoch that is still to come before a minute. */
  void runUntil(long minute) {
    for (long epoch = Math.max(MIDNIGHT, publisher.newest() + 1);
        epoch < MIDNIGHT + minute;
        epoch++) {
      publisher.publish(epoch, new CloakedObjects.Builder().build());
    }
  }

  /** Runs until an hour closes, and releases it. */
  void release(int hour, FlowRow... rows) {
    runUntil(hour * 60L + 81);
    carry(hour * 60L + 81, 0, hour(hour), rows);
  }

  static FlowPeriod hour(int hour) {
    return new FlowPeriod(slot(hour * 60L), slot(hour * 60L + 60), false);
  }

  /** Publishes one epoch with a period's tables. A day comes with its last hour, which is blank. */
  void carry(long minute, int partialShards, FlowPeriod period, FlowRow... rows) {
    prepare(partialShards, period, rows);
    publisher.publish(MIDNIGHT + minute);
    cluster.world.runFor(100);
  }

  /** Has the next epoch carry a period's tables. */
  void prepare(int partialShards, FlowPeriod period, FlowRow... rows) {
    List<FlowBlock> blocks = new ArrayList<>(blocks(period, partialShards, rows));
    if (period.daily()) {
      blocks.addAll(blocks(new FlowPeriod(period.untilSlot() - 12, period.untilSlot(), false), 0));
    }
    publisher.flowBlocks = blocks;
    publisher.flowProgress = new FlowProgress(period.untilSlot(), Place.ALWAYS, Place.ALWAYS);
  }

  private static List<FlowBlock> blocks(FlowPeriod period, int partialShards, FlowRow... rows) {
    return IntStream.range(0, FlowPairs.PARTS)
        .mapToObj(
            part ->
                new FlowBlock(
                    0,
                    period,
                    part,
                    RULES,
                    partialShards,
                    Arrays.stream(rows)
                        .filter(row -> FlowPairs.part(row.pair()) == part)
                        .sorted(Comparator.comparingLong(FlowRow::key))
                        .toList()))
        .toList();
  }

  Reply ask(int gateway, String uri, String fields) {
    return cluster.world.await(
        cluster.send(gateway, GatewayCluster.request(key, "POST", uri, "{" + fields + "}")));
  }

  Reply get(String uri) {
    return cluster.call(GatewayCluster.request(key, "GET", uri, ""));
  }

  JsonNode flows(String fields) {
    return answer(ask(0, "/v1/flows", fields));
  }

  JsonNode dwell(String fields) {
    return answer(ask(0, "/v1/dwell", fields));
  }

  private static JsonNode answer(Reply reply) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
  }
}
