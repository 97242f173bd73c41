package throng.broker;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import throng.kafka.format.Format;

/** A broker and a busy topic, for the walk-through in {@code docs/walkthroughs/kafka.md}. */
public final class Demo {
  private static final int PHONES = 20_000;

  private Demo() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("throng-broker");
    Broker broker = new Broker(folder, args.length == 0 ? 9092 : Integer.parseInt(args[0]), "");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> end(broker, folder)));
    // A test that is killed would otherwise leave this running.
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> System.exit(1)));
    broker.createTopic("locations", 8);
    try (Phones phones = new Phones(broker, "locations", PHONES, Format.Kind.JSON)) {
      System.out.printf(
          "%d phones report to the topic 'locations' at %s, until Ctrl-C%n",
          PHONES, broker.address());
      Thread.currentThread().join();
    }
  }

  private static void end(Broker broker, Path folder) {
    try {
      broker.close();
      MoreFiles.deleteRecursively(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
