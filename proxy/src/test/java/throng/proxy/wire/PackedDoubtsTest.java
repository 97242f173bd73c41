package throng.proxy.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.proxy.wire.Doubts.Doubt;

class PackedDoubtsTest {
  private final CBORMapper cbor = new CBORMapper();
  private final Random random = new Random(1);

  @Test
  void eitherFormIsReadBackAsItWasWritten() throws IOException {
    Doubts doubts =
        new Doubts(
            List.of(
                new Doubt(Integer.MAX_VALUE, Doubts.NEVER, 1500, true),
                Doubt.retired(7),
                new Doubt(Integer.MIN_VALUE, 1_800_000_000_000L, 0, false)));

    for (Doubts form : List.of(doubts, doubts.packed())) {
      byte[] bytes = cbor.writeValueAsBytes(form);
      Doubts read = cbor.readValue(bytes, Doubts.class);

      assertThat(read).isEqualTo(doubts);
      assertThat(read.unpacked().isRetired(7)).isTrue();
      assertThat(cbor.writeValueAsBytes(read)).isEqualTo(bytes);
      assertThat(cbor.writeValueAsBytes(read.unpacked())).isEqualTo(cbor.writeValueAsBytes(doubts));
    }
    assertThat(cbor.readTree(cbor.writeValueAsBytes(doubts)).at("/1/sender").asInt()).isEqualTo(7);
  }

  @Test
  void aDoubtTakesUnderEightBytes() throws IOException {
    List<Doubt> all =
        Stream.generate(
                () ->
                    new Doubt(
                        random.nextInt(),
                        1_800_000_000_000L + random.nextInt(10_000),
                        random.nextInt(1500),
                        true))
            .limit(200_000)
            .toList();

    assertThat(cbor.writeValueAsBytes(new Doubts(all).packed())).hasSizeLessThan(8 * all.size());
  }
}
