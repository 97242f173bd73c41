package throng.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;
import throng.bench.BenchCommand;
import throng.bench.DemoCommand;
import throng.bench.SimulateCommand;
import throng.bench.history.HistoryCommand;
import throng.checker.ChaosCommand;
import throng.cli.command.OutputOption;
import throng.cli.command.Shutdown;
import throng.cli.feed.FeedCommand;
import throng.cluster.ErrorMessages;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.Durations;
import throng.model.LocalPaths;

/** The {@code throng} command. */
@Command(
    name = "throng",
    description = "Counts people in an area without learning where anyone is.",
    mixinStandardHelpOptions = true,
    versionProvider = Throng.Version.class,
    sortOptions = false,
    scope = ScopeType.INHERIT)
public final class Throng {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          StatusCommand.class,
          FeedCommand.class,
          SimulateCommand.class,
          CountCommand.class,
          WatchCommand.class,
          FlowsCommand.class,
          DwellCommand.class,
          DumpCommand.class,
          SetCommand.class,
          SourceCommands.class,
          PlaceCommands.class,
          ZoneCommands.class,
          ExclusionCommands.class,
          KeyCommands.class,
          AuditCommand.class,
          NodeCommands.class,
          UpgradeCommands.class,
          GapCommands.class,
          CertCommands.class,
          BackupCommand.class,
          RestoreCommand.class,
          ReopenCommand.class,
          ClockCommands.class,
          InitCommand.class,
          ServeCommand.class,
          BenchCommand.class,
          HistoryCommand.class,
          ChaosCommand.class,
          CommandLine.HelpCommand.class);

  private Throng() {}

  public static void main(String[] args) {
    Shutdown.exitAfter(() -> run(args));
  }

  private static int run(String[] args) {
    StandardOutput out = new StandardOutput();
    System.setOut(utf8(out));
    System.setErr(utf8(new FileOutputStream(FileDescriptor.err)));
    int code = commandLine(args).execute(args);
    IOException unwritten = out.failure().orElse(null);
    if (unwritten != null && !readerLeft(unwritten)) {
      OutputOption.note(
          "throng: can't write to standard output: " + ErrorMessages.describe(unwritten));
      code = Math.max(code, ErrorMessages.FAILED);
    }
    return code;
  }

  private static PrintStream utf8(OutputStream stream) {
    return new PrintStream(stream, true, StandardCharsets.UTF_8);
  }

  /** Whether the reader has had enough, as with "throng dump | head". */
  private static boolean readerLeft(Exception failure) {
    return ErrorMessages.describe(failure).equals("Broken pipe");
  }

  /** Picocli is slow to read a command's options, so it gets only the one named, if one is. */
  static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                each -> args.length > 0 && each.getAnnotation(Command.class).name().equals(args[0]))
            .filter(each -> each != CommandLine.HelpCommand.class)
            .toList();
    CommandLine throng = new CommandLine(new Throng());
    (named.isEmpty() ? COMMANDS : named).forEach(throng::addSubcommand);
    return throng
        .registerConverter(Duration.class, converter(Durations::parse))
        .registerConverter(Instant.class, converter(Values::instant))
        .registerConverter(LocalTime.class, converter(Values::timeOfDay))
        .registerConverter(ZoneId.class, converter(Values::timeZone))
        .registerConverter(Path.class, converter(LocalPaths::parse))
        .registerConverter(Bounds.class, converter(Values::bounds))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpAutoWidth(true)
        .setParameterExceptionHandler((mistake, typed) -> misused(mistake))
        .setExecutionExceptionHandler((failure, command, parsed) -> failed(failure, command));
  }

  private static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static int misused(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    command
        .getErr()
        .println("throng: " + String.valueOf(mistake.getMessage()).replaceFirst("^Error: ", ""));
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      command.usage(command.getErr());
    }
    return ErrorMessages.USERS_MISTAKE;
  }

  private static int failed(Exception failure, CommandLine command) {
    if (readerLeft(failure)) {
      return ErrorMessages.FAILED;
    }
    ErrorMessages.describe(failure)
        .lines()
        .forEach(line -> command.getErr().println("throng: " + line));
    boolean foreseen =
        failure instanceof IllegalArgumentException
            || failure instanceof IOException
            || failure instanceof UncheckedIOException;
    if (!foreseen) {
      failure.printStackTrace(command.getErr());
    }
    return ErrorMessages.exitCode(failure);
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {

      return new String[] {"throng " + Build.RELEASE};
    }
  }
}
