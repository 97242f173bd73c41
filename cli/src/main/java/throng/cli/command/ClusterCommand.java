package throng.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** A command that takes {@code --dir}, and fails by throwing. */
public abstract class ClusterCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The cluster's folder, or one from it that 'init' wrote.")
  private Path dir;

  public final Path dir() {
    return dir;
  }

  public abstract void run() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    run();
    return ExitCode.OK;
  }
}
