package throng.cli.feed;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import throng.cli.command.ClusterCommand;
import throng.cli.command.Inputs;
import throng.cli.command.OutputOption;
import throng.client.cells.CellPlan;
import throng.cluster.folder.FolderResolver;
import throng.kafka.TopicSettings;
import throng.model.Role;
import throng.net.Settings;
import throng.net.tls.Credentials;

/** {@code throng feed}. */
@Command(
    name = "feed",
    description = "Send reports from a CSV or a Kafka topic, and print their verdicts' totals.",
    footer = {
      "%nThe CSV's header names the fields: phone,time,lat,lon and, if they are known,",
      "speed,heading,accuracy. With --cells, phone,time,cell will do. The exit code",
      "is 2 if no row could be read, and 1 if good rows were lost, most phones could",
      "not be counted, or the input could not be read to its end. With --kafka, it is",
      "0 after SIGTERM or Ctrl-C."
    })
public final class FeedCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "The CSV, which may be gzipped, or - for standard input.")
  private @Nullable Path csv;

  @Option(
      names = "--kafka",
      paramLabel = "FILE",
      description =
          "Read a topic until stopped. FILE is a consumer's properties, with 'topic' and 'format'.")
  private @Nullable Path kafka;

  @Option(
      names = "--listen",
      paramLabel = "[HOST:]PORT",
      description =
          "Where --kafka serves /healthz and /metrics. Default: a free port of 127.0.0.1.")
  private @Nullable String listen;

  @Option(names = "--verdicts", paramLabel = "OUT", description = "Write each row's verdict here.")
  private @Nullable Path verdicts;

  @Spec private CommandSpec spec;
  @Mixin private FeedOptions options;
  @Mixin private OutputOption output;

  @Override
  @SuppressWarnings("try") // The options hand the plan on.
  public void run() throws IOException, InterruptedException {
    options.check();
    Path file = kafka == null ? csv : kafka;
    if (file == null || (csv != null && kafka != null)) {
      throw new IllegalArgumentException("give either a CSV's FILE, or --kafka FILE");
    }
    if (kafka != null) {
      options.checkForTopic();
    } else if (listen != null) {
      throw new IllegalArgumentException("--listen needs --kafka");
    }
    Path folder = FolderResolver.feed(dir());
    Role role = Credentials.load(folder).role();
    if (role != Role.FEED) {
      throw new IllegalArgumentException(
          folder + " has the role " + role + ", and sending reports needs a feed's folder");
    }
    boolean standardInput = file.toString().equals("-");
    if (verdicts != null
        && Files.exists(verdicts)
        && ((!standardInput && Files.isSameFile(file, verdicts)) || options.isPlan(verdicts))) {
      throw new IllegalArgumentException("--verdicts would overwrite the input");
    }
    Totals totals = new Totals();
    Losses losses = null;
    SourceWatcher source = new SourceWatcher(OutputOption::note);
    try (InputStream in = standardInput ? System.in : Inputs.open(file);
        CellPlan unused = options.openPlan()) {
      if (kafka != null) {
        TopicSettings settings = new TopicSettings(file, in);
        try (VerdictFile out = verdictFile(folder)) {
          new TopicFeeder(totals, out).run(folder, settings, options, address(), source);
        }
      } else {
        Feeder feeder =
            new Feeder(
                in,
                standardInput || !Files.isRegularFile(file) ? null : file,
                options,
                totals,
                OutputOption::note);
        try (VerdictFile out = verdictFile(folder)) {
          losses = feeder.run(folder, out, source);
        } catch (TimeInDoubt e) {
          List<String> typed = spec.root().commandLine().getParseResult().originalArgs();
          throw new IOException(
              e.advice(typed, options, Settings.read(folder).parameters().epochs()), e);
        }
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
    // A service that is told to stop has not failed, whatever it met on the way.
    if (losses != null) {
      losses.check(totals);
      source.check();
    }
  }

  private @Nullable VerdictFile verdictFile(Path folder) throws IOException {
    return verdicts == null
        ? null
        : new VerdictFile(
            Files.newBufferedWriter(verdicts), Settings.read(folder).parameters().epochs());
  }

  private HostAndPort address() {
    String text = Objects.requireNonNullElse(listen, "0").strip();
    if (!text.matches("(.+:)?\\d{1,5}")) {
      throw new IllegalArgumentException(
          "--listen must be PORT or HOST:PORT, such as 0.0.0.0:7490");
    }
    return HostAndPort.fromString(text.contains(":") ? text : "127.0.0.1:" + text);
  }
}
