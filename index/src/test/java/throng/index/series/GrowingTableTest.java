package throng.index.series;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GrowingTableTest {
  private static final int KEYS = 40;
  private static final int SLOTS = 400;

  /** Keys first appear all through the hour, so that they are put in among checkpoints. */
  @Test
  void aSeriesReadsTheSameFromAnySlot() {
    SplittableRandom random = new SplittableRandom(1);
    GrowingTable table = new GrowingTable();
    int[] born = random.ints(KEYS, 0, SLOTS).toArray();
    int[][] truth = new int[KEYS][SLOTS];
    for (int slot = 0; slot < SLOTS; slot++) {
      IntList keys = new IntArrayList();
      IntList values = new IntArrayList();
      for (int key = 0; key < KEYS; key++) {
        boolean changes = slot >= born[key] && random.nextInt(1 + key) == 0;
        truth[key][slot] = changes ? random.nextInt(30) : truth[key][Math.max(0, slot - 1)];
        if (truth[key][slot] > 0) {
          keys.add(key);
          values.add(truth[key][slot]);
        }
      }
      table.append(slot, keys, values);

      assertReads(table, truth, slot, slot + 1);
      assertReads(table, truth, random.nextInt(slot + 1), slot + 1);
    }
  }

  private static void assertReads(GrowingTable table, int[][] truth, int from, int end) {
    for (int entry = 0; entry < table.size(); entry++) {
      int[] expected = Arrays.copyOfRange(truth[table.key(entry)], from, end);
      int[] values = new int[end - from];
      long[] sums = new long[end];

      table.reader(entry, from).values(from, values);
      table.reader(entry, from).addTo(sums, 1);

      Arrays.parallelPrefix(sums, Long::sum);
      assertThat(values).isEqualTo(expected);
      assertThat(Arrays.stream(sums, from, end).mapToInt(Math::toIntExact).toArray())
          .isEqualTo(expected);
    }
  }
}
