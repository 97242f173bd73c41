package throng.storage;

import static throng.storage.StorageCluster.SPAN;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import throng.model.Bounds;
import throng.model.Node;
import throng.model.Rules;
import throng.testkit.SimDisk;
import throng.testkit.SimMachine;

/**
 * Publishes and reads through random faults, then heals and demands three copies of everything. Set
 * {@code -Dseeds=N} for more runs, or {@code -Dseed=S} to replay one.
 */
class RandomFaultsTest {
  private static final int ROUNDS = 5;
  private static final long HEALING_MILLIS = 75_000;

  private final Map<String, SimDisk> yesterday = new HashMap<>();

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed != null ? LongStream.of(seed) : LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyReadIsExactAndEveryBlockReturnsToThreeCopies(long seed) {
    StorageCluster cluster = new StorageCluster(seed, 4 + (int) (seed % 4));
    RandomGenerator random = cluster.world.random();
    if (seed % 2 == 1) {
      upgradeAndWiden(cluster.releases);
      cluster.confirmsParameters = true;
    }
    cluster.publish(2);
    for (int round = 0; round < ROUNDS; round++) {
      SimMachine<StorageService> victim = cluster.server(random.nextInt(cluster.servers().size()));
      yesterday.putIfAbsent(victim.name(), victim.disk().snapshot());
      boolean lostData = strike(cluster, victim);
      if (random.nextInt(4) == 0) {
        addOrReplaceServer(cluster, victim, round);
      }
      cluster.skip(random.nextInt(5) == 0 ? random.nextInt(2 * SPAN) : 0);
      cluster.publish(random.nextInt(1, SPAN / 2));
      cluster.world.runFor(random.nextInt(random.nextBoolean() ? 3000 : 40_000));
      cluster.checkReads();
      heal(cluster, victim);
      // Two copies may be lost before a repair, but not three.
      cluster.world.runFor(lostData ? HEALING_MILLIS : random.nextInt(5000));
    }
    cluster.world.runFor(HEALING_MILLIS);
    cluster.checkNoProblems();
    cluster.checkCopies();
    cluster.checkReads();
  }

  /** The first span holds both versions, and the next has another grid, k and set of partitions. */
  private static void upgradeAndWiden(Releases releases) {
    releases.changeRules(Long.MIN_VALUE, StorageCluster.PARAMETERS.versionOneRules());
    releases.changeRules(StorageCluster.FIRST + 3, StorageCluster.PARAMETERS.initialRules());
    releases.changeRules(
        StorageCluster.FIRST + SPAN, new Rules(2, new Bounds(9, 44, 11, 46), 30, 1, 0));
  }

  /** Returns whether the server lost data. */
  private boolean strike(StorageCluster cluster, SimMachine<StorageService> victim) {
    RandomGenerator random = cluster.world.random();
    int fault = random.nextInt(9);
    switch (fault) {
      case 0 -> victim.crash();
      case 1 -> victim.pause();
      case 2 -> cluster.world.isolate(List.of(victim.name()));
      case 3 -> cluster.servers().forEach(peer -> cluster.world.cut(victim.name(), peer.name()));
      case 4 -> cluster.device(victim).set(FaultyDevice.Fault.values()[random.nextInt(1, 4)]);
      case 5 -> cluster.world.schedule(random.nextInt(300), () -> cutPower(cluster, victim));
      case 6 -> {
        victim.crash();
        victim.disk().wipe();
        victim.start();
      }
      case 7 -> {
        victim.crash();
        victim.disk().restore(yesterday.getOrDefault(victim.name(), victim.disk().snapshot()));
        cluster.device(victim).adopt(victim.disk().folder());
        victim.start();
      }
      default -> StorageCluster.files(victim, "").forEach(file -> spoil(file, random));
    }
    cluster.world.runFor(fault == 5 ? 0 : random.nextInt(100));
    return fault >= 6;
  }

  private static void addOrReplaceServer(StorageCluster cluster, SimMachine<?> victim, int round) {
    boolean replace = !victim.isUp() && cluster.world.random().nextBoolean();
    cluster.changeNodes(
        nodes -> {
          nodes.removeIf((Node node) -> replace && node.name().equals(victim.name()));
          nodes.add(StorageCluster.node("added-" + round));
          return nodes;
        });
    cluster.world.runFor(replace ? HEALING_MILLIS : 0);
  }

  private static void heal(StorageCluster cluster, SimMachine<StorageService> victim) {
    cluster.world.runFor(300);
    cluster.world.heal();
    cluster.device(victim).set(FaultyDevice.Fault.NONE);
    victim.resume();
    if (!victim.isUp()) {
      victim.start();
    }
  }

  private static void cutPower(StorageCluster cluster, SimMachine<?> victim) {
    victim.crash();
    cluster.device(victim).cutPower(victim.disk().folder(), cluster.world.random());
  }

  private static void spoil(Path file, RandomGenerator random) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      if (bytes.length > 0) {
        int at = random.nextInt(bytes.length);
        bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        switch (random.nextInt(6)) {
          case 0 -> Files.write(file, bytes);
          case 1 -> Files.write(file, Arrays.copyOf(bytes, at));
          case 2 -> Files.delete(file);
          default -> {}
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
