package throng.client.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SheddingTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 100, 3333, 9999, Shedding.ALL})
  void rowsAreAdmittedAsTheirPhonesAre(int share) {
    Rows rows = new Rows(new byte[100_000 * Rows.BYTES]);
    Random random = new Random(share);
    for (int row = 0; row < rows.size(); row++) {
      rows.set(row, random.nextLong(), 0, 0, 0, 0, 0);
    }
    int[] listed = new int[rows.size()];

    int count = Shedding.admitted(rows, share, listed);

    assertThat(Arrays.copyOf(listed, count))
        .isNotEmpty()
        .isEqualTo(
            IntStream.range(0, rows.size())
                .filter(row -> Shedding.admits(rows.phone(row), share))
                .toArray());
  }
}
