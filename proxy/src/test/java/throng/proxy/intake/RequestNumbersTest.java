package throng.proxy.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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
          seen.add(run.next(place, 0, World.START_MILLIS + millis));
        }
      }
    }

    assertThat(seen.size()).isEqualTo(requests);
  }

  /** Each removal moves every other proxy up by one place. */
  @Test
  void proxiesThatTakeEachOthersPlacesRepeatNoNumber() {
    List<RequestNumbers> proxies =
        IntStream.range(0, 8).mapToObj(i -> new RequestNumbers("proxy-" + i)).toList();
    Set<Integer> seen = new HashSet<>();
    int requests = 0;
    for (long millis = 0; millis < 500_000; millis += 2) {
      int removed = (int) (millis / 100_000);
      for (int i = removed; i < proxies.size(); i++, requests++) {
        seen.add(proxies.get(i).next(i - removed, removed, World.START_MILLIS + millis));
      }
    }

    assertThat(seen.size()).isEqualTo(requests);
  }
}
