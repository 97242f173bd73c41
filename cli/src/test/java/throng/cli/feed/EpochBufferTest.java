package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Epochs;

class EpochBufferTest {
  @Test
  void rowsGoOutInTimeOrderAndEqualOnesInTheInputs() {
    EpochBuffer buffer = new EpochBuffer(0, Epochs.NONE);
    for (long time : new long[] {9000, 2000, 5000, 2000, 1000, 500}) {
      buffer.add(new Row(buffer.size() + 1, 7, time, true, 45, 10, 0, 0));
    }
    List<Long> numbers = new ArrayList<>();

    assertThat(buffer.takeThrough(4, row -> numbers.add(row.number()))).isEqualTo(4);
    assertThat(numbers).containsExactly(2L, 4L, 3L, 1L);
    buffer.takeThrough(Long.MAX_VALUE, row -> numbers.add(row.number()));
    assertThat(numbers).endsWith(6L, 5L);
  }
}
