package throng.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Itineraries;
import throng.checker.evidence.Log;
import throng.checker.evidence.Message;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.Reports;
import throng.checker.evidence.RunClock;
import throng.checker.fault.Await;
import throng.checker.fault.FaultKind;
import throng.checker.fault.Schedule;
import throng.checker.fault.TestBed;
import throng.checker.promise.Findings;
import throng.checker.promise.FlowCheck;
import throng.checker.promise.LeakCheck;
import throng.checker.promise.Promise;
import throng.checker.promise.TrafficCheck;
import throng.client.Feed;
import throng.client.Verdict;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.export.StoredEpochs;
import throng.cluster.folder.ClusterSpec;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Role;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowLevel;
import throng.model.flows.LegKind;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * The fault run of flows. An hour takes too long on the wall clock, so it replays {@link
 * Itineraries} across a midnight. A proxy and a storage server are killed once while the phones
 * travel, and again as each hour is closed.
 */
public final class FlowReplay {
  /** A sweep comes once a minute, so no shorter epoch would show flows more. */
  private static final long EPOCH_MILLIS = 60_000;

  private static final long START = Instant.parse("2026-03-04T22:40:00Z").toEpochMilli();
  private static final long FIRST_EPOCH = START / EPOCH_MILLIS;
  private static final int MIDNIGHT = 80;

  /** An hour is closed once the epoch so many minutes after its end has been decided. */
  private static final int CLOSING = 22;

  private static final int MOST_DELAY_MILLIS = 150;
  private static final int MINUTES_DOWN = 2;
  private static final long VERDICT_SECONDS = 120;

  private final LoadPlan plan;
  private final Path folder;
  private final Consumer<String> progress;
  private final Random random;
  private final RunClock clock = new RunClock(0);
  private final Findings findings = new Findings();
  private final Semaphore verdicts = new Semaphore(0);
  private final Map<Long, Long> acknowledged = new ConcurrentHashMap<>();

  /** A run that keeps its cluster and its record in an empty folder. */
  public FlowReplay(LoadPlan plan, Path folder, Consumer<String> progress) {
    this.plan = plan;
    this.folder = folder;
    this.progress = progress;
    random = new Random(plan.seed());
  }

  /** With a holdback of 0, every number must be exact. */
  public static Parameters parameters(double holdback) {
    Parameters usual = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED);
    return new Parameters(
            usual.bounds(),
            usual.k(),
            usual.minCell(),
            usual.maxCell(),
            usual.speeds(),
            EPOCH_MILLIS,
            usual.graceMillis(),
            usual.retentionMillis(),
            usual.clock())
        .withCarry(EPOCH_MILLIS)
        .withHoldback(holdback);
  }

  /** Takes a cluster with such {@link #parameters}. */
  public SeedOutcome run(ClusterSpec plain) throws IOException {
    ClusterSpec spec =
        plain.withPlaces(Itineraries.places()).withFlows(Optional.of(Itineraries.zoning()));
    Parameters parameters = spec.parameters();
    Itineraries script = new Itineraries(plan.seed(), plan.phones(), parameters.k());
    Schedule kills =
        new Schedule(plan.seed(), Set.of(FaultKind.KILL), Schedule.Severity.WITHIN_BUDGET);
    try (Log<Message> traffic = new Log<>(folder.resolve("storage.jsonl"), Message.class);
        TestBed testBed =
            new TestBed(folder, spec, clock, OldHours.none(parameters), kills, traffic::add)) {
      LocalCluster cluster = testBed.cluster();
      cluster.start(waiting -> {});
      Catalog catalog = cluster.admin().catalog();
      long[] hashes = replay(testBed, script);

      NavigableMap<Long, StoredEpoch> stored = new TreeMap<>();
      new StoredEpochs(cluster.admin())
          .read(FIRST_EPOCH, Long.MAX_VALUE, epoch -> stored.put(epoch.summary().epoch(), epoch));
      List<FlowBlock> blocks =
          stored.values().stream().flatMap(epoch -> epoch.flowBlocks().stream()).toList();
      new FlowCheck(parameters, script, FIRST_EPOCH, findings)
          .check(catalog, blocks, FIRST_EPOCH + MIDNIGHT);
      checkAnswers(cluster, blocks);

      testBed.killAll();
      Reports none = new Reports(folder.resolve("reports"), parameters.epochs(), phone -> 0);
      new LeakCheck(List.of(hashes), none, findings).searchFiles(cluster.folder().path());
      TrafficCheck received = new TrafficCheck(parameters, spec.storage(), findings);
      received.startWith(catalog);
      traffic.replay(received);
      received.finish(stored, acknowledged, List.of());
    }
    return SeedOutcome.of(plan, folder, findings, SeedOutcome.FLOWS);
  }

  /** Gives the phones' keyed hashes. */
  private long[] replay(TestBed testBed, Itineraries script) throws IOException {
    LocalCluster cluster = testBed.cluster();
    int phones = script.phones().size();
    Set<Integer> strikes =
        Set.of(5 + random.nextInt(30), MIDNIGHT - 60 + CLOSING, MIDNIGHT + CLOSING);
    List<NodeProcess> down = List.of();
    try (Feed feed = Feed.connect(testBed.feedFolder(TestBed.FEED), this::hear)) {
      for (int minute = 0; minute < Itineraries.MINUTES; minute++) {
        List<NodeProcess> victims = strikes.contains(minute) ? choose(cluster) : List.of();
        long millis = START + minute * EPOCH_MILLIS + EPOCH_MILLIS / 2;
        feed.advanceTo(FIRST_EPOCH + minute);
        for (int phone = 0; phone < phones; phone++) {
          feed.send(phone, script.report(phone, minute, millis));
        }
        feed.advanceTo(FIRST_EPOCH + minute + 1);
        if (!victims.isEmpty()) {
          kill(victims, minute);
          down = victims;
        }
        if (!Uninterruptibles.tryAcquireUninterruptibly(
            verdicts, phones, VERDICT_SECONDS, TimeUnit.SECONDS)) {
          feed.abandon();
          throw new IOException("minute " + minute + " of the replay got no verdicts");
        }
        if (strikes.contains(minute - MINUTES_DOWN)) {
          for (NodeProcess node : down) {
            cluster.startNode(node.name(), waiting -> {});
          }
        }
      }
      return IntStream.range(0, phones)
          .mapToLong(phone -> feed.phone(FeedSpec.PHONE_PREFIX + phone))
          .toArray();
    }
  }

  private void hear(long tag, long epoch, Verdict verdict, long sentMillis, long answeredMillis) {
    if (verdict == Verdict.COUNTED) {
      acknowledged.putIfAbsent(epoch, clock.now());
    } else if (verdict != Verdict.SPARSE) {
      findings.add(Promise.AVAILABLE, "a report of epoch %d is %s", epoch, verdict);
    }
    verdicts.release();
  }

  /** Once the cluster is healthy, so that each fault is within the budget. */
  private List<NodeProcess> choose(LocalCluster cluster) throws IOException {
    Await.healthy(cluster);
    List<NodeProcess> proxies = cluster.nodes(Role.PROXY);
    List<NodeProcess> servers = cluster.nodes(Role.STORAGE);
    NodeProcess any = proxies.get(random.nextInt(proxies.size()));
    NodeProcess leader = cluster.status().leader().map(at -> cluster.node(at.name())).orElse(any);
    return List.of(
        random.nextBoolean() ? leader : any, servers.get(random.nextInt(servers.size())));
  }

  private void kill(List<NodeProcess> victims, int minute) throws IOException {
    clock.sleep(random.nextInt(MOST_DELAY_MILLIS));
    for (NodeProcess node : victims) {
      node.kill();
      progress.accept("minute " + minute + ": killed " + node.name());
      findings.count("kills", 1);
    }
  }

  /** A partner gets each stored number of trips, and no other. */
  private void checkAnswers(LocalCluster cluster, List<FlowBlock> blocks) throws IOException {
    Await.clear(
        () ->
            cluster.status().newest() < FIRST_EPOCH + Itineraries.MINUTES - 1
                ? Optional.of("the gateways lack the last epoch")
                : Optional.empty());
    for (FlowLevel level : FlowLevel.values()) {
      ObjectNode question =
          Json.MAPPER
              .createObjectNode()
              .put("level", Ascii.toLowerCase(level.name()))
              .put("from", Instant.ofEpochMilli(START).toString())
              .put("to", Instant.ofEpochMilli(START + MIDNIGHT * EPOCH_MILLIS).toString())
              .put("step", level.isDaily() ? "1d" : "1h");
      for (String end :
          level == FlowLevel.REGION
              ? List.of("destinations")
              : List.of("origins", "destinations")) {
        Itineraries.places().keySet().forEach(question.putArray(end).add("*")::add);
      }
      Multiset<Integer> answered = TreeMultiset.create();
      for (JsonNode row :
          cluster.partner().post("/v1/flows", question).join().json().path("rows")) {
        answered.add(row.path("trips").path("count").asInt());
      }
      answered.setCount(0, 0);
      Multiset<Integer> expected = TreeMultiset.create();
      blocks.stream()
          .flatMap(block -> block.rows().stream())
          .filter(row -> row.level() == level && LegKind.of(row.pair()) != LegKind.VISIT)
          .forEach(row -> expected.add(row.stored()));
      findings.count("flow_answers_checked", answered.size());
      if (!answered.equals(expected)) {
        findings.add(Promise.P3, "%s gives %s, and storage has %s", question, answered, expected);
      }
    }
  }
}
