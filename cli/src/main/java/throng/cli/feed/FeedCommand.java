package throng.cli.feed;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.ClusterCommand;
import throng.cli.Inputs;
import throng.cli.OutputOption;
import throng.cluster.folder.FolderResolver;
import throng.model.Role;
import throng.net.Settings;
import throng.net.tls.Credentials;

/** {@code throng feed}. */
@Command(
    name = "feed",
    description = "Send reports from a CSV, wait for every verdict, and print their totals.",
    footer = {
      "%nThe CSV's header names the fields: phone,time,lat,lon and, if they are known,",
      "speed,heading,accuracy. The exit code is 2 if no row could be read, and 1 if",
      "good rows were lost, most phones could not be counted, or the input could not",
      "be read to its end."
    })
public final class FeedCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "FILE",
      description = "The CSV, which may be gzipped, or - for standard input.")
  private Path file;

  @Option(names = "--verdicts", paramLabel = "OUT", description = "Write each row's verdict here.")
  private @Nullable Path verdicts;

  @Mixin private FeedOptions options;
  @Mixin private OutputOption output;

  @Override
  public void run() throws IOException, InterruptedException {
    options.check();
    Path folder = FolderResolver.feed(dir());
    Role role = Credentials.load(folder).role();
    if (role != Role.FEED) {
      throw new IllegalArgumentException(
          folder + " has the role " + role + ", and sending reports needs a feed's folder");
    }
    boolean standardInput = file.toString().equals("-");
    if (verdicts != null
        && !standardInput
        && Files.exists(verdicts)
        && Files.isSameFile(file, verdicts)) {
      throw new IllegalArgumentException("--verdicts would overwrite the input");
    }
    Totals totals = new Totals();
    Losses losses;
    SourceWatcher source = new SourceWatcher(OutputOption::note);
    try (InputStream in = standardInput ? System.in : Inputs.open(file)) {
      Feeder feeder =
          new Feeder(
              in, standardInput || !Files.isRegularFile(file), options, totals, OutputOption::note);
      try (VerdictFile out =
          verdicts == null
              ? null
              : new VerdictFile(
                  Files.newBufferedWriter(verdicts), Settings.read(folder).parameters().epochs())) {
        losses = feeder.run(folder, out, source);
      }
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      // What was sent before the failure stays counted, so the user needs its totals.
      if (totals.rows() > 0) {
        output.print(totals.json(), totals.text());
      }
      throw e;
    }
    source.last().ifPresent(totals::source);
    output.print(totals.json(), totals.text());
    losses.check(totals);
    source.check();
  }
}
