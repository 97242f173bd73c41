package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.LocalCluster;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Node;
import throng.model.Role;

/**
 * Changes of nodes and of privacy records, backups, lost disks, recoveries, rotations and restores,
 * in an order that the seed draws. Each command is run from the cluster's folder or from a copy of
 * the operator's, so the other one goes stale. Add {@code -Dseed=N} for another order, and {@code
 * -Drounds=N} for more.
 */
class RandomDisastersIT {
  private static final long SEED = Long.getLong("seed", 23);
  private static final int ROUNDS = Integer.getInteger("rounds", 1);
  private static final Pattern TRUST = Pattern.compile("--trust (\\p{XDigit}+)");

  private enum Rotation {
    NONE,
    BEFORE_THE_RESTORE,
    AFTER_THE_RESTORE
  }

  @TempDir Path home;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final SplittableRandom nodeRandom = new SplittableRandom(SEED).split();
  private final List<String> done = new ArrayList<>();
  private final Map<String, Predicate<Catalog>> protections = new LinkedHashMap<>();
  private OperatedCluster cluster;
  private OperatedCluster desk;
  private int next;

  @AfterEach
  void down() throws Exception {
    cluster.ok("down");
  }

  @Test
  void everyBackupRestoresAndNoProtectionIsUndone() throws Exception {
    Installed throng = new Installed(home);
    cluster = new OperatedCluster(throng, home.resolve("cluster"));
    desk = new OperatedCluster(throng, home.resolve("desk"));
    cluster.ok("up", Crowd.NO_CARRY, "--clock=feed");
    OperatedCluster.copy(home.resolve("cluster/operator"), home.resolve("desk"));
    try {
      for (int round = 0; round < ROUNDS; round++) {
        survive();
      }
    } catch (AssertionError e) {
      throw new AssertionError("with -Dseed=%d, after %s: %s".formatted(SEED, done, e), e);
    }
  }

  private void survive() throws Exception {
    cluster.ok("feed", Crowd.write(home, Crowd.rows(Crowd.LARGE, next, next + 2)));
    next += 2;
    OperatedCluster usual = anyFolder();
    protect(usual);
    protect(usual);
    boolean replaceFirst = nodeRandom.nextBoolean();
    if (replaceFirst) {
      replaceNode();
    }
    String closed = count();
    run(usual, "backup", "backup");
    Map<String, Predicate<Catalog>> backedUp =
        Map.copyOf(Maps.filterKeys(protections, key -> !key.equals("list")));
    if (random.nextBoolean()) {
      protect(anyFolder());
    }
    if (!replaceFirst) {
      replaceNode();
    }
    if (nodeRandom.nextBoolean()) {
      recoverLedger();
      assertThat(count()).isEqualTo(closed);
    }

    loseDisks();
    Rotation rotation = Rotation.values()[random.nextInt(Rotation.values().length)];
    if (rotation == Rotation.BEFORE_THE_RESTORE) {
      rotate();
    }
    restore();
    if (rotation == Rotation.AFTER_THE_RESTORE) {
      rotate();
      restore();
    }
    run(cluster, "up");
    run(cluster, "reopen", "--after", Crowd.epoch(next - 1));

    assertThat(count()).isEqualTo(closed);
    assertInForce(backedUp);
    run(desk, "status");
    assertInForce(protections);
    assertThat(count()).isEqualTo(closed);
    // Each reopening closes an epoch, and an exclusion that came back may close two slots.
    next += 60;
  }

  private void replaceNode() throws Exception {
    String role = any(List.of("proxy", "proxy", "storage", "gateway"));
    String old =
        any(live().nodes().stream().map(Node::name).filter(name -> name.startsWith(role)).toList());
    run(cluster, "node", "add", role);
    run(any(List.of(cluster, desk)), "node", "remove", old);
    protections.put(old, live -> live.revoked().contains(old));
  }

  /** All proxies but one lose their disks. The ledger must go on from that one's log. */
  private void recoverLedger() throws Exception {
    Catalog before = live();
    List<String> proxies = Lists.transform(before.nodes(Role.PROXY), Node::name);
    String survivor = any(proxies);
    done.add("lose the proxies but " + survivor);
    cluster.kill(proxies);
    for (String proxy : proxies) {
      if (!proxy.equals(survivor)) {
        cluster.empty(proxy);
      }
    }
    try (LocalCluster local = LocalCluster.open(home.resolve("cluster"))) {
      local.tether();
      for (String proxy : proxies) {
        local.node(proxy).start();
      }
      run(cluster, "node", "recover", any(proxies));
      Installed.await(
          "the proxies are ready",
          () -> local.status().nodes(Role.PROXY).stream().allMatch(Member::ready));
      if (!local.status().ready()) {
        run(cluster, "reopen", "--after", Crowd.epoch(next - 1));
      }
    }

    assertThat(cluster.data(survivor).resolve("ledger/set-aside")).doesNotExist();
    assertThat(live()).isEqualTo(before);
  }

  private <T> T any(List<T> choices) {
    return choices.get(nodeRandom.nextInt(choices.size()));
  }

  private void protect(OperatedCluster folder) throws Exception {
    String name = "x" + done.size() + "x";
    switch (random.nextInt(3)) {
      case 0 -> {
        run(folder, "key", "create", name);
        run(folder, "key", "revoke", name);
        // A key that the restore gave up altogether does not work either.
        protections.put(
            name,
            live ->
                live.keys().stream().allMatch(key -> key.revoked() || !key.name().equals(name)));
      }
      case 1 -> {
        String ground = Crowd.SQUARE.replace("Café Square", name).replace("[10.", "[9.8");
        run(folder, "exclusion", "add", Files.writeString(home.resolve(name + ".geojson"), ground));
        protections.put(
            name,
            live ->
                live.get(CatalogPart.EXCLUSIONS).stream()
                    .anyMatch(each -> each.name().equals(name)));
      }
      default -> {
        run(
            folder,
            "set",
            "ids=text",
            "opt-out=" + Files.writeString(home.resolve(name), "# end\n"));
        protections.put("list", live -> live.get(CatalogPart.JSON_OPT_OUT).endsWith(name));
      }
    }
  }

  /** One storage server may keep its disk. */
  private void loseDisks() throws Exception {
    List<String> lost = new ArrayList<>(cluster.names(""));
    // Asking the nodes would bring the cluster's folder up to date.
    try (LocalCluster local = LocalCluster.open(home.resolve("cluster"))) {
      local.nodes().forEach(node -> node.handle().ifPresent(ProcessHandle::destroyForcibly));
      local.stop();
    }
    if (random.nextInt(3) == 0) {
      lost.remove("storage-" + random.nextInt(1, 5));
    }
    done.add("lose " + lost);
    for (String name : lost) {
      cluster.empty(name);
    }
  }

  private void rotate() throws Exception {
    run(cluster, "cert", "rotate", "--after", Crowd.epoch(next - 1));
    for (String file : List.of("ca.pem", "identity.pem", "publisher.pem")) {
      Files.copy(
          home.resolve("cluster/operator").resolve(file),
          home.resolve("desk").resolve(file),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private void restore() throws Exception {
    done.add("restore");
    Installed.Result first = cluster.run("restore", "backup");
    Matcher trust = TRUST.matcher(first.err());
    if (trust.find()) {
      run(cluster, "restore", "backup", "--trust", trust.group(1));
    } else {
      assertThat(first.code()).as(first.err()).isZero();
    }
  }

  private void assertInForce(Map<String, Predicate<Catalog>> expected) throws IOException {
    Catalog live = live();
    expected.forEach((name, holds) -> assertThat(live).matches(holds, name));
  }

  private Catalog live() throws IOException {
    try (AdminClient admin = AdminClient.open(home.resolve("cluster"))) {
      return admin.catalog();
    }
  }

  private String count() throws Exception {
    return cluster
        .ok("count", Crowd.CIRCLE, "--json", "--from", Crowd.epoch(0), "--to", Crowd.epoch(next))
        .out();
  }

  private OperatedCluster anyFolder() {
    return random.nextInt(3) == 0 ? cluster : desk;
  }

  private void run(OperatedCluster folder, Object... words) throws Exception {
    done.add((folder.equals(desk) ? "desk " : "") + Arrays.toString(words));
    System.out.println(Instant.now() + " " + Iterables.getLast(done));
    folder.ok(words);
  }
}
