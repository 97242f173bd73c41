package throng.proxy.places;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.places.VisitsTest.place;
import static throng.proxy.places.VisitsTest.units;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Epochs;

class RationedSleepTest {
  /** It may have an entry again as any slot begins, and is then present with no new report. */
  @Test
  void aPhoneInsideWithNoEntryLeftIsDueAsTheNextSlotBegins() {
    PlaceIndex index = new PlaceIndex(new Epochs(10_000), List.of(place(1, 0, 200, 0)));
    long[] phone = {WatchedPhone.unwatched(42), 0, 0, 0};
    List<Integer> dueIn = new ArrayList<>();
    Visits visits = Visits.NONE;
    for (int epoch = 0; epoch <= 12; epoch++) {
      Visits.Step step = visits.step(epoch, index, 30_000);
      step.startCounting();
      dueIn.add(step.see(phone, 0, units(epoch % 2 == 0 ? 100 : 900), 0, false, true, true));
      visits = step.finish();
    }

    assertThat(dueIn.subList(0, 12)).containsOnly(Integer.MAX_VALUE);
    assertThat(dueIn.get(12)).isEqualTo(30 - 12);
  }
}
