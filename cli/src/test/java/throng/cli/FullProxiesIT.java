package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.AtomicLongMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.model.Node;
import throng.net.ReservedPorts;

/**
 * Real proxies with small heaps, a long carry and flows. Their tables are nearly full when a site
 * is lost, and then a feed gives every report a new id. Add {@code -Dseed=N} for other loads.
 */
class FullProxiesIT {
  private static final long SEED = Long.getLong("seed", 1);
  private static final String DIR = "cluster";
  private static final String SITES = "abcab";
  private static final int HEAP_MEGABYTES = 192;
  private static final Epochs EPOCHS = new Epochs(5000);
  private static final long CARRY_MILLIS = 35_000;
  private static final long PERIOD_MILLIS = 15_000;
  private static final long STEP_MILLIS = 50;

  /** Eleven optimizing compilers would starve the nodes. */
  private static final String QUICK_COMPILER = " -XX:TieredStopAtLevel=1";

  /** The one proxy of site c holds this share of the phones. */
  private static final double HELD = 7.0 / 15;

  /** The manual's limits, for the whole cluster. */
  private static final double MOST_REPORTS = (HEAP_MEGABYTES << 20) / 240.0 / HELD;

  private static final double MOST_PHONES = (HEAP_MEGABYTES << 20) / 280.0 / HELD;

  @TempDir Path home;
  private Installed throng;
  private final Map<String, Process> nodes = new LinkedHashMap<>();
  private final AtomicLongMap<Long> counted = AtomicLongMap.create();
  private final Random random = new Random(SEED);
  private final int phones = (int) (MOST_PHONES * random.nextDouble(0.8, 0.95));

  /** They come while that proxy holds every report. */
  private final int strangersAnEpoch = (int) (MOST_REPORTS * HELD * random.nextDouble(2.1, 2.6));

  private volatile boolean changingIds;
  private volatile boolean ended;

  @AfterEach
  void stop() throws Exception {
    ended = true;
    for (Process node : nodes.values()) {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void noNodeExitsNothingCountedIsLostAndAllIsWholeAgain() throws Exception {
    throng =
        new Installed(home)
            .with(
                Map.of(
                    "THRONG_PROXY_OPTS",
                    "-Xms64m -Xmx%dm -Xmn48m%s".formatted(HEAP_MEGABYTES, QUICK_COMPILER),
                    "THRONG_GATEWAY_OPTS",
                    QUICK_COMPILER));
    try (ReservedPorts ports = ReservedPorts.reserve((2 * SITES.length() + 1) * Node.PORTS)) {
      up(ports.first());
      CompletableFuture<Void> load = CompletableFuture.runAsync(this::feed);
      Instant whole = awaitWhole(2 * 60_000);

      List<String> site = List.of("proxy-1", "proxy-4", "storage-1", "storage-4");
      site.forEach(name -> nodes.remove(name).destroyForcibly());
      runFor(15_000);
      changingIds = true;
      runFor(15_000);
      changingIds = false;
      for (String name : site) {
        serve(name);
      }
      Instant wholeAgain = awaitWhole(60_000 + CARRY_MILLIS);
      ended = true;
      load.join();

      JsonNode series = count("--from", whole, "--to", wholeAgain, "--step", "5s").get("series");
      assertThat(series).anyMatch(epoch -> epoch.get("count").asLong() < 0.9 * phones);
      for (JsonNode epoch : series) {
        long number = EPOCHS.at(Instant.parse(epoch.get("time").asText()).toEpochMilli());
        long count = epoch.get("count").asLong(-1);
        assertThat(count).as("%s", epoch).isGreaterThanOrEqualTo(counted.get(number));
        assertThat(count >= 0.98 * phones || !epoch.get("complete").asBoolean())
            .as("%s", epoch)
            .isTrue();
      }
    }
  }

  private void up(int firstPort) throws Exception {
    List<String> lines = new ArrayList<>();
    for (char site : (SITES + SITES + "c").toCharArray()) {
      lines.add(
          "{host: 127.0.0.1, port: %d, rack: %c}"
              .formatted(firstPort + lines.size() * Node.PORTS, site));
    }
    int each = SITES.length();
    Files.writeString(
        home.resolve("cluster.yaml"),
        "bbox: [9.9, 44.9, 10.1, 45.1]\nflows: on\nepoch: %dms\ncarry: %dms\nproxies: %s\nstorage: %s\ngateways: %s"
            .formatted(
                EPOCHS.lengthMillis(),
                CARRY_MILLIS,
                lines.subList(0, each),
                lines.subList(each, 2 * each),
                lines.subList(2 * each, lines.size())));
    throng.ok("init", "cluster.yaml", "--dir", DIR);
    for (String name : new OperatedCluster(throng, home.resolve(DIR)).names("")) {
      serve(name);
    }
    Installed.await("all is well", () -> throng.run("status", "--dir", DIR).code() == 0);
  }

  private void serve(String name) throws IOException {
    nodes.put(
        name,
        throng
            .command("serve", "--dir", home.resolve(DIR).resolve("nodes").resolve(name))
            .redirectErrorStream(true)
            .redirectOutput(home.resolve(name + ".log").toFile())
            .start());
  }

  /** Gives the start of an epoch that has every phone, and no other. */
  private Instant awaitWhole(long millis) throws Exception {
    long deadline = System.currentTimeMillis() + millis;
    while (true) {
      runFor(2000);
      Installed.Result now = throng.run("count", "--dir", DIR, "--circle=10,45,20000", "--json");
      if (now.code() == 0 && now.json().at("/people/count").asLong() == phones) {
        return Instant.parse(now.json().get("from").asText());
      }
      assertThat(System.currentTimeMillis())
          .as("-Dseed=%d: %d phones, but %s%s", SEED, phones, now.out(), now.err())
          .isLessThan(deadline);
    }
  }

  private void runFor(long millis) throws Exception {
    Thread.sleep(millis);
    for (Map.Entry<String, Process> node : nodes.entrySet()) {
      assertThat(node.getValue().isAlive())
          .as("-Dseed=%d: %s", SEED, Files.readString(home.resolve(node.getKey() + ".log")))
          .isTrue();
    }
  }

  private JsonNode count(Object... window) throws Exception {
    List<Object> words = new ArrayList<>(List.of("count", "--circle=10,45,20000", "--json"));
    words.addAll(List.of(window));
    return new OperatedCluster(throng, home.resolve(DIR)).ok(words.toArray()).json();
  }

  /** All phones move, so a scan settles each of them in every epoch. */
  private void feed() {
    long steps = PERIOD_MILLIS / STEP_MILLIS;
    long[] ids = random.longs(phones).toArray();
    try (Feed feed =
        Feed.connect(
            home.resolve(DIR).resolve("feed"),
            (tag, epoch, verdict, sent, answered) -> {
              if (verdict == Verdict.COUNTED) {
                counted.incrementAndGet(epoch);
              }
            })) {
      for (long step = System.currentTimeMillis() / STEP_MILLIS; !ended; step++) {
        long time = step * STEP_MILLIS;
        LockSupport.parkUntil(time);
        for (long phone = step % steps; phone < phones; phone += steps) {
          send(feed, ids[(int) phone], time);
        }
        long strangers = changingIds ? strangersAnEpoch * STEP_MILLIS / EPOCHS.lengthMillis() : 0;
        for (long left = strangers; left > 0; left--) {
          send(feed, random.nextLong(), time);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void send(Feed feed, long phone, long time) {
    double north = ((phone >>> 8 & 0xffff) / 65_536.0 - 0.5) / 20;
    double east = ((phone >>> 24 & 0xffff) / 65_536.0 - 0.5) / 20;
    feed.sendAt(0, phone, time, 45 + north, 10 + east, 2, (double) (phone >>> 40) % 360, 10);
  }
}
