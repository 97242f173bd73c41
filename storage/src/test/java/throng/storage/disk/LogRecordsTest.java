package throng.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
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

  @Test
  void aBadSectorCostsOnlyTheRecordsInIt() throws IOException {
    byte[] record = LogRecords.frame(new byte[1000]);
    byte[] file = Bytes.concat(Collections.nCopies(100, record).toArray(byte[][]::new));
    int bad = 3 * SectorStream.SECTOR_BYTES;
    List<Long> sound =
        LongStream.range(0, 100)
            .map(index -> index * record.length)
            .filter(at -> at + record.length <= bad || at >= bad + SectorStream.SECTOR_BYTES)
            .boxed()
            .toList();
    List<Long> visited = new ArrayList<>();

    assertThatIOException()
        .isThrownBy(
            () ->
                LogRecords.scan(
                    new BadSector(file, bad),
                    (content, at) -> visited.add(at.offset()),
                    () -> false));

    assertThat(visited).isEqualTo(sound);
    assertThat(LogRecords.scan(new BadSector(file, bad), (content, at) -> {}, () -> true))
        .isEqualTo(file.length);
  }

  /** A file of which every read fails that takes in one byte. */
  private static final class BadSector implements SeekableByteChannel {
    private final byte[] file;
    private final int bad;
    private int position;

    BadSector(byte[] file, int bad) {
      this.file = file;
      this.bad = bad;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      int count = Math.min(into.remaining(), file.length - position);
      if (position <= bad && bad < position + count) {
        throw new IOException("Input/output error");
      }
      into.put(file, position, count);
      position += count;
      return count == 0 ? -1 : count;
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public SeekableByteChannel position(long to) {
      position = Math.toIntExact(to);
      return this;
    }

    @Override
    public long size() {
      return file.length;
    }

    @Override
    public int write(ByteBuffer from) {
      throw new NonWritableChannelException();
    }

    @Override
    public SeekableByteChannel truncate(long size) {
      throw new NonWritableChannelException();
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
