package throng.checker.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import throng.cluster.JvmLauncher;
import throng.cluster.NodeProcess;

/** Runs the system's commands, for what Java can't do itself. */
final class Shell {
  private Shell() {}

  /** Sends a signal, such as {@code STOP}, to those of the nodes that run. */
  static void signal(String signal, List<NodeProcess> nodes) throws IOException {
    List<String> pids = new ArrayList<>();
    nodes.forEach(node -> node.handle().ifPresent(process -> pids.add("" + process.pid())));
    if (!pids.isEmpty()) {
      run("/bin/sh", "-c", "kill -" + signal + " " + String.join(" ", pids));
    }
  }

  /** Runs one of the operator's commands on the run's cluster, as {@link #run} does. */
  static String throng(TestBed testBed, String... words) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(words));
    arguments.addAll(List.of("--dir", testBed.cluster().folder().path().toString()));
    try {
      // The command's module depends on this one.
      Class<?> main = Class.forName("throng.cli.Throng");
      return run(JvmLauncher.command(List.of("-XX:TieredStopAtLevel=1"), main, arguments));
    } catch (ClassNotFoundException e) {
      throw new IOException("the throng command is not on the class path", e);
    }
  }

  /** Returns the command's output, or throws with it if the command fails. */
  static String run(String... command) throws IOException {
    return run(new ProcessBuilder(command));
  }

  private static String run(ProcessBuilder command) throws IOException {
    Process process = command.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command.command()) + " failed: " + output);
    }
    return output;
  }
}
