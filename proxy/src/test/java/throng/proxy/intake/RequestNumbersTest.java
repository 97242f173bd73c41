package throng.proxy.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.testkit.World;

class RequestNumbersTest {
  /** With a random start for each run, so many requests would clash almost surely. */
  @Test
  void proxiesThatRestartEveryFewSecondsRepeatNoNumberInFiveMinutes() {
    Set<Integer> seen = new HashSet<>();
    int requests = 0;
    for (int place = 0; place < 3; place++) {
      for (long start = 0; start < 300_000; start += 5000) {
        RequestNumbers run = new RequestNumbers("proxy-" + place);
        for (long millis = start; millis < start + 4500; millis++, requests++) {
          seen.add(run.next(place, World.START_MILLIS + millis));
        }
      }
    }

    assertThat(seen.size()).isEqualTo(requests);
  }
}
