package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Report;

/** Every way in goes through the library, which tells a misread position from one that has left. */
class MisreadPositionsTest extends TwoTowns {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTownWhosePositionsAreSwappedOrHalfUnsetIsNotComplete(boolean swapped) {
    build(null);
    east.phones = PHONES / 10;
    settle();
    east.spoiledPercent = 101;
    east.spoil =
        good ->
            new Report(
                good.phone(),
                good.timeMillis(),
                swapped ? good.lon() : good.lat(),
                swapped ? good.lat() : 0,
                0,
                0);
    run(90_000);
    assertNoShortCountIsComplete(east);

    east.spoiledPercent = 0;
    run(90_000);
    assertThat(now(east).whole()).isTrue();
  }
}
