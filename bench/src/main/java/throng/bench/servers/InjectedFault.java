package throng.bench.servers;

import java.io.IOException;
import java.util.Locale;

/** What a benchmark does to its victims. They stay that way to the end of the run. */
public enum InjectedFault {
  KILL,
  PAUSE,
  NONE;

  public void strike(ProcessHandle victim) throws IOException, InterruptedException {
    if (this == KILL) {
      victim.destroyForcibly();
    } else if (this == PAUSE) {
      SystemCommand.run("sh", "-c", "kill -STOP " + victim.pid());
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
