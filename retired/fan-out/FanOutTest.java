package throng.rivals;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;
import throng.rivals.FanOut.Answer;
import throng.rivals.FanOut.Question;

class FanOutTest {
  @Test
  void thePartitionsAddUpToTheGatewaysAnswer(@TempDir Path home) throws IOException {
    Recording recording = new Recording(200_000);
    long now = recording.firstEpoch;
    List<Block> blocks = recording.epoch(now);
    DualSpaceIndex whole = new DualSpaceIndex(recording.frame, now, blocks);
    try (FanOut fanOut = new FanOut(home, recording.parameters, now, blocks)) {
      for (Outlines outline : Outlines.values()) {
        Question question = new Question(outline.draw(recording, 1).get(0), now + 1, 90);
        Answer expected = question.answer(recording.frame, whole);

        assertThat(expected.people().count()).as("%s", outline).isPositive();
        assertThat(fanOut.ask(question).encode()).as("%s", outline).isEqualTo(expected.encode());
      }
    }
  }
}
