package throng.rivals.peers;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** One database, with one choice of settings. */
interface Contender {
  String name();

  /** How long it takes to reach its full speed at a new kind of question. */
  default Duration warmUp() {
    return Duration.ofSeconds(4);
  }

  boolean answers(QuestionKind kind);

  /** The processes whose CPU time, with that of their children, is its cost. */
  List<ProcessHandle> servers() throws IOException;

  /** The count in each epoch or, for a prediction, the weight of all that meets the area. */
  double[] ask(PeerQuestion question) throws IOException, SQLException;

  /** Whether its answers include the rest object. */
  boolean countsRest();
}
