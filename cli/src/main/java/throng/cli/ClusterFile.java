package throng.cli;

import com.google.common.base.Ascii;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import throng.cli.command.Inputs;
import throng.cli.command.OutputOption;
import throng.cli.places.PlaceFile;
import throng.cli.places.PlaceOptions;
import throng.cli.places.ZoneFile;
import throng.cluster.ErrorMessages;
import throng.cluster.folder.ClusterDefinition;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.cluster.folder.TopologyRules;
import throng.model.ClockSource;
import throng.model.Durations;
import throng.model.IdKind;
import throng.model.LocalPaths;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.model.Zoning;

/** Reads the YAML file that describes a cluster, and lists all of its problems together. */
final class ClusterFile {
  private static final List<String> SETTINGS =
      List.of(
          "bbox",
          "k",
          "min-cell",
          "max-cell",
          "speeds",
          "epoch",
          "grace",
          "carry",
          "holdback",
          "ids",
          "id-pattern",
          "country",
          "retention",
          "clock",
          "time-zone",
          "places",
          "min-stay",
          "flows",
          "zones",
          "proxies",
          "storage",
          "gateways",
          "feeds",
          "operators");

  private static final List<String> NODE_SETTINGS =
      List.of("host", "port", "rack", "name", "listen");

  private final Path file;
  private final YamlSection.Problems problems = new YamlSection.Problems();
  private final YamlSection top;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<String, String> listen = new HashMap<>();
  private final Map<String, Role> clients = new HashMap<>(ClusterDefinition.FIRST_CLIENTS);
  private final Set<String> names = new HashSet<>(ClusterDefinition.RESERVED_NAMES);

  private ClusterFile(Path file) throws IOException {
    this.file = file;
    try {
      top =
          new YamlSection(
              new Compose(LoadSettings.builder().build())
                  .composeInputStream(new ByteArrayInputStream(Inputs.document(file)))
                  .orElseThrow(() -> new IllegalArgumentException(file + " is empty")),
              SETTINGS,
              problems);
    } catch (MarkedYamlEngineException e) {
      String line = e.getProblemMark().map(mark -> ", line " + (mark.getLine() + 1)).orElse("");
      throw new IllegalArgumentException(file + line + ": not YAML: " + e.getProblem(), e);
    } catch (YamlEngineException e) {
      throw new IllegalArgumentException(file + ": not YAML in UTF-8: " + e.getMessage(), e);
    }
  }

  static ClusterDefinition read(Path file) throws IOException {
    return new ClusterFile(file).definition();
  }

  /** A tile is as many cells wide as by default, unless it is given. */
  static int usualMaxCell(int minCell) {
    return Ints.saturatedCast(
        (long) minCell * (Parameters.DEFAULT_MAX_CELL / Parameters.DEFAULT_MIN_CELL));
  }

  private ClusterDefinition definition() {
    IdKind ids = ids();
    Parameters parameters = parameters(ids.country());
    Duration minStay = top.get("min-stay", Durations::parse, Duration.ZERO);
    Map<String, PlaceDefinition> places =
        top.get("places", name -> places(name, minStay, parameters), Map.of());
    ZoneId timeZone = top.get("time-zone", Values::timeZone, ClusterSpec.UTC);
    Optional<Zoning> flows = flows(parameters);
    readNodes("gateways", Role.GATEWAY);
    readNodes("proxies", Role.PROXY);
    readNodes("storage", Role.STORAGE);
    readClients("feeds", Role.FEED);
    readClients("operators", Role.OPERATOR);
    problems.check(file.toString());
    List<Node> all = TopologyRules.withVoters(nodes);
    all.stream()
        .flatMap(node -> TopologyRules.whySiteIsCrowded(node, all).stream())
        .distinct()
        .forEach(problem -> top.problem("storage", problem));
    problems.check(file.toString());
    return new ClusterDefinition(parameters, all, listen, clients, places, timeZone, ids, flows);
  }

  private IdKind ids() {
    try {
      return Values.ids(
          top.get("ids", text -> text, ""),
          top.get("country", text -> text, ""),
          top.get("id-pattern", text -> text, ""));
    } catch (IllegalArgumentException e) {
      String problem = String.valueOf(e.getMessage());
      top.problem(settingIn(problem), problem);
      return IdKind.UNSTATED;
    }
  }

  private Parameters parameters(String country) {
    Parameters usual = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
    if (!top.has("bbox")) {
      top.problem("bbox", "bbox is missing: give the service area as [west, south, east, north]");
    }
    int k = top.get("k", Values::whole, usual.k());
    int minCell = top.get("min-cell", Values::whole, usual.minCell());
    Function<String, Long> millis = text -> Durations.parse(text).toMillis();
    try {
      return new Parameters(
          top.get("bbox", Values::bounds, usual.bounds()),
          k,
          Parameters.defaultMargin(k),
          minCell,
          top.get("max-cell", Values::whole, usualMaxCell(minCell)),
          top.get("speeds", Values::numbers, usual.speeds()),
          top.get("epoch", millis, usual.epochMillis()),
          top.get("grace", millis, usual.graceMillis()),
          top.get("retention", millis, usual.retentionMillis()),
          top.get("clock", ClusterFile::clock, usual.clock()),
          top.get("carry", millis, usual.carryMillis()),
          top.get("holdback", ClusterFile::number, usual.holdback()),
          country);
    } catch (IllegalArgumentException e) {
      String.valueOf(e.getMessage()).lines().forEach(line -> top.problem(settingIn(line), line));
      return usual;
    }
  }

  /** A problem with the parameters starts with the setting's name, or is about the grid. */
  private static String settingIn(String problem) {
    return SETTINGS.stream()
        .filter(key -> problem.startsWith(key + " "))
        .findFirst()
        .orElse("bbox");
  }

  private Map<String, PlaceDefinition> places(
      String name, Duration minStay, Parameters parameters) {
    try {
      return PlaceFile.read(
          file.resolveSibling(LocalPaths.parse(name)),
          PlaceOptions.withMinStay(minStay),
          parameters,
          List.of());
    } catch (IOException e) {
      throw new IllegalArgumentException(ErrorMessages.describe(e), e);
    }
  }

  private Optional<Zoning> flows(Parameters parameters) {
    if (!top.get("flows", Values::onOrOff, false)) {
      if (top.has("zones")) {
        top.problem("zones", "zones needs 'flows: on'");
      }
      return Optional.empty();
    }
    Zoning tiles = Zoning.ofTiles(parameters.bounds(), parameters.maxCell());
    return Optional.of(top.get("zones", name -> zones(name, parameters), tiles));
  }

  private Zoning zones(String name, Parameters parameters) {
    try {
      return ZoneFile.read(
          file.resolveSibling(LocalPaths.parse(name)), parameters, OutputOption::note);
    } catch (IOException e) {
      throw new IllegalArgumentException(ErrorMessages.describe(e), e);
    }
  }

  private void readNodes(String key, Role role) {
    var items = top.items(key);
    TopologyRules.sizeProblem(role, items.size()).ifPresent(problem -> top.problem(key, problem));
    for (int i = 0; i < items.size(); i++) {
      var item = items.get(i);
      String name = role + "-" + (i + 1);
      String host;
      int port = TopologyRules.defaultPort(role);
      String rack = "";
      if (item instanceof ScalarNode onlyHost) {
        host = onlyHost.getValue();
      } else {
        YamlSection node = new YamlSection(item, NODE_SETTINGS, problems);
        name = node.get("name", text -> text, name);
        host = node.get("host", text -> text, "");
        port = node.get("port", Values::whole, port);
        rack = node.get("rack", text -> text, rack);
        listen.put(name, node.get("listen", text -> text, ""));
      }
      Node node = new Node(name, role, host, port, TopologyRules.rack(rack, host), false, false);
      claim(name).ifPresent(problem -> problems.add(item, problem));
      TopologyRules.problems(node, nodes).forEach(problem -> problems.add(item, problem));
      nodes.add(node);
    }
  }

  private void readClients(String key, Role role) {
    for (var item : top.items(key)) {
      if (!(item instanceof ScalarNode name)) {
        problems.add(item, key + " is a list of names");
      } else if (ClusterDefinition.FIRST_CLIENTS.get(name.getValue()) != role) {
        TopologyRules.nameProblem(name.getValue())
            .or(() -> claim(name.getValue()))
            .ifPresent(problem -> problems.add(item, problem));
        clients.put(name.getValue(), role);
      }
    }
  }

  private Optional<String> claim(String name) {
    return names.add(name) ? Optional.empty() : Optional.of("the name " + name + " is taken");
  }

  private static double number(String text) {
    Double number = Doubles.tryParse(text);
    if (number == null) {
      throw new IllegalArgumentException("'" + text + "' is not a number");
    }
    return number;
  }

  private static ClockSource clock(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "wall" -> ClockSource.WALL;
      case "feed" -> ClockSource.FEED;
      default -> throw new IllegalArgumentException("'" + text + "' is neither wall nor feed");
    };
  }
}
