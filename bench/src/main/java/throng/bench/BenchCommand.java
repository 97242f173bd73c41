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
import throng.bench.phones.Movers;
import throng.bench.phones.Slice;
import throng.bench.phones.Story;
import throng.bench.questions.Answers;
import throng.bench.questions.Asker;
import throng.bench.questions.Audit;
import throng.bench.questions.PeakSearch;
import throng.bench.questions.QuestionMix;
import throng.bench.questions.Transcript;
import throng.bench.servers.Fault;
import throng.bench.servers.Meter;
import throng.bench.servers.MetricsGauge;
import throng.bench.servers.Pinning;
import throng.bench.servers.ProcessGauge;
import throng.bench.servers.ScratchCluster;
import throng.checker.scan.History;
import throng.cluster.Addresses;
import throng.cluster.ClusterSpec;
import throng.cluster.Folders;
import throng.cluster.LocalCluster;
import throng.cluster.Operator;
import throng.cluster.Partner;
import throng.cluster.Progress;
import throng.cluster.StoredEpochs;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.Credentials;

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    Slice everyone = phones.everyone(options.phones);
    options.check(spec.commandLine().getParseResult());
    if (!options.questionsOnly) {
      Movers.check(everyone, phones.processes(everyone));
    }
    Result result = options.dir == null ? onOwnCluster() : onRunningCluster(options.dir);
    PrintWriter out = spec.commandLine().getOut();
    if (!options.json) {
      result.describe(out);
    }
    out.println(result.json());
    return result.correct() ? 0 : 1;
  }

  private Result onOwnCluster() throws IOException, InterruptedException {
    ClusterSpec nodes =
        ScratchCluster.specFor(phones.city, ClockSource.WALL)
            .withNodes(options.proxies, options.storage, options.gateways)
            .withBasePort(options.basePort);
    // Only to refuse bad lengths before any node starts.
    options.timetable(nodes.parameters());
    Pinning pinning = options.serverCpus == null ? null : new Pinning(options.serverCpus);
    try (ScratchCluster scratch = new ScratchCluster(nodes, this::say)) {
      LocalCluster cluster = scratch.cluster();
      boolean correct = false;
      try {
        say("Starting %d nodes in %s".formatted(cluster.nodes().size(), scratch.dir()));
        if (pinning != null) {
          cluster.launch(node -> pinning.launch());
        }
        cluster.start(Progress.throttled(this::say));
        List<ProcessGauge> servers = ProcessGauge.of(cluster.nodes());
        if (pinning != null) {
          pinning.pin(servers);
        }
        Result result = measure(scratch.dir(), cluster.operator(), new Meter(servers), cluster);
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
    try (Operator operator = Operator.open(dir)) {
      Meter meter = new Meter(MetricsGauge.of(operator.catalog().nodes(), tls(dir)));
      return measure(dir, operator, meter, null);
    }
  }

  /** On loopback a gateway takes plain HTTP too, but partners must use TLS. */
  private static URI https(Node gateway) {
    return URI.create("https://" + Addresses.url(gateway).getAuthority());
  }

  private static SSLContext tls(Path dir) throws IOException {
    return Credentials.load(Folders.operator(dir)).sslContext();
  }

  private Result measure(Path dir, Operator operator, Meter meter, @Nullable LocalCluster own)
      throws IOException, InterruptedException {
    try (Transcript transcript = new Transcript()) {
      return measure(dir, operator, meter, own, transcript);
    }
  }

  /** Only a cluster of the benchmark's {@code own} gets the fault. */
  private Result measure(
      Path dir, Operator operator, Meter meter, @Nullable LocalCluster own, Transcript transcript)
      throws IOException, InterruptedException {
    Parameters parameters = operator.parameters();
    if (parameters.clock() != ClockSource.WALL) {
      throw new IllegalArgumentException("bench needs a cluster with --clock wall");
    }
    phones.checkServed(parameters.bounds());
    Catalog catalog = operator.catalog();
    SSLContext tls = tls(dir);
    String key = Folders.partnerKey(dir);
    List<URI> urls = catalog.nodes(Role.GATEWAY).stream().map(BenchCommand::https).toList();
    List<Partner> gateways = urls.stream().map(url -> new Partner(url, key, tls)).toList();
    Answers answers = new Answers(transcript);
    PeakSearch search = new PeakSearch(options.countsPerSecond, Result.MAX_COUNT_P99_MILLIS);
    Run run;
    try (Movers movers =
            options.questionsOnly ? null : join(options.feed == null ? dir : options.feed);
        Asker asker = new Asker(urls, key, tls)) {
      asker.connect(options.countsPerSecond);
      Timetable timetable = options.timetable(parameters);
      long start = timetable.millis(timetable.first());
      Story story = phones.story(options.phones, start);
      QuestionMix mix =
          new QuestionMix(story.simulation(), start, options.stadiumShare, phones.seed);
      run = new Run(timetable, story, meter, this::say);
      if (movers != null) {
        run.feed(movers);
      }
      if (options.findPeak) {
        run.search(asker, mix, search, gateways.get(0), answers);
      } else {
        run.ask(asker, mix, options.countsPerSecond, gateways.get(0), answers);
      }
      gateways.forEach(run::watch);
      if (own == null || options.fault() == Fault.NONE) {
        run.meterOnly();
      } else {
        run.meterAndStrike(own, options.fault(), answers);
      }
      run.go();
    }
    say("Checking the answers against the stored objects");
    History history = readHistory(operator, run.timetable());
    transcript.finish();
    Audit audit = new Audit(history, run.countableMillis());
    audit.repeat(transcript, Math.min(MAX_REPEATS, options.samples), gateways.get(0));
    audit.scan(transcript, options.samples, done -> say("%,d answers checked".formatted(done)));
    run.outcomes().forEach(audit::weigh);
    audit.wrong().forEach(wrong -> say("WRONG: " + wrong));
    run.meter().crashed().forEach(name -> say("CRASHED: " + name));
    Result result = new Result(describe(catalog, run.timetable()), run, answers, history, audit);
    if (options.findPeak) {
      result.addPeak(search);
    }
    return result;
  }

  private Movers join(Path dir) throws IOException {
    Slice everyone = phones.everyone(options.phones);
    return Movers.join(Folders.feed(dir), everyone, phones.processes(everyone));
  }

  private static History readHistory(Operator operator, Timetable timetable) throws IOException {
    History history = new History(operator.parameters());
    long first = timetable.first() - Result.PAST_SECONDS / timetable.seconds(0, 1);
    StoredEpochs stored = new StoredEpochs(operator);
    stored.read(first, stored.extent().newest(), history::add);
    return history;
  }

  private ObjectNode describe(Catalog catalog, Timetable timetable) {
    return Json.MAPPER
        .createObjectNode()
        .put("phones", options.phones)
        .put("proxies", catalog.nodes(Role.PROXY).size())
        .put("storage", catalog.nodes(Role.STORAGE).size())
        .put("gateways", catalog.nodes(Role.GATEWAY).size())
        .put("city", phones.city.toString())
        .put("scenario", phones.scenario.toString())
        .put("time_of_day", phones.timeOfDay().toString())
        .put("seed", phones.seed)
        .put("warmup_s", timetable.seconds(timetable.first(), timetable.measured()))
        .put("duration_s", timetable.seconds(timetable.measured(), timetable.end()))
        .put("counts_per_second", options.countsPerSecond)
        .put("stadium_share", options.stadiumShare)
        .put(
            "processes",
            options.questionsOnly ? 0 : phones.processes(phones.everyone(options.phones)))
        .put("fault", options.fault().toString())
        .put("server_cpus", options.serverCpus);
  }

  private void say(String line) {
    spec.commandLine().getErr().println(line);
  }
}
