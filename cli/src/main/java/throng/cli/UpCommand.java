package throng.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cli.places.PlaceFile;
import throng.cli.places.PlaceOptions;
import throng.cli.places.ZoneFile;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.admin.AdminClient;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Durations;
import throng.model.FlowChange;
import throng.model.IdKind;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.Zoning;

/**
 * {@code throng up}. An option that is not given is null or empty, so that it can't contradict
 * anything.
 */
@Command(
    name = "up",
    description = "Create a cluster on this machine if need be, and start every node.",
    footer = "%nThe options apply when the cluster is created. Later they must agree with it.")
final class UpCommand extends ClusterCommand {
  @Option(names = "--proxies", paramLabel = "N", description = "Default: 3.")
  private @Nullable Integer proxies;

  @Option(names = "--storage", paramLabel = "N", description = "Storage servers. Default: 4.")
  private @Nullable Integer storage;

  @Option(names = "--gateways", paramLabel = "N", description = "Default: 1.")
  private @Nullable Integer gateways;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port; each node takes three. Default: free ones.")
  private @Nullable Integer basePort;

  @Option(
      names = "--bbox",
      paramLabel = "W,S,E,N",
      description = "The service area, in degrees. Default: Halvern.")
  private @Nullable Bounds bbox;

  @Option(names = "--k", paramLabel = "K", description = "The smallest group. Default: 20.")
  private @Nullable Integer k;

  @Option(
      names = "--min-cell",
      paramLabel = "M",
      description = "The side of the minimum area, in metres. Default: 100.")
  private @Nullable Integer minCell;

  @Option(
      names = "--max-cell",
      paramLabel = "M",
      description = "The side of a tile, in metres. Default: 16 times the minimum.")
  private @Nullable Integer maxCell;

  @Option(names = "--epoch", paramLabel = "T", description = "Default: 10s.")
  private @Nullable Duration epoch;

  @Option(
      names = "--grace",
      paramLabel = "T",
      description = "How long after its end an epoch takes reports. Default: 1s.")
  private @Nullable Duration grace;

  @Option(
      names = "--carry",
      paramLabel = "T",
      description = "How long a report stands for its phone, up to 1h. Default: 30s.")
  private @Nullable Duration carry;

  @Option(
      names = "--holdback",
      paramLabel = "X",
      description =
          "Scales the secret number of phones that each region holds back. 0 is plain"
              + " k-anonymity, for trials with small crowds. Default: 1.")
  private @Nullable Double holdback;

  @Option(
      names = "--ids",
      paramLabel = "KIND",
      description =
          "How reports name phones: number, imsi, imei, uuid or text. Opt-out lists need it.")
  private String ids = "";

  @Option(
      names = "--id-pattern",
      paramLabel = "REGEX",
      description = "What every id of the kind text matches, such as 'u[0-9]+'.")
  private String idPattern = "";

  @Option(
      names = "--country",
      paramLabel = "CODE",
      description = "The country of the phones' numbers, such as IT. It implies --ids number.")
  private String country = "";

  @Option(names = "--retention", paramLabel = "T", description = "Default: 92d.")
  private @Nullable Duration retention;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Gives forecasts their local days, such as Europe/Rome. Default: UTC.")
  private @Nullable ZoneId timeZone;

  @Option(names = "--places", paramLabel = "FILE", description = "Named places, as GeoJSON.")
  private @Nullable Path places;

  @Option(
      names = "--min-stay",
      paramLabel = "TIME",
      description = "For those of --places that have no min_stay. Default: 0s.")
  private @Nullable Duration minStay;

  @Option(
      names = "--flows",
      description = "Count trips and dwell times from the start, at all of --places too.")
  private boolean flows;

  @Option(
      names = "--zones",
      paramLabel = "FILE",
      description = "The zones of --flows, as GeoJSON. Default: squares of a tile's side.")
  private @Nullable Path zones;

  @Option(
      names = "--clock",
      paramLabel = "wall|feed",
      description = "With feed, time follows the reports. Default: wall.")
  private @Nullable ClockSource clock;

  private final List<String> contradictions = new ArrayList<>();

  @Override
  public void run() throws IOException {
    checkArgument(flows || zones == null, "--zones needs --flows");
    boolean exists = ClusterFolder.exists(dir());
    try (LocalCluster cluster =
        exists ? LocalCluster.open(dir()) : LocalCluster.create(dir(), spec())) {
      if (exists) {
        checkAgainst(cluster.parameters(), cluster.admin().knownCatalog());
        if (cluster.parameters().bounds().equals(bbox)) {
          for (NodeProcess server : cluster.nodes(Role.STORAGE)) {
            StatedBounds.confirm(
                cluster.folder().node(server.name()), cluster.parameters().bounds());
          }
        }
      }
      cluster.start(OutputOption::note);
      cluster.awaitCalm(OutputOption::note);
      System.out.printf(
          "Ready: %d nodes. Partners ask %s, with the key in %s%n",
          cluster.nodes().size(), cluster.status().url(), dir().resolve("partner.key"));
    }
  }

  private ClusterSpec spec() throws IOException {
    Parameters usual = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
    int group = requireNonNullElse(k, usual.k());
    int smallest = requireNonNullElse(minCell, usual.minCell());
    ClusterSpec spec =
        ClusterSpec.of(
            new Parameters(
                requireNonNullElse(bbox, usual.bounds()),
                group,
                Parameters.defaultMargin(group),
                smallest,
                requireNonNullElse(maxCell, ClusterFile.usualMaxCell(smallest)),
                usual.speeds(),
                epoch == null ? usual.epochMillis() : epoch.toMillis(),
                grace == null ? usual.graceMillis() : grace.toMillis(),
                retention == null ? usual.retentionMillis() : retention.toMillis(),
                requireNonNullElse(clock, usual.clock()),
                carry == null ? usual.carryMillis() : carry.toMillis(),
                requireNonNullElse(holdback, usual.holdback()),
                kind().country()));
    return spec.withNodes(
            requireNonNullElse(proxies, spec.proxies()),
            requireNonNullElse(storage, spec.storage()),
            requireNonNullElse(gateways, spec.gateways()))
        .withBasePort(requireNonNullElse(basePort, spec.basePort()))
        .withTimeZone(requireNonNullElse(timeZone, spec.timeZone()))
        .withIds(kind())
        .withPlaces(places(spec.parameters()))
        .withFlows(flows ? Optional.of(zoning(spec.parameters())) : Optional.empty());
  }

  private Zoning zoning(Parameters parameters) throws IOException {
    return zones == null
        ? Zoning.ofTiles(parameters.bounds(), parameters.maxCell())
        : ZoneFile.read(zones, parameters, OutputOption::note);
  }

  private IdKind kind() {
    return Values.ids(ids, country, idPattern);
  }

  private Map<String, PlaceDefinition> places(Parameters parameters) throws IOException {
    if (places == null && minStay != null) {
      throw new IllegalArgumentException("--min-stay needs --places");
    }
    return places == null
        ? Map.of()
        : PlaceFile.read(
            places,
            PlaceOptions.withMinStay(requireNonNullElse(minStay, Duration.ZERO)),
            parameters,
            List.of());
  }

  private void checkAgainst(Parameters fixed, Catalog catalog) throws IOException {
    Function<Duration, String> time = length -> Durations.text(length.toMillis());
    check("--proxies", proxies, catalog.nodes(Role.PROXY).size(), String::valueOf);
    check("--storage", storage, catalog.nodes(Role.STORAGE).size(), String::valueOf);
    check("--gateways", gateways, catalog.nodes(Role.GATEWAY).size(), String::valueOf);
    if (basePort != null && basePort != ClusterSpec.ANY_PORT) {
      check("--base-port", basePort, catalog.nodes().get(0).port(), String::valueOf);
    }
    List<RuleChange> values =
        Lists.asList(RuleChange.initial(fixed), catalog.changes().toArray(RuleChange[]::new));
    checkAny("--bbox", bbox, Lists.transform(values, RuleChange::bounds), Values::text);
    checkAny("--k", k, Lists.transform(values, RuleChange::k), String::valueOf);

    check("--min-cell", minCell, fixed.minCell(), String::valueOf);
    check("--max-cell", maxCell, fixed.maxCell(), String::valueOf);
    check("--epoch", epoch, Duration.ofMillis(fixed.epochMillis()), time);
    check("--grace", grace, Duration.ofMillis(fixed.graceMillis()), time);
    checkAny(
        "--carry", carry, Lists.transform(values, at -> Duration.ofMillis(at.carryMillis())), time);
    checkAny(
        "--ids",
        kind().isStated() ? kind().withoutPattern() : null,
        List.of(IdKind.of("", fixed.country(), ""), IdKind.of(fixed, catalog).withoutPattern()),
        String::valueOf);
    check(
        "--id-pattern",
        idPattern.isEmpty() ? null : idPattern,
        IdKind.of(fixed, catalog).detail(),
        pattern -> "'" + pattern + "'");
    check("--holdback", holdback, fixed.holdback(), String::valueOf);
    checkAny(
        "--retention",
        retention,
        Lists.transform(values, at -> Duration.ofMillis(at.retentionMillis())),
        time);
    check(
        "--time-zone",
        timeZone == null ? null : timeZone.getId(),
        catalog.timeZone(),
        name -> name);
    check("--clock", clock, fixed.clock(), source -> Ascii.toLowerCase(source.name()));
    if (!Set.copyOf(PlaceDefinition.byId(placesOf(catalog)).values())
        .containsAll(places(PlaceFile.newest(fixed, catalog)).values())) {
      contradictions.add(
          "--places: the cluster lacks some of these, or has another min_stay; use 'throng place add'");
    }
    List<FlowChange> changes = catalog.get(CatalogPart.FLOWS);
    if (flows && changes.stream().noneMatch(change -> Boolean.TRUE.equals(change.on()))) {
      contradictions.add("--flows: the cluster has none; use 'throng set flows=on'");
    }
    if (zones != null
        && changes.stream().map(FlowChange::zoning).noneMatch(zoning(fixed)::equals)) {
      contradictions.add("--zones: the cluster has others; use 'throng zone add'");
    }
    if (!contradictions.isEmpty()) {
      throw new IllegalArgumentException(
          "%s already holds a cluster that differs. Leave these options out, or use a new folder:\n%s"
              .formatted(dir(), String.join("\n", contradictions)));
    }
  }

  /** So that the command that created a cluster still starts it after {@code throng set}. */
  private <T> void checkAny(
      String option, @Nullable T given, List<T> ever, Function<T, String> text) {
    if (given != null && !ever.contains(given)) {
      check(option, given, Iterables.getLast(ever), text);
    }
  }

  private <T> void check(String option, @Nullable T given, T actual, Function<T, String> text) {
    if (given != null && !given.equals(actual)) {
      contradictions.add(
          "%s %s: the cluster has %s".formatted(option, text.apply(given), text.apply(actual)));
    }
  }

  private List<Place> placesOf(Catalog catalog) throws IOException {
    if (catalog.sheets().isEmpty()) {
      return catalog.places();
    }
    try (AdminClient admin = AdminClient.open(dir())) {
      return admin.sheets().places(catalog);
    }
  }
}
