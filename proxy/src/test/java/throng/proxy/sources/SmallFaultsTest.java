package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.sources.TileWorld.GRID;
import static throng.proxy.sources.TileWorld.tile;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Box;
import throng.model.Completeness;
import throng.model.Coverage;
import throng.proxy.sources.TileWorld.Run;

/** A fault changes no area of which it is a tiny part, however few phones it has. */
class SmallFaultsTest {
  private static final int SECRETS = 40;
  private static final int VILLAGE = tile(0, 0);
  private static final int CORNER = tile(-9, -9);
  private static final Box CITY = GRID.districtBox(GRID.district(VILLAGE));

  /** The fewer ones show only now and then, and are followed in between. */
  @ParameterizedTest
  @ValueSource(ints = {50, 100, 130, 300})
  void aVillagesLapsedPhonesLeaveItsCityComplete(int lapsed) {
    for (int secret = 0; secret < SECRETS; secret++) {
      TileWorld world = new TileWorld(secret);
      Run run = city(world).with(VILLAGE, 500);
      world.live(4);
      run.lapsed.setCount(VILLAGE, 300);
      world.live(1);
      run.lapsed.setCount(VILLAGE, lapsed);
      world.live(4);

      assertThat(world.readings(CITY, 4)).containsOnly(Coverage.COMPLETE);
      assertThat(world.readings(GRID.extent(), 4)).containsOnly(Coverage.COMPLETE);
      assertThat(world.readings(GRID.tileBox(VILLAGE), 4).get(0).isIncomplete()).isTrue();
    }
  }

  /** Its phones are all over the city, though it is said to serve one corner. */
  @ParameterizedTest
  @ValueSource(ints = {130, 200, 400})
  void aSourceThatLacksAFewKeepsItsDoubtToItsOwnGround(int lacking) {
    for (int secret = 0; secret < SECRETS; secret++) {
      TileWorld world = new TileWorld(secret);
      city(world);
      Run unruly = world.start("unruly");
      world.declare("unruly", CORNER);
      tilesOfCity().forEach(each -> unruly.with(each, 30));
      world.live(4);
      IntStream.range(0, lacking).forEach(at -> unruly.marked.add(tilesOfCity().get(at % 100)));
      world.live(3);

      assertThat(world.readings(CITY, 4)).containsOnly(Coverage.COMPLETE);
    }
  }

  @Test
  void soDoItsNamelessRows() {
    assertCompleteAfterAVillagesFault(true);
  }

  @Test
  void andThoseThatSwitchOffInADeploy() {
    assertCompleteAfterAVillagesFault(false);
  }

  /** A run is replaced by one that lacks some of a town, and an hour passes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLackIsWeighedByItsShareAndNeverForgotten(boolean closes) {
    Random random = new Random(Long.getLong("seed", 1));
    for (int life = 0; life < SECRETS / 4; life++) {
      long secret = random.nextLong();
      int town = random.nextInt(8000, 20_000);
      boolean wasDoubted = false;
      for (int lacking : List.of(town / 25, town / 8, town / 3, town * 2 / 3)) {
        TileWorld world = new TileWorld(secret);
        Run run = city(world).with(VILLAGE, town);
        world.live(4);
        world.deploy(run, closes, VILLAGE, lacking);
        world.live(360);

        List<Coverage> ofCity = world.readings(CITY, 12);
        double share = lacking / (300_000.0 + town);
        assertThat(world.readings(GRID.tileBox(VILLAGE), 12)).doesNotContain(Coverage.COMPLETE);
        if (share < 0.009) {
          assertThat(ofCity).as("%d of %d", lacking, town).containsOnly(Coverage.COMPLETE);
        } else if (share > 0.02 || wasDoubted) {
          assertThat(ofCity).as("%d of %d", lacking, town).doesNotContain(Coverage.COMPLETE);
        }
        wasDoubted = !ofCity.contains(Coverage.COMPLETE);
      }
    }
  }

  /** The town lacks 1.75%, and the village under 1% of both. Together they lack 2.5%. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aTownsSlightLackAddsToThatOfTheVillageBesideIt(boolean closes, boolean inOneDeploy) {
    int town = tile(1, 0);
    Box both = span(VILLAGE, town);
    for (int secret = 0; secret < SECRETS; secret++) {
      TileWorld world = new TileWorld(secret);
      Run run = city(world).with(town, 40_000).with(VILLAGE, 800);
      world.live(4);
      if (inOneDeploy) {
        run = world.deploy(run, closes, Map.of(town, 700, VILLAGE, 340));
      } else {
        run = world.deploy(run, closes, town, 700);
        world.live(40);
        assertThat(world.stated).last().isEqualTo(Completeness.COMPLETE);
        run = world.deploy(run, closes, VILLAGE, 340);
      }
      int from = world.stated.size();
      world.live(60);

      assertThat(world.readings(both, from)).doesNotContain(Coverage.COMPLETE);
      assertThat(world.readings(GRID.tileBox(town), from)).containsOnly(Coverage.COMPLETE);
      assertThat(world.readings(CITY, from)).containsOnly(Coverage.COMPLETE);

      run.with(town, 700);
      world.live(2);
      assertThat(world.readings(both, from)).last().isEqualTo(Coverage.COMPLETE);
    }
  }

  /** The rest of the service area's lack is too small to show, and is in a full district. */
  @Test
  void aVillageThatShowsItsLackDoubtsNoThinGroundElsewhere() {
    for (int secret = 0; secret < SECRETS; secret++) {
      TileWorld world = new TileWorld(secret);
      Run run = city(world).with(CORNER, 1900).with(VILLAGE, 2100);
      world.live(4);
      world.deploy(run, true, Map.of(CORNER, 460, VILLAGE, 140));

      assertThat(world.readings(GRID.tileBox(CORNER), 0)).last().isEqualTo(Coverage.FALLEN);
      assertThat(world.readings(GRID.tileBox(tile(9, 9)), 0)).last().isEqualTo(Coverage.COMPLETE);
    }
  }

  /** Nothing is heard of a crowd that gathers where no phone's reports come from. */
  @Test
  void butADesertedVillageHasNoSize() {
    TileWorld world = new TileWorld(1);
    Run run = city(world).with(VILLAGE, 400);
    world.live(4);
    world.deploy(run, false, VILLAGE, 400);

    assertThat(world.readings(CITY, 0)).last().matches(Coverage::isIncomplete);
  }

  /** It is of about a thousandth of the city. */
  private static void assertCompleteAfterAVillagesFault(boolean nameless) {
    TileWorld world = new TileWorld(1);
    Run run = city(world).with(VILLAGE, 3000);
    world.live(4);
    if (nameless) {
      run.nameless.add(VILLAGE, 400);
      world.live(1);
    } else {
      world.deploy(run, true, VILLAGE, 400);
    }

    assertThat(world.readings(CITY, 0)).last().isEqualTo(Coverage.COMPLETE);
    assertThat(world.readings(GRID.extent(), 0)).last().isEqualTo(Coverage.COMPLETE);
    assertThat(world.readings(GRID.tileBox(VILLAGE), 0)).last().isNotEqualTo(Coverage.COMPLETE);
  }

  private static Box span(int westTile, int eastTile) {
    Box west = GRID.tileBox(westTile);
    return new Box(west.west(), west.south(), GRID.tileBox(eastTile).east(), west.north());
  }

  private static Run city(TileWorld world) {
    Run run = world.start("city");
    tilesOfCity().forEach(each -> run.with(each, 3000));
    return run;
  }

  private static List<Integer> tilesOfCity() {
    return IntStream.range(0, 100).mapToObj(at -> tile(1 + at % 10, 1 + at / 10)).toList();
  }
}
