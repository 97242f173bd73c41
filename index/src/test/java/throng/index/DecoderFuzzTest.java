package throng.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import throng.index.area.Area;
import throng.index.area.PlainScan;
import throng.index.counts.Counts;
import throng.index.counts.OutlineSum;
import throng.index.series.GrowingTable;
import throng.index.series.PackedTable;
import throng.index.series.SumTable;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;

/** Bytes that pass their checksum and are wrong all the same either read, or are called corrupt. */
class DecoderFuzzTest {
  private static final int ENVELOPE_HEAD = 5;

  @Test
  void areas() {
    Format format = new Format("area", "THAR", 1);
    IndexSamples.forSeeds(
        60,
        samples -> {
          byte[] encoded = samples.area().encode();
          fuzz(
              samples,
              Arrays.copyOfRange(encoded, ENVELOPE_HEAD, encoded.length - Integer.BYTES),
              body -> Area.decode(samples.frame, format.wrap(body)).partitions());
        });
  }

  @Test
  void answers() {
    IndexSamples.forSeeds(
        30,
        samples -> {
          Counts counts = new Counts(0, 5);
          Area area = samples.area();
          samples.epoch(2).forEach(block -> PlainScan.stored(area, block, counts));
          fuzz(
              samples,
              bytes(out -> counts.write(out, OutlineSum.ALL)),
              body -> Counts.read(new Input(body), OutlineSum.ALL));
        });
  }

  @Test
  void series() {
    IndexSamples.forSeeds(
        30,
        samples -> {
          GrowingTable table = new GrowingTable();
          for (int slot = 0; slot < 4; slot++) {
            table.append(slot, IntList.of(slot, 9), IntList.of(3, samples.random.nextInt(99)));
          }
          fuzz(
              samples,
              bytes(PackedTable.of(table, new int[] {3, 1, 2, 0})::write),
              body -> SumTable.of(PackedTable.read(new Input(body), 10), 4));
        });
  }

  private static byte[] bytes(Consumer<Output> writer) {
    Output out = new Output();
    writer.accept(out);
    return out.toByteArray();
  }

  private static void fuzz(IndexSamples samples, byte[] good, Consumer<byte[]> decoder) {
    decoder.accept(good);
    for (int i = 0; i < 100; i++) {
      byte[] bad = Arrays.copyOf(good, good.length - (i % 5 == 0 ? 1 : 0));
      for (int left = samples.random.nextInt(1, 4); left > 0; left--) {
        bad[samples.random.nextInt(bad.length)] =
            (byte) samples.random.nextInt(i % 2 == 0 ? 4 : 256);
      }
      Throwable thrown = catchThrowable(() -> decoder.accept(bad));
      if (thrown != null) {
        assertThat(thrown).isInstanceOf(FormatException.class);
      }
    }
  }
}
