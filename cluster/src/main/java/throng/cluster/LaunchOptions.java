package throng.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * How a node's JVM differs from the usual, for benchmarks and fault tests.
 *
 * @param jvmOptions come after the role's own, and so override them
 * @param classPathFirst searched before Throng's own classes
 * @param environment variables that it gets beside this process's
 */
public record LaunchOptions(
    List<String> jvmOptions, List<Path> classPathFirst, Map<String, String> environment) {
  public static final LaunchOptions USUAL = new LaunchOptions(List.of(), List.of());

  public LaunchOptions {
    jvmOptions = List.copyOf(jvmOptions);
    classPathFirst = List.copyOf(classPathFirst);
    environment = Map.copyOf(environment);
  }

  public LaunchOptions(List<String> jvmOptions, List<Path> classPathFirst) {
    this(jvmOptions, classPathFirst, Map.of());
  }
}
