package throng.cluster;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts other JVMs with this one's {@code java} and classes. */
public final class JvmLauncher {
  /** Netty loads a native library and uses {@code Unsafe}; newer JDKs would warn of both. */
  private static final List<String> PERMISSIONS =
      Runtime.version().feature() >= 23
          ? List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow")
          : List.of();

  private JvmLauncher() {}

  public static ProcessBuilder command(List<String> options, Class<?> main, List<String> args) {
    return command(new LaunchOptions(options, List.of()), main, args);
  }

  /**
   * The class path travels in the environment: {@link ProcessHandle} reports no arguments for a
   * command line longer than a page, and {@link NodeProcess} knows its node by them.
   */
  static ProcessBuilder command(LaunchOptions launch, Class<?> main, List<String> args) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // Shows ps, and so the launcher, which build is still in use.
    command.add("-Dthrong.build=" + classPath().get(0).toAbsolutePath());
    command.addAll(PERMISSIONS);
    command.addAll(launch.jvmOptions());
    command.add(main.getName());
    command.addAll(args);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder
        .environment()
        .put(
            "CLASSPATH",
            Stream.concat(launch.classPathFirst().stream(), classPath().stream())
                .map(entry -> entry.toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator)));
    return builder;
  }

  static List<Path> classPath() {
    return Splitter.on(File.pathSeparator)
        .omitEmptyStrings()
        .splitToStream(System.getProperty("java.class.path"))
        .map(Path::of)
        .toList();
  }
}
