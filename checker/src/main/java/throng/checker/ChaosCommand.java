package throng.checker;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;
import throng.checker.fault.FaultKind;
import throng.checker.fault.Schedule;
import throng.checker.fault.Schedule.Severity;
import throng.checker.fault.TestBed;
import throng.city.Scenario;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Source;

/** {@code throng chaos}. */
@Command(
    name = "chaos",
    description = {
      "Runs a new cluster under load and seeded faults, and checks every promise.",
      "Ends with one JSON line, and exits with 1 if a promise was broken or went unchecked."
    })
@SuppressWarnings("NullAway.Init") // picocli fills in the fields
public final class ChaosCommand implements Callable<Integer> {
  /** A run's sizes, where no option names them. */
  private record Size(
      int phones,
      int proxies,
      int storage,
      Duration epoch,
      Duration duration,
      Set<FaultKind> faults) {}

  private static final Size SMALL =
      new Size(
          30_000,
          3,
          4,
          Duration.ofSeconds(2),
          Duration.ofSeconds(45),
          EnumSet.range(FaultKind.KILL, FaultKind.SWITCH_OFF));
  private static final Size FULL =
      new Size(
          4_000_000,
          5,
          40,
          Duration.ofSeconds(10),
          Duration.ofMinutes(5),
          EnumSet.of(FaultKind.KILL, FaultKind.PAUSE));

  private static final int GATEWAYS = 2;
  private static final int FLOW_REPLAY_PHONES = 3000;
  private static final Set<String> FOR_FLOW_REPLAY =
      Set.of(
          "--flow-replay",
          "--seed",
          "--phones",
          "--proxies",
          "--storage",
          "--holdback",
          "--base-port",
          "--keep");
  private static final int MAX_PHONES = 100_000_000;

  /** With the default epoch, this makes the promised 15 s. */
  private static final Duration FRESH_AFTER_EPOCH = Duration.ofSeconds(5);

  /** Shorter than the worst clock error, so that believing one clock would expire everything. */
  private static final Duration RETENTION = Duration.ofDays(30);

  /** Long enough for every rule of old positions to begin, and short enough to be outwaited. */
  private static final Duration NETWORK_CARRY = Duration.ofMinutes(1);

  @Spec private CommandSpec command;

  @Option(names = "--seed", description = "Settles faults, phones and questions (default: any).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--full-size",
      description =
          "4 million phones leave the stadium, on 5 proxies and 40 storage servers, for 5m; the"
              + " leader and a storage server are killed or paused as epochs close.")
  private boolean fullSize;

  @Option(names = "--duration", paramLabel = "T", description = "Of the faults (default: 45s).")
  private @Nullable Duration duration;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Only these of: ${COMPLETION-CANDIDATES} (default: all but the last two).")
  private @Nullable Set<FaultKind> faults;

  @Option(names = "--once-each", description = "One round of each kind, however long that takes.")
  private boolean onceEach;

  @Option(names = "--within-budget", description = "Harm at most one proxy and one storage server.")
  private boolean withinBudget;

  @Option(
      names = "--cold-start",
      description = "Strike first without waiting for a healthy cluster.")
  private boolean coldStart;

  @Option(
      names = "--no-unruly-feeds",
      description = "Leave out the feeds that misbehave, so that the whole area can be complete.")
  private boolean noUnrulyFeeds;

  @Option(
      names = "--exclusions",
      description = "Exclude some crowded ground, and let some phones opt out.")
  private boolean exclusions;

  @Option(
      names = "--network",
      description =
          "Send a mobile network's events: late, coarse, and up to a carry apart (default carry: 1m).")
  private boolean network;

  @Option(names = "--flows", description = "Turn flows on. The run is too short for a trip.")
  private boolean flows;

  @Option(
      names = "--flow-replay",
      description =
          "Check flows alone: replay known trips, and kill a proxy and a storage server three times"
              + " (default: 3000 phones, and no holdback, so that every number must be exact).")
  private boolean flowReplay;

  @Option(
      names = "--old-hours",
      paramLabel = "N",
      description =
          "The history to start with, if the faults need one (default: ${DEFAULT-VALUE}).")
  private int oldHours = Schedule.USUAL_OLD_HOURS;

  @Option(names = "--phones", paramLabel = "N", description = "Default: 30000.")
  private @Nullable Integer phones;

  @Option(names = "--scenario", description = "${COMPLETION-CANDIDATES} (default: by the seed).")
  private @Nullable Scenario scenario;

  @Option(names = "--proxies", paramLabel = "N", description = "Default: 3.")
  private @Nullable Integer proxies;

  @Option(
      names = "--storage",
      paramLabel = "N",
      description = "Default: 6 with the fault site, or else 4.")
  private @Nullable Integer storage;

  @Option(names = "--epoch", paramLabel = "T", description = "Default: 2s.")
  private @Nullable Duration epoch;

  @Option(names = "--carry", paramLabel = "T", description = "Default: 3 epochs, and at least 12s.")
  private @Nullable Duration carry;

  @Option(
      names = "--max-delay",
      paramLabel = "T",
      description = "Of the western source (default: 25s).")
  private Duration maxDelay = Duration.ofMillis(Source.DEFAULT_MAX_DELAY_MILLIS);

  @Option(
      names = "--min-phones",
      paramLabel = "N",
      description = "Of the western source (default: 0).")
  private long minPhones;

  @Option(names = "--holdback", paramLabel = "X", description = "Default: ${DEFAULT-VALUE}.")
  private double holdback = Parameters.DEFAULT_HOLDBACK;

  @Option(
      names = "--fresh-within",
      paramLabel = "T",
      description = "The longest from sending to counting (default: an epoch and 5s).")
  private @Nullable Duration freshWithin;

  @Option(names = "--base-port", paramLabel = "P", description = "Default: any that are free.")
  private int basePort = ClusterSpec.ANY_PORT;

  @Option(
      names = "--keep",
      paramLabel = "FOLDER",
      description = "Keep the record in this new folder (default: only after a failure).")
  private @Nullable Path keep;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Cause no faults: load and check this cluster, which nothing else may feed.")
  private @Nullable Path dir;

  @Option(
      names = "--safety-only",
      description = "With --dir: the faults go beyond the budget, so demand no speed or service.")
  private boolean safetyOnly;

  @Override
  public Integer call() throws IOException {
    if (exclusions && dir != null) {
      throw new IllegalArgumentException("--exclusions does not go with --dir");
    }
    if (exclusions && network) {
      throw new IllegalArgumentException("--exclusions does not go with --network");
    }
    Size size = fullSize ? FULL : SMALL;
    SeedOutcome outcome =
        flowReplay ? replayFlows() : dir == null ? withFaults(size) : withoutFaults(size, dir);
    report(outcome);
    if (outcome.passed() && keep == null) {
      MoreFiles.deleteRecursively(outcome.folder(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return outcome.passed() ? 0 : 1;
  }

  private SeedOutcome replayFlows() throws IOException {
    ParseResult given = command.commandLine().getParseResult();
    for (OptionSpec option : given.matchedOptions()) {
      if (!FOR_FLOW_REPLAY.contains(option.longestName())) {
        throw new IllegalArgumentException(
            option.longestName() + " does not go with --flow-replay");
      }
    }
    Parameters parameters =
        FlowReplay.parameters(given.hasMatchedOption("--holdback") ? holdback : 0);
    phones = Objects.requireNonNullElse(phones, FLOW_REPLAY_PHONES);
    ClusterSpec spec =
        ClusterSpec.of(parameters)
            .withNodes(
                Objects.requireNonNullElse(proxies, SMALL.proxies),
                Objects.requireNonNullElse(storage, SMALL.storage),
                1)
            .withBasePort(basePort);
    return new FlowReplay(plan(SMALL, parameters), newFolder(), this::say).run(spec);
  }

  private static Parameters parameters(long epochMillis) {
    Parameters usual = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
    return new Parameters(
        usual.bounds(),
        usual.k(),
        usual.minCell(),
        usual.maxCell(),
        usual.speeds(),
        epochMillis,
        usual.graceMillis(),
        RETENTION.toMillis(),
        usual.clock());
  }

  private SeedOutcome withFaults(Size size) throws IOException {
    if (safetyOnly) {
      throw new IllegalArgumentException("--safety-only goes with --dir");
    }
    Set<FaultKind> kinds = EnumSet.copyOf(Objects.requireNonNullElse(faults, size.faults));
    if (noUnrulyFeeds && kinds.remove(FaultKind.OVERLOAD) && faults != null) {
      throw new IllegalArgumentException("the fault overload needs the unruly feeds");
    }
    int servers =
        kinds.contains(FaultKind.SITE)
            ? Math.max(size.storage, ChaosRun.FEWEST_SERVERS_IN_SITES)
            : size.storage;
    long epochMillis = Objects.requireNonNullElse(epoch, size.epoch).toMillis();
    long usualCarry =
        Math.max(network ? NETWORK_CARRY.toMillis() : 0, ChaosRun.usualCarryMillis(epochMillis));
    Parameters parameters =
        parameters(epochMillis)
            .withHoldback(holdback)
            .withCarry(carry == null ? usualCarry : carry.toMillis());
    ClusterSpec spec =
        ClusterSpec.of(parameters)
            .withNodes(
                Objects.requireNonNullElse(proxies, size.proxies),
                Objects.requireNonNullElse(storage, servers),
                GATEWAYS)
            .withBasePort(basePort);
    Severity severity =
        fullSize ? Severity.WORST_MOMENT : withinBudget ? Severity.WITHIN_BUDGET : Severity.ANY;
    if (onceEach && (withinBudget || duration != null)) {
      throw new IllegalArgumentException(
          "--once-each goes with neither --within-budget nor --duration");
    }
    Schedule schedule =
        onceEach ? Schedule.onceEach(seed, kinds) : new Schedule(seed, kinds, severity);
    Source plain = Source.named(TestBed.WESTERN_FEED, null);
    Source limited = plain.withMaxDelay(maxDelay.toMillis()).withMinPhones(minPhones);
    return new ChaosRun(
            plan(size, parameters),
            schedule.withOldHours(oldHours).withColdStart(coldStart),
            newFolder(),
            this::say)
        .run(flows ? spec.withFlows() : spec, limited.equals(plain) ? List.of() : List.of(limited));
  }

  private SeedOutcome withoutFaults(Size size, Path cluster) throws IOException {
    for (String option :
        List.of(
            "--faults",
            "--once-each",
            "--old-hours",
            "--within-budget",
            "--cold-start",
            "--proxies",
            "--storage",
            "--epoch",
            "--carry",
            "--max-delay",
            "--min-phones",
            "--holdback",
            "--flows",
            "--base-port")) {
      if (command.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new IllegalArgumentException(option + " is for a new cluster, not with --dir");
      }
    }
    try (ClusterAudit audit = new ClusterAudit(cluster)) {
      return audit.run(plan(size, audit.parameters()), newFolder(), safetyOnly, this::say);
    }
  }

  private LoadPlan plan(Size size, Parameters parameters) {
    int carried = Objects.requireNonNullElse(phones, size.phones);
    if (carried < 1 || carried > MAX_PHONES) {
      throw new IllegalArgumentException("--phones must be from 1 to " + MAX_PHONES);
    }
    List<Scenario> scenarios = List.of(Scenario.values());
    Scenario bySeed = scenarios.get(Math.floorMod(seed, scenarios.size()));
    return new LoadPlan(
        seed,
        Objects.requireNonNullElse(scenario, fullSize ? Scenario.STADIUM : bySeed),
        carried,
        Objects.requireNonNullElse(duration, size.duration),
        Objects.requireNonNullElse(
            freshWithin, FRESH_AFTER_EPOCH.plusMillis(parameters.epochMillis())),
        !noUnrulyFeeds,
        exclusions,
        network);
  }

  private Path newFolder() throws IOException {
    if (keep != null && Files.exists(keep)) {
      throw new IllegalArgumentException("--keep needs a new folder, and " + keep + " exists");
    }
    Path folder =
        keep == null ? Files.createTempDirectory("throng-chaos-") : Files.createDirectories(keep);
    say("recording in " + folder);
    return folder.toRealPath();
  }

  private void say(String news) {
    command.commandLine().getErr().println("seed " + seed + ": " + news);
  }

  private void report(SeedOutcome outcome) throws IOException {
    outcome.examples().forEach(this::say);
    outcome.idleChecks().forEach(check -> say("this run gave nothing to check for " + check));
    outcome.missedChecks().forEach(check -> say("it fails, since it was meant to check " + check));
    Map<String, Object> line = new LinkedHashMap<>();
    line.put("seed", seed);
    line.put("passed", outcome.passed());
    line.put("broken", outcome.broken());
    line.put("nothing_to_check", outcome.idleChecks());
    line.put("scenario", outcome.plan().scenario());
    line.put("phones", outcome.plan().phones());
    line.putAll(outcome.figures());
    if (dir != null) {
      line.put("not_checked", ClusterAudit.NOT_CHECKED);
    }
    if (!outcome.passed()) {
      line.put("record", outcome.folder().toString());
      line.put("replay", replay());
      say("replay with: " + replay());
    }
    PrintWriter out = command.commandLine().getOut();
    out.println(Json.MAPPER.writeValueAsString(line));
    out.flush();
  }

  private String replay() {
    List<String> words = new ArrayList<>(List.of("./throng chaos --seed " + seed));
    command.commandLine().getParseResult().matchedOptionsSet().stream()
        .filter(option -> !List.of("--seed", "--keep").contains(option.longestName()))
        .forEach(
            option ->
                words.add(
                    option.arity().max() == 0
                        ? option.longestName()
                        : option.longestName() + " " + String.join(",", option.stringValues())));
    return String.join(" ", words);
  }
}
