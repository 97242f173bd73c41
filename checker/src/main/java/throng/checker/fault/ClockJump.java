package throng.checker.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import throng.cluster.Launch;
import throng.model.Node;
import throng.model.Role;

/**
 * Sets the wall clocks of running proxies 40 days ahead, and then back. They run under libfaketime,
 * which reads each one's offset from a file, and leaves the monotonic clock alone.
 */
record ClockJump(Rig rig, List<Node> proxies) implements Fault {
  private static final String AHEAD = "+40d";
  private static final String RIGHT = "+0";

  /** The fault lasts this much longer, since the file is read only once a second. */
  private static final long NOTICED_MILLIS = 3_000;

  /** Has the proxies start with clocks that can be set. Returns false without libfaketime. */
  static boolean install(Rig rig) throws IOException {
    String library;
    try {
      library = Shell.run("faketime", "-m", "-f", RIGHT, "printenv", "LD_PRELOAD");
    } catch (IOException notInstalled) {
      return false;
    }
    Files.createDirectories(rig.scratch("clocks"));
    for (String name : rig.names(Role.PROXY)) {
      set(rig, name, RIGHT);
    }
    rig.cluster()
        .launch(node -> node.role() == Role.PROXY ? under(library, rig, node) : Launch.USUAL);
    return true;
  }

  private static Launch under(String library, Rig rig, Node proxy) {
    return new Launch(
        List.of(),
        List.of(),
        Map.of(
            "LD_PRELOAD", library,
            "FAKETIME_TIMESTAMP_FILE", file(rig, proxy.name()).toString(),
            "FAKETIME_CACHE_DURATION", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            // With that fix, a JVM's timed waits return at once.
            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
            "NO_FAKE_STAT", "1"));
  }

  private static Path file(Rig rig, String name) {
    return rig.scratch("clocks").resolve(name);
  }

  private static void set(Rig rig, String name, String offset) throws IOException {
    Path draft = Files.writeString(file(rig, name + ".new"), offset + "\n");
    Files.move(draft, file(rig, name), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void strike() throws IOException {
    for (Node proxy : proxies) {
      set(rig, proxy.name(), AHEAD);
    }
  }

  @Override
  public void follow() {
    rig.clock().sleep(NOTICED_MILLIS);
  }

  @Override
  public void heal() throws IOException {
    for (Node proxy : proxies) {
      set(rig, proxy.name(), RIGHT);
    }
  }
}
