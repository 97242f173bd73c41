package throng.broker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.regex.Pattern;
import throng.cluster.NodeProcess;
import throng.cluster.partner.GatewayClient;
import throng.kafka.format.Format;
import throng.model.Json;
import throng.model.Role;

/**
 * Puts three members through one fault after another, under load. In every epoch, the city's count
 * must be within 1% of the truth, or {@code complete} must be false. After each fault, counts must
 * become complete again.
 */
public final class FaultRun {
  private static final String TOPIC = "locations";
  private static final Duration TAKEOVER = Duration.ofSeconds(10);

  /** A fault can take a carry and an epoch to show. */
  private static final Duration AFTERMATH = Duration.ofSeconds(40);

  private static final Duration RECOVERY = Duration.ofMinutes(3);
  private static final Duration BEYOND_CARRY = Duration.ofSeconds(50);

  private final Rig rig;
  private final Phones phones;
  private final int truth;
  private final GatewayClient partner;
  private final Deque<Member> members = new ArrayDeque<>();
  private final List<String> failures = new ArrayList<>();
  private int partitions = Rig.PARTITIONS;

  private interface Action {
    void run() throws IOException, InterruptedException;
  }

  /** A {@code harmless} fault may leave no gap, and no short count. */
  private record Fault(String name, boolean harmless, Action action) {}

  private FaultRun(Rig rig, Phones phones, int truth) throws IOException {
    this.rig = rig;
    this.phones = phones;
    this.truth = truth;
    partner = rig.cluster.partner();
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    int truth = args.length > 0 ? Integer.parseInt(args[0]) : 1_000_000;
    List<String> failures;
    try (Rig rig = new Rig(5)) {
      rig.broker.createTopic(TOPIC, Rig.PARTITIONS);
      try (Phones phones = new Phones(rig.broker, TOPIC, truth, Format.Kind.JSON)) {
        failures = new FaultRun(rig, phones, truth).run(args.length > 1 ? args[1] : "");
      }
    }
    exit(failures);
  }

  @SuppressWarnings("SystemExitOutsideMain") // It is the end of each run's main.
  static void exit(List<String> failures) {
    System.out.println(
        failures.isEmpty() ? "\npassed" : "\nFAILED\n" + String.join("\n", failures));
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  private List<Fault> faults() {
    return List.of(
        new Fault("kill a member", true, this::killMember),
        new Fault("stop a member, and start it again", true, this::redeploy),
        new Fault("stop and start each member in turn", true, this::redeployAll),
        new Fault("pause a member for 4 s", true, () -> pause(Duration.ofSeconds(4))),
        new Fault("pause a member for 50 s", true, () -> pause(BEYOND_CARRY)),
        new Fault("add a member for 30 s", true, this::addMember),
        new Fault("kill a member and a proxy", true, this::killMemberAndProxy),
        new Fault(
            "kill the broker, and start it at once",
            false,
            () -> rig.broker.restart(Duration.ZERO)),
        new Fault("kill the broker for 50 s", false, () -> rig.broker.restart(BEYOND_CARRY)),
        new Fault(
            "stall one partition's producer for 50 s",
            false,
            () -> phones.stall(phone -> phone % partitions == 0, BEYOND_CARRY)),
        new Fault(
            "stall 16 partitions' producer for 22 s",
            false,
            () -> phones.stall(phone -> phone % partitions < 16, Duration.ofSeconds(22))),
        new Fault(
            "lose 22 s of that producer's reports",
            false,
            () -> phones.drop(phone -> phone % partitions < 16, Duration.ofSeconds(22))),
        new Fault("stall a fifth of every partition, with min-phones", false, this::stallAShare),
        new Fault("add 16 partitions", false, this::addPartitions),
        new Fault("kill every member for 90 s", false, this::killAllMembers),
        new Fault("kill every proxy for 50 s", false, this::killAllProxies));
  }

  private List<String> run(String only) throws IOException, InterruptedException {
    startMembers();
    Instant from = awaitComplete(Instant.now());
    System.out.println(
        "| Fault | Epochs | Gaps | Not complete | Least count | Least complete count |\n|---|---|---|---|---|---|");
    for (Fault fault : faults()) {
      if (Pattern.compile(only).matcher(fault.name).find()) {
        fault.action.run();
        Instant to = awaitComplete(Instant.now().plus(AFTERMATH));
        check(fault, from, to);
        from = to;
      }
    }
    return failures;
  }

  private void startMembers() throws IOException, InterruptedException {
    while (members.size() < 3) {
      members.add(rig.startMember(TOPIC, Format.Kind.JSON));
    }
    awaitShared();
  }

  /** Waits until each member has partitions, and all are held. Returns how long that took. */
  private Duration awaitShared() throws IOException, InterruptedException {
    Stopwatch waited = Stopwatch.createStarted();
    while (waited.elapsed().compareTo(RECOVERY) < 0) {
      DoubleSummaryStatistics held =
          members.stream()
              .mapToDouble(member -> member.metric("throng_feed_partitions"))
              .summaryStatistics();
      if (held.getMin() > 0 && held.getSum() == partitions) {
        return waited.elapsed();
      }
      Thread.sleep(100);
    }
    throw new IOException("the members did not share the partitions");
  }

  private void awaitTakeover() throws IOException, InterruptedException {
    Duration taken = awaitShared();
    System.err.println("the others took over in " + taken.toMillis() + " ms");
    if (taken.compareTo(TAKEOVER) > 0) {
      failures.add("a takeover took " + taken);
    }
  }

  private void killMember() throws IOException, InterruptedException {
    members.remove().close();
    awaitTakeover();
    Thread.sleep(20_000);
    startMembers();
  }

  private void stopMember() throws IOException, InterruptedException {
    Member member = members.remove();
    member.signal("TERM");
    awaitTakeover();
    if (member.process().waitFor() != 0) {
      failures.add("a member that was stopped gave the exit code " + member.process().exitValue());
    }
  }

  private void redeploy() throws IOException, InterruptedException {
    stopMember();
    startMembers();
  }

  private void redeployAll() throws IOException, InterruptedException {
    for (int left = members.size(); left > 0; left--) {
      redeploy();
    }
  }

  private void pause(Duration time) throws IOException, InterruptedException {
    members.element().signal("STOP");
    Thread.sleep(time.toMillis());
    members.element().signal("CONT");
  }

  private void addMember() throws IOException, InterruptedException {
    members.add(rig.startMember(TOPIC, Format.Kind.JSON));
    awaitShared();
    Thread.sleep(30_000);
    stopMember();
  }

  private void killMemberAndProxy() throws IOException, InterruptedException {
    NodeProcess proxy = rig.cluster.nodes(Role.PROXY).get(0);
    proxy.kill();
    killMember();
    proxy.start();
  }

  /** The other phones keep every partition alive, so only the operator can say that some lack. */
  private void stallAShare() throws IOException, InterruptedException {
    Rig.run(rig.command("source", "set", TOPIC, "min-phones=" + (truth - truth / 150)));
    phones.stall(phone -> phone / partitions % 5 == 0, BEYOND_CARRY);
    Thread.sleep(AFTERMATH.toMillis());
    Rig.run(rig.command("source", "set", TOPIC, "min-phones=0"));
  }

  private void addPartitions() throws IOException, InterruptedException {
    partitions += 16;
    rig.broker.growTopic(TOPIC, partitions);
    awaitTakeover();
  }

  private void killAllMembers() throws IOException, InterruptedException {
    members.forEach(Member::close);
    members.clear();
    Thread.sleep(90_000);
    startMembers();
  }

  private void killAllProxies() throws IOException, InterruptedException {
    for (NodeProcess proxy : rig.cluster.nodes(Role.PROXY)) {
      proxy.kill();
    }
    Thread.sleep(BEYOND_CARRY.toMillis());
    rig.cluster.start(line -> {});
  }

  /** Returns the end of the first complete epoch that it sees to end after a time. */
  private Instant awaitComplete(Instant after) throws IOException, InterruptedException {
    while (Instant.now().isBefore(after.plus(RECOVERY))) {
      JsonNode answer = partner.post("/v1/count", city()).join().json();
      if (answer.path("complete").asBoolean()
          && Instant.parse(answer.path("to").asText()).isAfter(after)) {
        return Instant.parse(answer.path("to").asText());
      }
      Thread.sleep(1000);
    }
    throw new IOException("counts did not become complete");
  }

  private void check(Fault fault, Instant from, Instant to) throws IOException {
    JsonNode series =
        partner
            .count(city().put("from", from.toString()).put("to", to.toString()).put("step", 10))
            .path("series");
    int gaps = 0;
    int incomplete = 0;
    double least = 1;
    double leastComplete = 1;
    for (JsonNode point : series) {
      Files.writeString(
          rig.folder.resolve("epochs.log"),
          fault.name + " " + point + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
      boolean gap = !point.path("count").isNumber();
      boolean flagged = point.path("complete").isBoolean() && !point.path("complete").asBoolean();
      double share = point.path("count").asDouble() / truth;
      gaps += gap ? 1 : 0;
      incomplete += flagged && !gap ? 1 : 0;
      least = gap ? least : Math.min(least, share);
      leastComplete = gap || flagged ? leastComplete : Math.min(leastComplete, share);
      boolean excused =
          !fault.harmless && (flagged || (gap && !point.path("complete").asBoolean()));
      if (share > 1 || (share < 0.99 && !excused)) {
        failures.add(fault.name + ": " + point);
      }
    }
    System.out.printf(
        "| %s | %d | %d | %d | %.2f%% | %.2f%% |%n",
        fault.name, series.size(), gaps, incomplete, 100 * least, 100 * leastComplete);
  }

  /** A circle around the whole service area, whose count is the number of phones that stand. */
  static ObjectNode city() {
    ObjectNode question = Json.MAPPER.createObjectNode();
    question
        .putObject("area")
        .put("type", "Circle")
        .put("radius", 60_000)
        .putArray("center")
        .add(10)
        .add(45);
    return question;
  }
}
