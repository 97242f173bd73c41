package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster.Reply;
import throng.model.CatalogPart;
import throng.model.Digest;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.PlaceSheets;
import throng.model.Role;
import throng.net.rpc.Network;
import throng.protocol.sheets.SheetFolder;
import throng.protocol.sheets.SheetLibrary;
import throng.protocol.sheets.SheetProtocol;

/** The station is in the catalog itself. The park has a sheet, and so has the market. */
class MissingSheetTest {
  private static final Place PARK = place(2, "Park");
  private static final byte[] PARKS = PlaceSheet.encode(List.of(PARK)).get(0);
  private static final byte[] MARKETS = PlaceSheet.encode(List.of(place(3, "Market"))).get(0);
  private static final PlaceSheets SHEETS = PlaceSheets.NONE.plus(List.of(PARKS, MARKETS), PARK);

  private final StationCrowds station = new StationCrowds(1, 0).stay("crowd", 900, 0, 99);
  private final GatewayCluster cluster = station.cluster;
  private final Network proxy = cluster.world.client("supplier", Role.PROXY).network();
  private String closed;

  @BeforeEach
  void giveOneServerTheParksSheet() {
    station.publish(0, 3);
    closed = count("Quay Station", 1).text();
    cluster.publisher.edit(catalog -> catalog.with(CatalogPart.PLACE_SHEETS, SHEETS));
    give(PARKS);
    station.publish(3, 33);
    cluster.world.runFor(30_000);
  }

  @Test
  void aMissingSheetCostsOnlyItsOwnPlaces() {
    cluster.gateways.get(0).restart();
    cluster.world.runFor(WarmUp.MAX_MILLIS);

    assertThat(cluster.gateways).allMatch(gateway -> gateway.service().status().ready());
    assertThat(count("Quay Station", 1).text()).isEqualTo(closed);
    assertThat(count("Park", 31).status()).isEqualTo(200);
    assertThat(
            List.of(
                count("Market", 31),
                // The missing sheet could have an earlier drawing.
                count("Park", 1),
                cluster.post(
                    "/v1/counts", "{'places':'*','from':'%s'}".formatted(time(START + 31))),
                cluster.get("/v1/places")))
        .allSatisfy(
            reply -> {
              assertThat(reply.status()).isEqualTo(503);
              assertThat(reply.text()).contains(SheetLibrary.LACKS);
            });
  }

  @Test
  void serversSayWhatTheyLackAndMendItFromEachOther() throws IOException {
    assertThat(problems())
        .hasSameSizeAs(cluster.servers)
        .allMatch(each -> each.contains(SheetLibrary.LACKS));

    give(MARKETS);
    Files.write(folder(3).file(Digest.of(PARKS)), new byte[PARKS.length]);
    cluster.world.runFor(60_000);

    assertThat(problems()).isEmpty();
    for (int server = 0; server < cluster.servers.size(); server++) {
      assertThat(folder(server).read(Digest.of(PARKS))).contains(PARKS);
      assertThat(folder(server).read(Digest.of(MARKETS))).contains(MARKETS);
    }
    assertThat(count("Market", 31).status()).isEqualTo(200);
  }

  @Test
  void aSheetThatWasGivenUpIsNoLongerMissed() {
    cluster.publisher.edit(
        catalog -> catalog.with(CatalogPart.LOST_SHEETS, List.of(SHEETS.sheets().get(1))));
    cluster.world.runFor(3000);

    assertThat(problems()).isEmpty();
    assertThat(cluster.get("/v1/places").json().findValuesAsText("name"))
        .containsExactly("Quay Station", "Park");
    assertThat(count("Market", 31).status()).isEqualTo(400);
  }

  private void give(byte[] file) {
    cluster.world.await(
        proxy.call(
            cluster.servers.get(0).node(),
            SheetProtocol.WRITE,
            new SheetProtocol.File(file),
            5000));
  }

  private SheetFolder folder(int server) {
    return new SheetFolder(cluster.servers.get(server).context().data());
  }

  private List<String> problems() {
    return cluster.servers.stream()
        .flatMap(server -> server.service().status().problems().stream())
        .toList();
  }

  private Reply count(String place, int epoch) {
    return cluster.count("{'place':'%s','from':'%s'}".formatted(place, time(START + epoch)));
  }

  private static Place place(int id, String name) {
    return new Place(
        id, name, GatewayCluster.wkt(GatewayCluster.STATION), START / 30 + 1, Place.FOREVER);
  }
}
