package throng.client.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.client.wire.Account.Span;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.Label.Kind;
import throng.model.FormatException;
import throng.model.Parameters;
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

  @Test
  void aParcelWithNoLabelHasTheBytesOfTheReleaseBefore() {
    String row = "00".repeat(Rows.BYTES);
    String start = "0100000000000000" + "02000000";

    assertThat(hex(new Parcel(1, 2, 3, new byte[Rows.BYTES])))
        .isEqualTo(start + "03" + "18000000" + row);
    assertThat(hex(new Parcel(1, 2, 3, new Label(Kind.MARKS, -2), new byte[Rows.BYTES])))
        .isEqualTo(start + "83" + "02" + "feffffff" + "18000000" + row);
  }

  @Test
  void aStampHoldsEveryPartAtBothEndsOfTime() {
    for (int part = 0; part < Origin.MAX_PARTS; part++) {
      for (int time : new int[] {(int) -Parameters.MAX_CARRY_MILLIS, -1, 0, Rows.NEWEST_TIME}) {
        int stamp = Rows.stamp(time, part);
        assertThat(List.of(Rows.timeOf(stamp), Rows.partOf(stamp))).containsExactly(time, part);
      }
    }
  }

  @Test
  void anAccountOfTheReleaseBeforeLosesItsTilesAndKeepsItsTimes() {
    ByteBuf bytes = Unpooled.buffer();
    Codec.cbor(Object.class)
        .write(
            Map.of(
                "epoch",
                7,
                "times",
                new Span(1, 2),
                "tiles",
                List.of(Map.of("latitude", 1, "longitude", 1, "refused", 1))),
            bytes);

    assertThat(Codec.cbor(Account.class).read(bytes).stretches()).containsExactly(new Span(1, 2));
  }

  private static String hex(Parcel parcel) {
    ByteBuf bytes = Unpooled.buffer();
    parcel.write(bytes);
    assertThat(bytes.readableBytes()).isEqualTo(parcel.length());
    assertThat(Parcel.read(bytes.slice())).usingRecursiveComparison().isEqualTo(parcel);
    return ByteBufUtil.hexDump(bytes);
  }

  private static Ask ask(String hex) {
    return Codec.cbor(Ask.class).read(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
  }
}
