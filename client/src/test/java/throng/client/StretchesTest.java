package throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;

class StretchesTest {
  @Test
  void theLongestJumpsAreKeptHoweverManyThereAre() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      long[] jumps = random.longs(trial % 40, 1, 600).toArray();
      Stretches stretches = new Stretches();
      long time = 1000;
      stretches.add(time);
      for (long jump : jumps) {
        time += jump;
        stretches.add(time);
      }

      List<Span> spans = stretches.list();
      assertThat(new Span(spans.get(0).first(), spans.get(spans.size() - 1).last()))
          .isEqualTo(new Span(1000, time));
      assertThat(
              IntStream.range(1, spans.size())
                  .mapToObj(at -> spans.get(at).first() - spans.get(at - 1).last()))
          .containsExactlyInAnyOrderElementsOf(
              Arrays.stream(jumps)
                  .filter(jump -> jump > 250)
                  .boxed()
                  .sorted(Comparator.reverseOrder())
                  .limit(Account.MAX_STRETCHES - 1)
                  .toList());
    }
  }
}
