package throng.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRecordsTest {
  @Test
  void damageCostsOnlyTheRecordsThatItTouches(@TempDir Path folder) throws IOException {
    Path log = folder.resolve("log");
    for (int seed = 0; seed < 300; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      List<byte[]> whole = new ArrayList<>();
      byte[] file = new byte[0];
      for (int left = random.nextInt(12); left > 0; left--) {
        byte[] content = new byte[random.nextInt(random.nextInt(20) == 0 ? 100_000 : 50)];
        random.nextBytes(content);
        byte[] record = LogRecords.frame(content);
        // Its checksum's last byte could be made whole by the record that follows.
        int at = random.nextInt(record.length - Integer.BYTES);
        switch (random.nextInt(8)) {
          case 0 -> record[random.nextInt(record.length)] ^= (byte) (1 << random.nextInt(8));
          case 1 -> record[random.nextInt(Integer.BYTES)] ^= (byte) (1 << random.nextInt(8));
          case 2 -> record = Arrays.copyOf(record, at);
          case 3 -> Arrays.fill(record, at, record.length, (byte) 0);
          default -> whole.add(content);
        }
        file = Bytes.concat(file, record);
      }
      Files.write(log, file);

      List<byte[]> scanned = new ArrayList<>();
      List<LogRecords.Location> locations = new ArrayList<>();
      long length =
          LogRecords.scan(
              log,
              (content, location) -> {
                scanned.add(content);
                locations.add(location);
              });

      assertThat(length).as("seed %d", seed).isEqualTo(file.length);
      assertThat(scanned).as("seed %d", seed).containsExactlyElementsOf(whole);
      for (int i = 0; i < whole.size(); i++) {
        assertThat(LogRecords.read(log, locations.get(i))).isEqualTo(whole.get(i));
      }
    }
  }
}
