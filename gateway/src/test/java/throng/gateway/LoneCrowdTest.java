package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import throng.gateway.answer.Estimate;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rest;
import throng.model.VaguePhones;

/** 330 phones stand where four regions of 400 m meet, and none of those has enough to release. */
class LoneCrowdTest {
  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final Grid grid;
  private final int tile;
  private final double longitude;
  private final double latitude;

  LoneCrowdTest() {
    Parameters parameters = cluster.world.parameters();
    grid = parameters.grid(parameters.initialRules());
    tile = grid.nearestTile(grid.x(10.1), grid.y(45.07));
    long region = grid.region(tile, 3, 0);
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(CloakedObjects.key(region, Motions.STILL), 240);
    cluster.publisher.follow(parameters.initialRules());
    cluster.publisher.state(VaguePhones.NONE);
    cluster.publisher.publish(START, objects.build(), () -> new Rest(grid.extent(), 90));
    Box box = grid.box(region);
    longitude = grid.longitude((box.west() + box.east()) / 2.0);
    latitude = grid.latitude((box.south() + box.north()) / 2.0);
  }

  @Test
  void theRangeHoldsThem() {
    String circle = "{'area':{'type':'Circle','center':[%s,%s],'radius':140}}";

    StationCrowds.assertHolds(
        cluster.count(circle.formatted(longitude, latitude)).json().get("mean"), 330);
  }

  @Test
  void aDeviceCountIsGivenOnlyIfItCanStandWithoutItsRange() {
    assertThat(devicesWithin(140)).isEqualTo("{\"status\":\"TIME_INTERVAL_NO_DATA_FOUND\"}");
    assertThat(devicesWithin(2000)).isEqualTo("{\"status\":\"SUPPORTED_AREA\",\"count\":330}");
  }

  @Test
  void aRangeThatIsWideOnlyUpwardsLeavesItsValueStanding() {
    assertThat(new Estimate(300, 230, 1400, 2).isInSeriousDoubt()).isFalse();
    assertThat(new Estimate(300, 100, 1400, 2).isInSeriousDoubt()).isTrue();
  }

  /** The walkers' region has a corner in the circle, and they may all pass outside it. */
  @Test
  void theRangeOfVisitsHoldsThatACrowdBesideThemNeverCameIn() {
    for (long epoch = START + 1; epoch <= START + 30; epoch++) {
      CloakedObjects.Builder objects = new CloakedObjects.Builder();
      for (int heading = 1; heading <= Motions.HEADINGS; heading++) {
        objects.add(CloakedObjects.key(grid.region(tile, 2, 4), heading), 1000);
      }
      objects.add(CloakedObjects.key(grid.region(tile, 3, 0), Motions.STILL), 240);
      cluster.publisher.publish(epoch, objects.build(), () -> new Rest(grid.extent(), 90));
    }
    String circle =
        "{'area':{'type':'Circle','center':[%s,%s],'radius':600},'from':'-5m','to':'now'}";

    StationCrowds.assertHolds(
        cluster.count(circle.formatted(longitude, latitude)).json().get("people"), 330);
  }

  /** The circle has a fifth of the walkers' region, and nobody else is near. */
  @Test
  void soItDoesThatNobodyWasOnTheEmptyGroundBesideACrowd() {
    long region = grid.region(tile, 2, 3);
    for (long epoch = START + 1; epoch <= START + 31; epoch++) {
      CloakedObjects.Builder objects = new CloakedObjects.Builder();
      for (int heading = 1; heading <= Motions.HEADINGS; heading++) {
        objects.add(CloakedObjects.key(region, heading), 20);
      }
      cluster.publisher.publish(epoch, objects.build(), () -> new Rest(grid.extent(), 90));
    }
    Box box = grid.box(region);
    String circle =
        "{'area':{'type':'Circle','center':[%s,%s],'radius':500},'from':'-5m','to':'now'}"
            .formatted(
                grid.longitude(2.0 * box.east() - box.west()),
                grid.latitude((box.south() + box.north()) / 2.0));

    JsonNode visits = cluster.count(circle).json().at("/people/estimate");

    assertThat(visits.get("value").asInt()).isPositive();
    assertThat(visits.get("low").asDouble()).isZero();
  }

  private String devicesWithin(int metres) {
    String circle =
        "{'area':{'areaType':'CIRCLE','center':{'longitude':%s,'latitude':%s},'radius':%d}}";
    return cluster
        .post("/region-device-count/v0.2/count", circle.formatted(longitude, latitude, metres))
        .json()
        .toString();
  }
}
