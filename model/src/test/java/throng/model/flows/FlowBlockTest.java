package throng.model.flows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.model.flows.DurationBins.NONE;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import throng.model.BlockId;
import throng.model.FormatException;

class FlowBlockTest {
  private static final FlowPeriod HOUR = new FlowPeriod(5_900_004, 5_900_016, false);
  private static final FlowRules RULES = new FlowRules(20, 1);
  private static final FlowRow TRIPS =
      new FlowRow(FlowLevel.GROUP, FlowPairs.of(1, 2), 40, 9, NONE);
  private static final FlowRow VISITS =
      new FlowRow(FlowLevel.GROUP, FlowPairs.visit(3), 4000, 0, 63);
  private static final FlowBlock BLOCK =
      block(TRIPS, VISITS, new FlowRow(FlowLevel.REGION, FlowPairs.of(3, 0), 77, NONE, NONE));

  @Test
  void itIsReadBackAndNamedLikeAnyBlock() {
    assertThat(FlowBlock.decode(BLOCK.encode())).isEqualTo(BLOCK);
    assertThat(BlockId.of(BLOCK.encode())).isEqualTo(new BlockId(177_000_700, 515));
    FlowBlock day = new FlowBlock(1, new FlowPeriod(0, 288, true), 15, RULES, 128, List.of());
    assertThat(FlowBlock.decode(day.encode())).isEqualTo(day);
  }

  @Test
  void storedBytesAreReadInEveryLaterRelease() {
    assertThat(
            FlowBlock.decode(
                HexFormat.of()
                    .parseHex(
                        "5448464201f8c3e6a8018304c89bd0050c14fc1f0003828090808002000a8180f4ff3ff81e0140fdffab80c0012510cc2f1f")))
        .isEqualTo(BLOCK);
  }

  @Test
  void tooManyRowsRaiseK() {
    FlowBlock cut = BLOCK.withAtMost(2);

    assertThat(BLOCK.withAtMost(3)).isEqualTo(BLOCK);
    assertThat(cut.rows()).containsExactly(VISITS);
    assertThat(cut.rules().withheldAtMost(LegKind.TRIP)).isEqualTo(220 + 79);
  }

  @Test
  void itHoldsNoRowThatMayNotBeReleased() {
    for (FlowRow row :
        List.of(
            new FlowRow(FlowLevel.GROUP, FlowPairs.of(1, 2), 39, NONE, NONE),
            new FlowRow(FlowLevel.ZONE, FlowPairs.of(1, 2), 40, NONE, NONE),
            new FlowRow(FlowLevel.GROUP, FlowPairs.of(1, 3), 40, NONE, NONE),
            new FlowRow(FlowLevel.REGION, FlowPairs.of(1, 2), 400, 5, NONE),
            new FlowRow(FlowLevel.REGION, FlowPairs.visit(3), 400, NONE, NONE),
            new FlowRow(FlowLevel.GROUP, FlowPairs.of(FlowPairs.place(1), 2), 400, NONE, NONE))) {
      assertThatThrownBy(() -> block(row), "%s", row).isInstanceOf(FormatException.class);
    }
    assertThatThrownBy(() -> block(VISITS, TRIPS)).hasMessageContaining("out of order");
  }

  @Test
  void anyOtherBodyIsABlockOrCorrupt() {
    byte[] bytes = BLOCK.encode();
    int corrupt = 0;
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      byte[] body = Arrays.copyOfRange(bytes, 5, bytes.length - 4);
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      try {
        FlowBlock read = FlowBlock.decode(FlowBlock.FORMAT.wrap(body));
        assertThat(FlowBlock.decode(read.encode())).as("seed %d", seed).isEqualTo(read);
      } catch (FormatException e) {
        corrupt++;
      }
    }
    assertThat(corrupt).isBetween(1000, 4900);
  }

  @Test
  void aBinsMiddleIsWithinSevenPercentOfItsTimes() {
    for (int seconds = 55; seconds < 75_000; seconds += 7) {
      assertThat((double) DurationBins.seconds(DurationBins.of(seconds)) / seconds)
          .isBetween(0.93, 1.07);
    }
    assertThat(List.of(0, 60, 61, 1_000_000)).map(DurationBins::of).containsExactly(0, 0, 1, 63);
  }

  private static FlowBlock block(FlowRow... rows) {
    return new FlowBlock(177_000_700, HOUR, 3, RULES, 0, List.of(rows));
  }
}
