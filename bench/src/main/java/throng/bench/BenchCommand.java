package throng.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import throng.bench.history.BusyPlaces;
import throng.bench.history.ClusterWaiter;
import throng.bench.history.HistoryWriter;
import throng.bench.phones.PhoneDrivers;
import throng.bench.phones.PhoneSlice;
import throng.bench.phones.SimulationSpec;
import throng.bench.questions.AnswerAudit;
import throng.bench.questions.AnswerLog;
import throng.bench.questions.Answers;
import throng.bench.questions.Board;
import throng.bench.questions.PeakSearch;
import throng.bench.questions.QuestionDriver;
import throng.bench.questions.QuestionMix;
import throng.bench.servers.InjectedFault;
import throng.bench.servers.Meter;
import throng.bench.servers.MetricsGauge;
import throng.bench.servers.Pinning;
import throng.bench.servers.ProcessGauge;
import throng.bench.servers.ScratchCluster;
import throng.checker.scan.StoredObjects;
import throng.client.FeedSource;
import throng.cluster.LocalCluster;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ProgressThrottle;
import throng.cluster.export.StoredEpochs;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.FolderResolver;
import throng.cluster.folder.PlaceDefinition;
import throng.cluster.partner.GatewayClient;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.model.RuleChange;
import throng.net.tls.Credentials;

/** {@code throng bench}. */
@Command(
    name = "bench",
    description = "Measures a cluster under phones, counts and a fault, and checks its answers.")
public final class BenchCommand implements Callable<Integer> {
  /** Asking again is slow, so only so many closed windows of each kind are. */
  private static final int MAX_REPEATS = 100;

  @Spec private CommandSpec spec;
  @Mixin private BenchOptions options;
  @Mixin private PhoneOptions phones;
  private @Nullable Pinning pinning;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PhoneSlice everyone = phones.everyone(options.phones);
    options.check(spec.commandLine().getParseResult());
    if (!options.questionsOnly) {
      PhoneDrivers.check(everyone, phones.processes(everyone));
    }
    if (options.writeOnly != null) {
      try (LocalCluster cluster = LocalCluster.create(options.writeOnly, ownNodes())) {
        writeHistory(cluster);
      }
      return 0;
    }
    Result result = options.dir == null ? onOwnCluster() : onRunningCluster(options.dir);
    PrintWriter out = spec.commandLine().getOut();
    if (!options.json) {
      result.describe(out);
    }
    out.println(result.json());
    return result.correct() ? 0 : 1;
  }

  private ClusterSpec ownNodes() {
    ClusterSpec nodes =
        ScratchCluster.specFor(phones.city, parameters())
            .withNodes(options.proxies, options.storage, options.gateways)
            .withBasePort(options.basePort);
    return options.places == null
        ? nodes
        : nodes.withPlaces(
            PlaceDefinition.byId(BusyPlaces.of(phones.city, phones.seed, options.places)));
  }

  /** The defaults, but all of the history is kept. */
  private Parameters parameters() {
    Parameters usual = Parameters.defaults(phones.city.bounds(), ClockSource.WALL);
    long retention = Math.max(usual.retentionMillis(), options.history.toMillis());
    return usual.after(
        new RuleChange(Epochs.NONE, usual.bounds(), usual.k(), phones.carryMillis(), retention));
  }

  private void writeHistory(LocalCluster cluster) throws IOException, InterruptedException {
    if (!options.history.isZero()) {
      say("Writing %s of history".formatted(Durations.text(options.history.toMillis())));
      SimulationSpec story = phones.story(options.phones, System.currentTimeMillis());
      HistoryWriter.write(cluster, story, options.history, ProgressThrottle.throttled(this::say));
    }
  }

  private Result onOwnCluster() throws IOException, InterruptedException {
    ClusterSpec nodes = ownNodes();
    // Only to refuse bad lengths before any node starts.
    options.timetable(nodes.parameters());
    pinning = options.serverCpus == null ? null : new Pinning(options.serverCpus);
    try (ScratchCluster scratch = new ScratchCluster(nodes, this::say)) {
      LocalCluster cluster = scratch.cluster();
      boolean correct = false;
      try {
        writeHistory(cluster);
        say("Starting %d nodes in %s".formatted(cluster.nodes().size(), scratch.dir()));
        if (pinning != null) {
          cluster.launch(pinning::launch);
        }
        cluster.start(ProgressThrottle.throttled(this::say));
        if (!options.history.isZero()) {
          new ClusterWaiter(cluster, ProgressThrottle.throttled(this::say)).awaitCheckedHistory();
        }
        List<ProcessGauge> servers = ProcessGauge.of(cluster.nodes());
        if (pinning != null) {
          pinning.pin(servers);
        }
        Result result = measure(scratch.dir(), cluster.admin(), new Meter(servers), cluster);
        correct = result.correct();
        return result;
      } finally {
        if (options.keep || !correct) {
          scratch.keepFiles();
          say("The nodes' logs and data are kept in " + scratch.dir());
        }
      }
    }
  }

  private Result onRunningCluster(Path dir) throws IOException, InterruptedException {
    try (AdminClient admin = AdminClient.open(dir)) {
      Meter meter = new Meter(MetricsGauge.of(admin.catalog().nodes(), tls(dir)));
      return measure(dir, admin, meter, null);
    }
  }

  /** On loopback a gateway takes plain HTTP too, but partners must use TLS. */
  private static URI https(Node gateway) {
    return URI.create("https://" + Addresses.url(gateway).getAuthority());
  }

  private static SSLContext tls(Path dir) throws IOException {
    return Credentials.load(FolderResolver.operator(dir)).sslContext();
  }

  private Result measure(Path dir, AdminClient admin, Meter meter, @Nullable LocalCluster own)
      throws IOException, InterruptedException {
    try (AnswerLog answerLog = new AnswerLog()) {
      return measure(dir, admin, meter, own, answerLog);
    }
  }

  /** Only a cluster of the benchmark's {@code own} gets the fault. */
  private Result measure(
      Path dir, AdminClient admin, Meter meter, @Nullable LocalCluster own, AnswerLog answerLog)
      throws IOException, InterruptedException {
    Parameters parameters = admin.parameters();
    if (parameters.clock() != ClockSource.WALL) {
      throw new IllegalArgumentException("bench needs a cluster with --clock wall");
    }
    phones.checkServed(parameters.bounds());
    Catalog catalog = admin.catalog();
    SSLContext tls = tls(dir);
    String key = FolderResolver.partnerKey(dir);
    List<URI> urls = catalog.nodes(Role.GATEWAY).stream().map(BenchCommand::https).toList();
    List<GatewayClient> gateways =
        urls.stream().map(url -> new GatewayClient(url, key, tls)).toList();
    Answers answers = new Answers(answerLog);
    PeakSearch search = new PeakSearch(options.countsPerSecond, Result.MAX_COUNT_P99_MILLIS);
    Board board = new Board();
    MeasuredRun run;
    try (PhoneDrivers drivers =
            options.questionsOnly ? null : join(options.feed == null ? dir : options.feed);
        QuestionDriver driver = new QuestionDriver(urls, key, tls)) {
      driver.connect(options.countsPerSecond);
      EpochSchedule schedule = options.timetable(parameters);
      long start = schedule.millis(schedule.first());
      SimulationSpec story = phones.story(options.phones, start);
      QuestionMix mix =
          new QuestionMix(story.simulation(), start, options.stadiumShare, phones.seed);
      run = new MeasuredRun(schedule, story, meter, this::say);
      if (drivers != null) {
        run.feed(drivers);
      }
      if (options.findPeak) {
        run.search(driver, mix, search, gateways.get(0), answers);
      } else {
        run.ask(driver, mix, options.countsPerSecond, gateways.get(0), answers);
      }
      if (options.board) {
        run.show(board, gateways.get(0));
      }
      gateways.forEach(run::watch);
      if (own == null || options.fault() == InjectedFault.NONE) {
        run.meterOnly();
      } else {
        run.meterAndStrike(own, options.fault(), answers);
      }
      run.go();
    }
    say("Checking the answers against the stored objects");
    StoredObjects history = readHistory(admin, run.schedule());
    answerLog.finish();
    AnswerAudit audit = new AnswerAudit(history, run.countableMillis());
    audit.repeat(answerLog, Math.min(MAX_REPEATS, options.samples), gateways.get(0));
    audit.scan(answerLog, options.samples, done -> say("%,d answers checked".formatted(done)));
    if (!options.questionsOnly) {
      EpochSchedule schedule = run.schedule();
      audit.weigh(schedule.first(), schedule.end(), run.total(schedule.first()), options.phones);
    }
    audit.wrong().forEach(wrong -> say("WRONG: " + wrong));
    run.meter().crashed().forEach(name -> say("CRASHED: " + name));
    Result result = new Result(describe(catalog, run.schedule()), run, answers, history, audit);
    if (options.findPeak) {
      result.addPeak(search);
    }
    if (options.board) {
      result.addBoard(board);
    }
    return result;
  }

  private PhoneDrivers join(Path dir) throws IOException {
    PhoneSlice everyone = phones.everyone(options.phones);
    return PhoneDrivers.join(
        FolderResolver.feed(dir), FeedSource.DEFAULT, everyone, phones.processes(everyone));
  }

  private static StoredObjects readHistory(AdminClient admin, EpochSchedule schedule)
      throws IOException {
    StoredObjects history = new StoredObjects(admin.parameters());
    long first = schedule.first() - Result.PAST_SECONDS / schedule.seconds(0, 1);
    StoredEpochs stored = new StoredEpochs(admin);
    stored.read(first, stored.extent().newest(), history::add);
    return history;
  }

  private ObjectNode describe(Catalog catalog, EpochSchedule schedule) {
    return Json.MAPPER
        .createObjectNode()
        .put("phones", options.phones)
        .put("proxies", catalog.nodes(Role.PROXY).size())
        .put("storage", catalog.nodes(Role.STORAGE).size())
        .put("gateways", catalog.nodes(Role.GATEWAY).size())
        .put("city", phones.city.toString())
        .put("scenario", phones.scenario.toString())
        .put("time_of_day", phones.timeOfDay().toString())
        .put("rough", phones.rough)
        .put("history", Durations.text(options.history.toMillis()))
        .put("places", catalog.placeIds().count())
        .put("seed", phones.seed)
        .put("warmup_s", schedule.seconds(schedule.first(), schedule.measured()))
        .put("duration_s", schedule.seconds(schedule.measured(), schedule.end()))
        .put("counts_per_second", options.countsPerSecond)
        .put("stadium_share", options.stadiumShare)
        .put(
            "processes",
            options.questionsOnly ? 0 : phones.processes(phones.everyone(options.phones)))
        .put("fault", options.fault().toString())
        .put("server_cpus", options.serverCpus)
        .put("cores_given", pinning == null ? null : pinning.count());
  }

  private void say(String line) {
    spec.commandLine().getErr().println(line);
  }
}
