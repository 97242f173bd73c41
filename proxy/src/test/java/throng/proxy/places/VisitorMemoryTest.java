package throng.proxy.places;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.places.VisitsTest.place;
import static throng.proxy.places.VisitsTest.units;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Epochs;
import throng.model.Role;
import throng.net.rpc.Frames;

class VisitorMemoryTest {
  private static final int PHONES = 20_000;
  private static final int PLACES = 220;
  private static final int APART_METRES = 500;

  /** A restarted proxy copies it in one call. */
  @Test
  @ExpectedToFail(
      value = "core-9: nothing bounds a shard's memory of the day's visitors",
      withExceptions = AssertionError.class)
  void aShardsVisitorsFitOneCallHoweverManyPlacesTheyPass() {
    PlaceIndex index =
        new PlaceIndex(
            new Epochs(10_000),
            IntStream.rangeClosed(1, PLACES)
                .mapToObj(id -> place(id, id * APART_METRES, id * APART_METRES + 200, 0))
                .toList());
    Visits visits = Visits.NONE;
    for (int id = 1; id <= PLACES; id++) {
      Visits.Step step = visits.step(id, index, 0);
      for (int phone = 0; phone < PHONES; phone++) {
        step.see(phone, units(id * APART_METRES + 100), 0, false, true);
      }
      visits = step.finish();
    }

    assertThat(visits.encode().length).isLessThan(Frames.maxBody(Role.PROXY, Role.PROXY));
  }
}
