package throng.client.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.wire.FeedProtocol.Ask;
import throng.model.FormatException;
import throng.net.rpc.Codec;

class FeedProtocolTest {
  /** In CBOR, {@code "feed": 2^64 - 2, "epoch": 7}. */
  private static final String FEED_AND_EPOCH =
      "6466656564" + "1bfffffffffffffffe" + "6565706f636807";

  @Test
  void aFeedMayWriteItsIdUnsigned() {
    assertThat(ask("a3" + FEED_AND_EPOCH + "66736861726473" + "8101"))
        .isEqualTo(new Ask(-2, 7, List.of(1), false));
  }

  @Test
  void aQuestionWithoutShardsIsMalformed() {
    String feedOne = "a1" + "6466656564" + "01";
    assertThatExceptionOfType(FormatException.class).isThrownBy(() -> ask(feedOne));
  }

  private static Ask ask(String hex) {
    return Codec.cbor(Ask.class).read(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
  }
}
