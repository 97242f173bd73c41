package throng.bench.phones;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import throng.client.FeedSource;
import throng.model.Json;

/**
 * A mover process. It talks to {@link PhoneDrivers} in lines: it reads a {@link FeedSource} and a
 * {@link PhoneSlice}, connects, writes {@value #JOINED}, reads its {@link Orders}, and writes an
 * {@link FeedOutcome} for each epoch. It ends with its parent.
 */
public final class PhoneDriverMain {
  static final String JOINED = "joined";

  /** The epochs from {@code first} to just before {@code end}, live or as fast as possible. */
  record Orders(SimulationSpec story, long first, long end, boolean live) {
    /** A city is written as users type it, which need not be its constant's name. */
    static Orders read(String line) throws IOException {
      return Json.MAPPER
          .readerFor(Orders.class)
          .with(DeserializationFeature.READ_ENUMS_USING_TO_STRING)
          .readValue(line);
    }
  }

  private PhoneDriverMain() {}

  /** The one argument is the feed's folder. */
  public static void main(String[] args) {
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1)));
    try {
      run(Path.of(args[0]), new BufferedReader(new InputStreamReader(System.in, UTF_8)));
      System.exit(0);
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.err.println("mover: " + e);
      System.exit(1);
    }
  }

  private static void run(Path folder, BufferedReader parent)
      throws IOException, InterruptedException {
    FeedSource source = Json.MAPPER.readValue(parent.readLine(), FeedSource.class);
    PhoneSlice slice = Json.MAPPER.readValue(parent.readLine(), PhoneSlice.class);
    try (PhoneDriver driver = new PhoneDriver(folder, source, slice, PhoneDriverMain::tell)) {
      System.out.println(JOINED);
      Orders orders = Orders.read(parent.readLine());
      driver.start(orders.story(), orders.first());
      for (long epoch = orders.first(); epoch < orders.end(); epoch++) {
        if (orders.live()) {
          driver.live(0);
        } else {
          driver.replay();
        }
      }
    }
  }

  private static void tell(long epoch, FeedOutcome outcome) {
    System.out.println(outcome.toJson().put("epoch", epoch));
  }
}
