package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.folder.ClusterDefinition;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;

class ClusterFileTest {
  private static final String SMALLEST =
      """
      bbox: 9.62,44.73,10.38,45.27
      proxies: [a, b, c]
      storage: [a, b, c, {host: d, rack: 01}]
      gateways: a
      """;

  @TempDir Path dir;

  @Test
  void theExampleShowsTheDefaults() throws IOException {
    ClusterDefinition definition = ClusterFile.read(Path.of("../examples/cluster.yaml"));
    assertThat(definition.parameters())
        .isEqualTo(Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL));
    assertThat(definition.nodes()).hasSize(13).filteredOn(Node::voter).hasSize(5);
    assertThat(definition.places()).containsKey("Quay Station");
    assertThat(definition.listen()).containsEntry("gateway-2", "0.0.0.0");
    assertThat(definition.clients()).hasSize(5).containsEntry("on-call", Role.OPERATOR);
  }

  @Test
  void readsAFileSavedOnWindowsAndKeepsTextAsText() throws IOException {
    ClusterDefinition definition =
        read("\uFEFF" + (SMALLEST + "Min_Cell: 50\n").replace("\n", "\r\n"));
    assertThat(definition.parameters().maxCell()).isEqualTo(800);
    assertThat(definition.nodes())
        .contains(new Node("storage-4", Role.STORAGE, "d", 7420, "01", false, false));
  }

  @Test
  void aCountryAloneStatesTheKindOfId() throws IOException {
    assertThat(read(SMALLEST + "country: NO\n").ids()).hasToString("number NO");
    assertThat(read(SMALLEST + "ids: text\nid-pattern: 'u\\d+'\n").ids()).hasToString("text u\\d+");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(SMALLEST + "ids: imsi\ncountry: IT\n"))
        .withMessageContaining("line 6: country is for ids of the kind number");
  }

  @Test
  void serversOnOneHostShareARack() throws IOException {
    ClusterDefinition definition =
        read(SMALLEST.replace("[a, b, c, {", "[a, b, {host: A, port: 7430}, c, {"));

    assertThat(definition.nodes())
        .filteredOn(node -> node.role() == Role.STORAGE)
        .map(Node::rack)
        .containsExactly("a", "b", "a", "c", "01");
  }

  @Test
  void listsEveryProblemWithItsLine() {
    String file =
        """
        bbox: [9.62, 44.73, 10.38]
        k: 1
        epoch: soon
        retension: 30d
        proxies:
          - a
          - a
        storage:
          - {host: s1, port: 70000}
          - {rack: x}
          - {host: s3, name: proxy-1}
          - localhost
        gateways: [g]
        places: missing.geojson
        feeds: [Edge]
        """;
    assertThat(catchIllegalArgumentException(() -> read(file)).getMessage().lines())
        .map(line -> line.substring(line.indexOf(", line ") + 2))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("line 1: bbox").contains("WEST,SOUTH,EAST,NORTH"),
            line -> assertThat(line).startsWith("line 2: k must be from 2"),
            line -> assertThat(line).startsWith("line 3: epoch: 'soon' is not"),
            line -> assertThat(line).startsWith("line 4: there is no setting 'retension'"),
            line -> assertThat(line).startsWith("line 5: a cluster needs at least 3 proxies"),
            line -> assertThat(line).startsWith("line 7: proxy-2's ports clash with proxy-1's"),
            line -> assertThat(line).startsWith("line 9: a port must be"),
            line -> assertThat(line).isEqualTo("line 10: storage-2 has no host"),
            line -> assertThat(line).isEqualTo("line 11: the name proxy-1 is taken"),
            line -> assertThat(line).startsWith("line 12: ").contains("can't reach each other"),
            line -> assertThat(line).startsWith("line 14: places: ").contains("no such file"),
            line -> assertThat(line).startsWith("line 15: 'Edge' can't be a name"));
  }

  @Test
  void refusesAServiceAreaAcrossTheAntimeridian() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(SMALLEST.replace("9.62,44.73,10.38", "179.8,44.73,-179.8")))
        .withMessageContaining("line 1: ");
  }

  @Test
  void refusesSitesOfWhichOneHasHalfOfStorage() throws IOException {
    String four = SMALLEST.replace("{host: d, rack: 01}", "{host: d, rack: a}");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(four))
        .withMessageContaining("line 3: the loss of site a would leave 2 of 4");
    assertThat(read(four.replace("rack: a}", "rack: a}, {host: e, rack: b}")).nodes()).hasSize(9);
  }

  @Test
  void saysWhereTheYamlBreaks() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(SMALLEST + "feeds:\n\t- edge\n"))
        .withMessageContaining("line 6: not YAML");
  }

  private ClusterDefinition read(String text) throws IOException {
    return ClusterFile.read(Files.writeString(dir.resolve("cluster.yaml"), text));
  }
}
