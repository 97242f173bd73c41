package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.admin.SignedCatalogFile;
import throng.cluster.admin.StorageHeads;
import throng.cluster.backup.Restore;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.partner.GatewayClient;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.IdKind;
import throng.model.Json;
import throng.model.Node;
import throng.model.Role;
import throng.net.ReservedPorts;
import throng.net.Settings;
import throng.net.node.NodeServer;

/** Runs today's code on the data that each release wrote. */
class SavedDataIT {
  /** Stored manifests and catalogs are signed, so these must be saved. Certificates are new. */
  static final List<String> PUBLISHING_KEYS = List.of("publisher.pem", "signing.pem");

  static final String BACKUP = "backup";

  /** Enough to be released under the default holdback. */
  private static final int NEW_PHONES = 600;

  /** Of the phones that are present in a named place, and again of those it may lack. */
  private static final int MOST_HELD_BACK = 132;

  @TempDir Path home;

  /** All of them, or the one that {@code -Dfixture} names. */
  static Stream<Fixture> fixtures() throws IOException {
    String named = System.getProperty("fixture");
    return MoreFiles.listFiles(Fixture.ALL).stream()
        .filter(folder -> Files.isDirectory(folder) && (named == null || folder.endsWith(named)))
        .map(Fixture::new);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void givesTheSavedAnswersAndGoesOn(Fixture fixture) throws Exception {
    Installed throng = new Installed(home);
    Path saved = Files.createDirectory(home.resolve("saved"));
    Fixture.tar(saved, "-xzf", fixture.archive().toString());
    Settings settings = Settings.read(saved.resolve("operator"));
    Path dir = home.resolve("cluster");
    restore(fixture, saved, settings, dir);

    try (LocalCluster cluster = LocalCluster.open(dir)) {
      cluster.tether();
      try {
        NodeProcess gateway = cluster.node("gateway-1");
        Settings gatewaySettings = Settings.read(gateway.folder());
        cluster.start(progress -> {});
        assertThat(cluster.admin().catalog()).isEqualTo(settings.catalog());
        assertThat(dump(throng, dir)).isEqualTo(fixture.dump());
        assertThat(dump(throng, dir, "--places")).isEqualTo(Files.readString(fixture.placesDump()));
        String key = Files.readString(fixture.testKey("partner.key")).strip();
        GatewayClient partner = new GatewayClient(cluster.partner().url(), key);
        JsonNode answers = Corrections.answersOf(fixture);
        assertThat(answers).isNotEmpty();
        for (JsonNode each : answers) {
          JsonNode question = each.get("question");
          assertThat(withoutEstimatesOfTheFuture(partner.count(question)))
              .as("%s", question)
              .isEqualTo(each.get("answer"));
        }

        assertSameBytes(fixture, partner);
        otherFilesOpen(saved, cluster);
        // Proxies on a machine that has no memory of them doubt their disks.
        throng.ok("reopen", "--dir", dir, "--after", Crowd.epoch(5));
        if (!settings.catalog().get(CatalogPart.JSON_OPT_OUT).isEmpty()) {
          // The saved list is not on this machine, and proxies take no reports without theirs.
          Path list = Files.writeString(home.resolve("opt-outs.txt"), "# end\n");
          // A list is refused until the kind of id is stated, so a saved kind must still hold.
          if (settings.catalog().get(CatalogPart.CLUSTER_VERSION) < IdKind.FIRST_VERSION) {
            throng.ok("set", "--dir", dir, "ids=text");
          }
          throng.ok("set", "--dir", dir, "opt-out=" + list);
        }
        goesOnInTheSameHour(throng, dir, partner);
        if (!fixture.bodies().isEmpty()) {
          throng.ok("upgrade", "finish", "--dir", dir);
          throng.ok("feed", "--dir", dir, Crowd.write(home, Crowd.rows(361, 362)));
          // A new process has no answer in its cache. Commands have given its folder the saved
          // address.
          gateway.stop();
          gatewaySettings.write(gateway.folder());
          gateway.start();
          Installed.await(
              "the gateway is ready", () -> cluster.admin().ask(gateway.node()).ready());
          assertSameBytes(fixture, partner);
        }

        // A proxy that can't read its ledger would set it aside, and go on from storage.
        for (NodeProcess proxy : cluster.nodes(Role.PROXY)) {
          Path ledger = cluster.folder().node(proxy.name()).resolve("data/ledger");
          assertThat(ledger.resolve("set-aside")).doesNotExist();
        }
      } finally {
        cluster.stop();
      }
    }
  }

  private static void assertSameBytes(Fixture fixture, GatewayClient partner) throws Exception {
    for (JsonNode each : fixture.bodies()) {
      assertThat(bodyFor(each, partner))
          .as("%s %s", each.get("path"), each.get("question"))
          .isEqualTo(Corrections.bodyOf(each));
    }
  }

  /** Asks one of {@link Fixture#bodies} again, and waits out the key's limit of cost. */
  static String bodyFor(JsonNode saved, GatewayClient partner) throws Exception {
    Deque<GatewayClient.Reply> replies = new ArrayDeque<>();
    Installed.await(
        "the key may ask",
        () -> {
          replies.add(partner.post(saved.get("path").asText(), saved.get("question")).get());
          return replies.getLast().status() != 429;
        });
    return replies.getLast().body();
  }

  private static void otherFilesOpen(Path saved, LocalCluster cluster) throws IOException {
    Catalog catalog = cluster.admin().catalog();
    for (Path folder : ClusterFolder.open(saved).members()) {
      Settings settings = Settings.read(folder);
      boolean feed = catalog.node(settings.name()).isEmpty() && !folder.endsWith("operator");
      // A feed's folder may have only what a feed needs.
      if (feed) {
        assertThat(settings.catalog())
            .extracting(Catalog::version, Catalog::nodes, Catalog::revoked, Catalog::changes)
            .containsExactly(
                catalog.version(), catalog.nodes(), catalog.revoked(), catalog.changes());
        assertThat(settings.catalog().get(CatalogPart.SUPERSEDED))
            .isEqualTo(catalog.get(CatalogPart.SUPERSEDED));
      } else {
        assertThat(settings.catalog()).isEqualTo(catalog);
      }
    }
    if (Files.exists(saved.resolve(BACKUP))) {
      try (Restore backup = new Restore(cluster.admin(), saved.resolve(BACKUP), progress -> {})) {
        assertThat(backup.check()).isEmpty();
      }
      assertThat(
              new SignedCatalogFile(saved.resolve("operator")).read().map(StorageHeads::catalogIn))
          .contains(catalog);
    }
  }

  /** An open window gains estimates, which no release promises to keep. A closed one gains none. */
  static JsonNode withoutEstimatesOfTheFuture(JsonNode answer) {
    if (!answer.get("closed").asBoolean()) {
      assertThat(answer.findParents("estimate"))
          .isNotEmpty()
          .allSatisfy(numbers -> ((ObjectNode) numbers).remove("estimate"));
    }
    return answer;
  }

  /** The next epoch is of the current version, so its hour holds both. */
  private void goesOnInTheSameHour(Installed throng, Path dir, GatewayClient partner)
      throws Exception {
    JsonNode old = partner.count(around(Crowd.epoch(5), Fixture.TO)).at("/series/0");
    List<String> rows =
        IntStream.range(0, NEW_PHONES).mapToObj(i -> Crowd.row("n" + i, Fixture.TO)).toList();
    throng.ok("feed", "--dir", dir, Crowd.write(home, rows));

    JsonNode across = partner.count(around(Crowd.epoch(5), Crowd.epoch(7)));
    assertThat(across.at("/series/0/count")).isEqualTo(old.get("count"));
    assertThat(across.at("/series/1/count").asDouble()).isEqualTo(NEW_PHONES);
    JsonNode square =
        Json.MAPPER.valueToTree(Map.of("place", "Café Square", "from", "" + Fixture.TO));
    JsonNode present = partner.count(square).get("people");
    assertThat(present.get("count").asDouble()).isEqualTo(present.get("min").asDouble());
    assertThat(present.get("min").asInt()).isBetween(NEW_PHONES - MOST_HELD_BACK, NEW_PHONES);
    assertThat(present.get("max").asInt()).isBetween(NEW_PHONES, NEW_PHONES + 2 * MOST_HELD_BACK);

    throng.ok("feed", "--dir", dir, Crowd.write(home, Crowd.rows(360, 361)));
    Path log = Path.of(NodeServer.DATA, Fixture.TO.getEpochSecond() / 3600 + ".block-log");
    for (Path node : MoreFiles.listFiles(dir.resolve("nodes"))) {
      Installed.await("the hour is compacted", () -> Files.notExists(node.resolve(log)));
    }
    assertThat(partner.count(around(Crowd.epoch(5), Crowd.epoch(7)))).isEqualTo(across);
    throng.ok("backup", home.resolve("backup"), "--dir", dir);
  }

  /** A question about each epoch of the ground that the crowd stands on. */
  private static JsonNode around(Instant from, Instant to) {
    Map<String, Object> circle =
        Map.of("type", "Circle", "center", List.of(10.2004, 45.1004), "radius", 3000);
    return Json.MAPPER.valueToTree(
        Map.of("area", circle, "from", "" + from, "to", "" + to, "step", "10s"));
  }

  static String dump(Installed throng, Path dir, String... options) throws Exception {
    List<Object> words =
        new ArrayList<>(List.of("dump", "--dir", dir, "--from", Fixture.FROM, "--to", Fixture.TO));
    words.addAll(List.of(options));
    return throng.ok(words.toArray()).out();
  }

  /**
   * Puts the saved data into a new cluster on free ports, with routes from the addresses in the
   * saved catalog. The nodes' settings know nothing of its places and keys.
   */
  private static void restore(Fixture fixture, Path saved, Settings settings, Path dir)
      throws IOException {
    int basePort = portsApartFrom(settings.catalog().nodes());
    LocalCluster.create(dir, ClusterSpec.of(settings.parameters()).withBasePort(basePort)).close();
    // A node never goes below the version in its settings, so they must state the saved one.
    Catalog fresh =
        Settings.read(dir.resolve("operator"))
            .catalog()
            .with(CatalogPart.CLUSTER_VERSION, settings.catalog().get(CatalogPart.CLUSTER_VERSION));
    Map<String, String> routes = new HashMap<>();
    for (Node old : settings.catalog().nodes()) {
      Node moved = fresh.node(old.name()).orElseThrow();
      for (int i = 0; i < Node.PORTS; i++) {
        routes.put(old.host() + ":" + (old.port() + i), moved.host() + ":" + (moved.port() + i));
      }
    }
    for (Node node : fresh.nodes()) {
      Path name = Path.of("nodes", node.name());
      Files.move(
          saved.resolve(name).resolve(NodeServer.DATA), dir.resolve(name).resolve(NodeServer.DATA));
      adapt(fixture, dir.resolve(name), fresh, routes);
      StatedBounds.confirm(dir.resolve(name), settings.parameters().bounds());
    }
    // An operator that learned of a newer catalog would write its addresses into every folder.
    Catalog last = settings.catalog();
    Catalog current =
        new Catalog(last.version(), fresh.nodes(), last.places(), List.of(), List.of())
            .with(CatalogPart.PLACE_SHEETS, last.get(CatalogPart.PLACE_SHEETS));
    adapt(fixture, dir.resolve("operator"), current, routes);
    adapt(fixture, dir.resolve("feed"), fresh, routes);
  }

  /** A new address that was also a saved one would be routed on to another node. */
  private static int portsApartFrom(List<Node> saved) throws IOException {
    int count = saved.size() * Node.PORTS;
    int first = ReservedPorts.reserve(count).first();
    boolean apart = saved.stream().allMatch(node -> Math.abs(node.port() - first) >= count);
    return apart ? first : portsApartFrom(saved);
  }

  private static void adapt(
      Fixture fixture, Path folder, Catalog catalog, Map<String, String> routes)
      throws IOException {
    Settings old = Settings.read(folder);
    new Settings(old.name(), old.parameters(), catalog, "", routes, 0).write(folder);
    for (String key : PUBLISHING_KEYS) {
      if (Files.exists(folder.resolve(key))) {
        Files.write(folder.resolve(key), Files.readAllBytes(fixture.testKey(key)));
      }
    }
  }
}
