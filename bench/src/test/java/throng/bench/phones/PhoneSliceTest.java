package throng.bench.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PhoneSliceTest {
  @Test
  void theProcessesOfAllMachinesCarryEachPhoneOnce() {
    for (int phones : new int[] {1, 5, 12, 101}) {
      List<Integer> carried = new ArrayList<>();
      for (int machine = 0; machine < 3; machine++) {
        int processes = machine + 2;
        for (int process = 0; process < processes; process++) {
          PhoneSlice slice = PhoneSlice.all(1, phones).part(machine, 3).part(process, processes);
          IntStream.range(0, slice.size()).map(slice::phone).forEach(carried::add);
        }
      }
      assertThat(carried)
          .containsExactlyInAnyOrderElementsOf(IntStream.range(0, phones).boxed().toList());
    }
  }
}
