package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Multiset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An operator's commands and faults, in an order that the seed draws, on a small cluster with some
 * hours of history. A node that a step leaves dead or drained stays so through the next steps,
 * until another of its role is to fail. Add {@code -Dseed=N} for another order, and {@code
 * -Dsteps=14} for every step.
 */
class RandomOperationsIT {
  private static final long SEED = Long.getLong("seed", 7);
  private static final int STEPS = Integer.getInteger("steps", 7);
  private static final String PROXY = "proxy";
  private static final String STORAGE = "storage";
  private static final String PLACE = "Café Square";
  private static final int PARTITIONS = 16;

  /** How many of {@link Crowd}'s epochs make one here. */
  private static final int STEP = 30;

  private static final int EPOCHS_PER_HOUR = 12;

  private enum Step {
    KILL_PROXY,
    KILL_STORAGE,
    EMPTY_DISK,
    OLD_DISK,
    DRAIN,
    ADD_PROXY,
    ADD_STORAGE,
    REMOVE_PROXY,
    REMOVE_STORAGE,
    SET,
    REDRAW_PLACE,
    BACK_UP,
    LOSE_THE_LEDGER,
    LOSE_EVERY_DISK
  }

  @TempDir Path home;
  private final Random random = new Random(SEED);
  private final List<String> done = new ArrayList<>();

  /** The node of each role that is dead or drained. */
  private final Map<String, String> absent = new TreeMap<>();

  private final Map<String, Path> oldDisks = new HashMap<>();
  private final Map<List<Object>, JsonNode> closedAnswers = new LinkedHashMap<>();
  private final List<Integer> fed = new ArrayList<>();
  private OperatedCluster cluster;
  private int next;

  @BeforeEach
  void up() throws Exception {
    cluster = new OperatedCluster(new Installed(home), home.resolve("cluster"));
    Path places = Files.writeString(home.resolve("places.geojson"), Crowd.SQUARE);
    cluster.ok(
        "up",
        Crowd.NO_CARRY,
        "--clock=feed",
        "--epoch=5m",
        "--proxies=4",
        "--storage=5",
        "--places=" + places);
  }

  @AfterEach
  void down() throws Exception {
    cluster.ok("down");
  }

  @Test
  void afterwardsItCountsHoldsThreeCopiesAndGivesTheSameClosedAnswers() throws Exception {
    List<Step> steps = new ArrayList<>(List.of(Step.values()));
    Collections.shuffle(steps, random);
    try {
      feed(2 * EPOCHS_PER_HOUR + 2);
      keepDisks();
      for (Step step : steps.subList(0, STEPS)) {
        note(step);
        take(step);
        if (random.nextBoolean()) {
          feed(1 + random.nextInt(EPOCHS_PER_HOUR / 2));
        }
      }
      mendAll();
      feed(2);
      for (Map.Entry<List<Object>, JsonNode> closed : closedAnswers.entrySet()) {
        assertThat(ask(closed.getKey())).as("%s", closed.getKey()).isEqualTo(closed.getValue());
      }
      assertThreeCopies();
    } catch (AssertionError e) {
      throw new AssertionError("with -Dseed=%d, after %s: %s".formatted(SEED, done, e), e);
    }
  }

  private void take(Step step) throws Exception {
    switch (step) {
      case KILL_PROXY -> cluster.kill(List.of(victim(PROXY)));
      case KILL_STORAGE -> cluster.kill(List.of(victim(STORAGE)));
      case EMPTY_DISK -> replaceDisk(/* old= */ false);
      case OLD_DISK -> replaceDisk(/* old= */ true);
      case DRAIN -> cluster.ok("node", "drain", victim(anyRole()));
      case ADD_PROXY -> cluster.ok("node", "add", PROXY);
      case ADD_STORAGE -> cluster.ok("node", "add", STORAGE);
      case REMOVE_PROXY -> remove(PROXY);
      case REMOVE_STORAGE -> remove(STORAGE);
      case SET -> cluster.ok("set", "k=30", "bbox=9.5,44.6,10.5,45.4");
      case REDRAW_PLACE -> redrawPlace();
      case BACK_UP -> {
        cluster.ok("backup", "backup");
        cluster.ok("restore", "backup");
      }
      case LOSE_THE_LEDGER -> loseTheLedger();
      case LOSE_EVERY_DISK -> loseEveryDisk();
    }
  }

  /** Copies each node's disk as it is now, to be put back later. */
  private void keepDisks() throws Exception {
    cluster.ok("down");
    for (String name : cluster.names("")) {
      oldDisks.put(name, home.resolve("old-" + name));
      OperatedCluster.copy(cluster.data(name), oldDisks.get(name));
    }
    cluster.ok("up");
  }

  private void replaceDisk(boolean old) throws Exception {
    String role = anyRole();
    String name = victim(role);
    cluster.kill(List.of(name));
    cluster.empty(name);
    if (old && oldDisks.containsKey(name)) {
      OperatedCluster.copy(oldDisks.get(name), cluster.data(name));
    }
    mend(role);
  }

  /** Removes the node that is dead or drained, or else one that works. */
  private void remove(String role) throws Exception {
    cluster.ok("node", "remove", absent.containsKey(role) ? absent.get(role) : victim(role));
    absent.remove(role);
  }

  private void redrawPlace() throws Exception {
    cluster.ok("place", "retire", PLACE);
    Path wider = home.resolve("wider.geojson");
    cluster.ok("place", "add", Files.writeString(wider, Crowd.SQUARE.replace("10.21", "10.22")));
  }

  private void loseTheLedger() throws Exception {
    mendAll();
    List<String> proxies = cluster.names(PROXY);
    cluster.kill(proxies);
    for (String name : proxies) {
      cluster.empty(name);
    }
    reopen();
  }

  /** One storage server may keep its disk. */
  private void loseEveryDisk() throws Exception {
    cluster.ok("backup", "backup");
    List<String> lost = new ArrayList<>(cluster.names(""));
    cluster.kill(lost);
    if (random.nextBoolean()) {
      lost.remove(anyOf(STORAGE));
    }
    for (String name : lost) {
      cluster.empty(name);
    }
    cluster.ok("restore", "backup");
    reopen();
  }

  private void reopen() throws Exception {
    // "In a restore, never put a proxy's data/ back."
    oldDisks.keySet().removeIf(name -> name.startsWith(PROXY));
    cluster.ok("up");
    cluster.ok("reopen", "--after", time(next));
    next++;
    mendAll();
  }

  /** A node to fail, once its role can spare one again. */
  private String victim(String role) throws Exception {
    mend(role);
    absent.put(role, anyOf(role));
    note(absent.get(role));
    return absent.get(role);
  }

  private void mend(String role) throws Exception {
    String name = absent.remove(role);
    if (name != null) {
      cluster.ok("node", "start", name);
    }
    cluster.awaitWell(role, absent.values());
  }

  private void mendAll() throws Exception {
    mend(STORAGE);
    mend(PROXY);
    cluster.awaitWell("", List.of());
  }

  /** Every report must count. The answers about all that is closed are kept. */
  private void feed(int epochs) throws Exception {
    note("feed " + epochs);
    List<String> rows = new ArrayList<>();
    for (int epoch = next; epoch < next + epochs; epoch++) {
      rows.addAll(Crowd.rows(Crowd.LARGE + epoch, epoch * STEP, epoch * STEP + 1));
      fed.add(epoch);
    }
    next += epochs;
    assertThat(cluster.ok("feed", Crowd.write(home, rows), "--json").json().get("counted").asInt())
        .isEqualTo(rows.size());

    for (String what : List.of(Crowd.CIRCLE, "--place=" + PLACE)) {
      List<Object> question =
          List.of("count", what, "--json", "--step=5m", "--from", time(0), "--to", time(next));
      JsonNode answer = ask(question);
      closedAnswers.put(question, answer);
      assertThat(IntStream.range(0, next))
          .filteredOn(epoch -> answer.get("series").get(epoch).path("count").asDouble() > 0)
          .as("the epochs that have people, in %s", answer)
          .isEqualTo(fed);
    }
  }

  private JsonNode ask(List<Object> question) throws Exception {
    return cluster.ok(question.toArray()).json();
  }

  /** By the files: a finished hour has a segment for each partition, and more for places. */
  private void assertThreeCopies() throws Exception {
    long first = time(0).getEpochSecond() / 3600;
    long end = first + (next - 1) / EPOCHS_PER_HOUR;
    Installed.await(
        "the finished hours are compacted",
        () -> {
          Multiset<String> copies = cluster.copies();
          return IntStream.range(0, (int) (end - first))
              .noneMatch(hour -> copies.contains((first + hour) + ".block-log"));
        });
    cluster.awaitWell("", List.of());
    Multiset<String> copies = cluster.copies();
    for (long hour = first; hour < end; hour++) {
      String prefix = hour + ".";
      assertThat(copies.elementSet())
          .filteredOn(name -> name.startsWith(prefix) && name.endsWith(".segment"))
          .hasSizeGreaterThanOrEqualTo(PARTITIONS)
          .allSatisfy(name -> assertThat(copies.count(name)).as(name).isGreaterThanOrEqualTo(3));
    }
    Installed.await("status --check passes", () -> cluster.run("status", "--check").code() == 0);
  }

  private String anyRole() {
    return random.nextBoolean() ? PROXY : STORAGE;
  }

  private String anyOf(String role) throws Exception {
    List<String> names = cluster.names(role);
    return names.get(random.nextInt(names.size()));
  }

  private void note(Object what) {
    done.add(what.toString());
    System.out.println(Instant.now() + " " + what);
  }

  private static Instant time(int epoch) {
    return Crowd.epoch(0).plus(Duration.ofMinutes(5L * epoch));
  }
}
