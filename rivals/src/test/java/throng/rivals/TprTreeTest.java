package throng.rivals;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;

class TprTreeTest {
  private static final Recording RECORDING = new Recording(300_000);
  private static final long NOW = RECORDING.firstEpoch;
  private static final List<Block> BLOCKS = RECORDING.epoch(NOW);
  private static final TprTree TREE = new TprTree(RECORDING.frame, NOW, BLOCKS, 90);
  private static final DualSpaceIndex SHIPPED = new DualSpaceIndex(RECORDING.frame, NOW, BLOCKS);

  @ParameterizedTest
  @EnumSource(Outlines.class)
  void everyAnswerEqualsThatOfTheShippedIndex(Outlines outline) {
    long people = 0;
    for (byte[] encoded : outline.draw(RECORDING, 5)) {
      Area area = Area.decode(RECORDING.frame, encoded);
      Counts counts = new Counts(NOW + 5, 30);
      TREE.count(area, counts);
      Counts expected = new Counts(NOW + 5, 30);
      SHIPPED.count(area, expected);
      for (long epoch = NOW + 5; epoch < NOW + 35; epoch++) {
        assertThat(counts.total(epoch)).isEqualTo(expected.total(epoch));
      }
      assertThat(TREE.people(area, NOW + 5, 30)).isEqualTo(SHIPPED.people(area, NOW + 5, 30));
      people += TREE.people(area, NOW + 5, 30).max();
    }
    assertThat(people).isPositive();
  }
}
