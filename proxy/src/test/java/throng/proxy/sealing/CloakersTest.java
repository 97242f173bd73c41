package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CloakersTest {
  private static final List<String> ALL = List.of("a", "b", "c", "d", "e", "f");

  @Test
  void aLostSitesTasksAreSpreadEvenlyAndAlikeByEverySealer() {
    List<String> dealt = deal(List.of("e", "a", "f", "b"));

    assertThat(HashMultiset.create(dealt).entrySet()).hasSize(4).allMatch(e -> e.getCount() == 6);
    assertThat(dealt).isEqualTo(deal(List.of("a", "b", "e", "f")));
    assertThat(dealt.subList(6, 8)).as("the others keep their own").containsExactly("a", "b");
  }

  private static List<String> deal(List<String> prompt) {
    return IntStream.range(0, 24).mapToObj(new Cloakers(ALL, prompt)::of).toList();
  }
}
