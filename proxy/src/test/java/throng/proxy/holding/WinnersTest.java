package throng.proxy.holding;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import throng.proxy.wire.HeldRows;

class WinnersTest {
  @Test
  void eachPhonesFirstRowWinsInWhateverOrderParcelsCame() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      long[] phones = random.longs(1 + random.nextInt(1 << random.nextInt(16))).toArray();
      Map<Long, Integer> firstKeys = new LinkedHashMap<>();
      List<HeldParcel> parcels = new ArrayList<>();
      int rows = 0;
      for (int sequence = random.nextInt(8); sequence >= 0; sequence--) {
        HeldRows held = new HeldRows(new byte[(1 + random.nextInt(1000)) * HeldRows.BYTES]);
        for (int row = 0; row < held.size(); row++, rows++) {
          held.set(row, phones[random.nextInt(phones.length)], rows, 0);
          firstKeys.putIfAbsent(held.phone(row), rows);
        }
        parcels.add(new HeldParcel(1, parcels.size(), held));
      }
      Collections.shuffle(parcels, random);

      Winners winners = new Winners(parcels);
      IntArrayList keys = new IntArrayList();
      winners.collect(keys, new ByteArrayOutputStream());

      assertThat(List.copyOf(keys)).as("seed %d", seed).isEqualTo(List.copyOf(firstKeys.values()));
      assertThat(winners.duplicates()).as("seed %d", seed).isEqualTo(rows - firstKeys.size());
    }
  }
}
