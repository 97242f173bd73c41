package throng.cli.command;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import throng.cluster.ErrorMessages;

/** Lets a command that runs until it is stopped finish its work, and give its own exit code. */
public final class Shutdown {
  private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();

  private Shutdown() {}

  /** On SIGTERM or Ctrl-C, runs {@code stop}, and then waits for the command to return. */
  public static void onSignal(Runnable stop) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  stop.run();
                  Runtime.getRuntime().halt(EXIT_CODE.join());
                }));
  }

  /** Runs the command, and ends the process. */
  public static void exitAfter(IntSupplier command) {
    try {
      EXIT_CODE.complete(command.getAsInt());
    } catch (Error e) {
      OutputOption.note(Throwables.getStackTraceAsString(e));
    } finally {
      EXIT_CODE.complete(ErrorMessages.FAILED);
      endHttpClients();
      System.exit(EXIT_CODE.join());
    }
  }

  /** A JVM's exit waits 300 ms for a thread in a selector, and Java 17 can't close a client. */
  private static void endHttpClients() {
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("HttpClient-\\d+-SelectorManager"))
        .forEach(Thread::interrupt);
  }
}
