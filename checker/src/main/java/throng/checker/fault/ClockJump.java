package throng.checker.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import throng.model.Node;
import throng.model.Role;

/**
 * Sets the wall clocks of running proxies 40 days ahead, and then back. They run under libfaketime,
 * which reads each one's offset from a file, and leaves the monotonic clock alone.
 */
record ClockJump(TestBed testBed, List<Node> proxies) implements Fault {
  private static final String AHEAD = "+40d";
  private static final String RIGHT = "+0";

  /** The fault lasts this much longer, since the file is read only once a second. */
  private static final long NOTICED_MILLIS = 3_000;

  /** Has the proxies start with clocks that can be set. Returns false without libfaketime. */
  static boolean install(TestBed testBed) throws IOException {
    String library;
    try {
      library = Shell.run("faketime", "-m", "-f", RIGHT, "printenv", "LD_PRELOAD");
    } catch (IOException notInstalled) {
      return false;
    }
    Files.createDirectories(testBed.scratch("clocks"));
    for (String name : testBed.names(Role.PROXY)) {
      set(testBed, name, RIGHT);
    }
    testBed.setProxyEnvironment(proxy -> under(library, testBed, proxy));
    return true;
  }

  private static Map<String, String> under(String library, TestBed testBed, Node proxy) {
    return Map.of(
        "LD_PRELOAD", library,
        "FAKETIME_TIMESTAMP_FILE", file(testBed, proxy.name()).toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        // With that fix, a JVM's timed waits return at once.
        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
        "NO_FAKE_STAT", "1");
  }

  private static Path file(TestBed testBed, String name) {
    return testBed.scratch("clocks").resolve(name);
  }

  private static void set(TestBed testBed, String name, String offset) throws IOException {
    Path draft = Files.writeString(file(testBed, name + ".new"), offset + "\n");
    Files.move(draft, file(testBed, name), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void strike() throws IOException {
    for (Node proxy : proxies) {
      set(testBed, proxy.name(), AHEAD);
    }
  }

  @Override
  public void follow() {
    testBed.clock().sleep(NOTICED_MILLIS);
  }

  @Override
  public void heal() throws IOException {
    for (Node proxy : proxies) {
      set(testBed, proxy.name(), RIGHT);
    }
  }
}
