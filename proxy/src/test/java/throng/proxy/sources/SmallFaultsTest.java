package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.sources.TileWorld.GRID;
import static throng.proxy.sources.TileWorld.tile;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Box;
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
  @ExpectedToFail(
      value = "cover-132: a village's nameless rows make any area around it false",
      withExceptions = AssertionError.class)
  void soDoItsNamelessRows() {
    assertCompleteAfterAVillagesFault(true);
  }

  @Test
  @ExpectedToFail(
      value = "cover-132: a village that is awaited makes any area around it null",
      withExceptions = AssertionError.class)
  void andThoseThatSwitchOffInADeploy() {
    assertCompleteAfterAVillagesFault(false);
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
