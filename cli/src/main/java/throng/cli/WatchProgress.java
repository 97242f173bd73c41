package throng.cli;

import java.io.IOException;
import throng.cli.command.OutputOption;
import throng.cluster.partner.ResumingWatch;

/** Tells the user how a watch's connection does. A closed output ends the watch. */
abstract class WatchProgress implements ResumingWatch.Listener {
  @Override
  public void opened(String after) {
    OutputOption.note("watching" + (after.isEmpty() ? "" : ", after " + after));
  }

  @Override
  public void lost(IOException cause) {
    OutputOption.note("no counts for now, trying again: " + cause.getMessage());
  }

  @Override
  public boolean isDone() {
    return System.out.checkError();
  }
}
