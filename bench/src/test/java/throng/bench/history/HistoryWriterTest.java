package throng.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.bench.phones.SimulationSpec;
import throng.bench.servers.ScratchCluster;
import throng.city.City;
import throng.city.Scenario;
import throng.cluster.LocalCluster;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.index.geometry.ReferenceFrames;
import throng.index.history.SegmentCheck;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Place;
import throng.model.Role;
import throng.storage.disk.StorageFiles;
import throng.storage.store.ChainedManifest;

class HistoryWriterTest {
  private static final long NOON = 179_911_440;
  private static final long DAY = 8640;
  private static final List<Place> PLACES = BusyPlaces.of(City.HALVERN, 1, 30);
  private static final ClusterSpec NODES =
      ScratchCluster.specFor(City.HALVERN, ClockSource.WALL)
          .withPlaces(PlaceDefinition.byId(PLACES));

  @Test
  void segmentsHoldWhatOneChainOfManifestsNames(@TempDir Path dir) throws Exception {
    StorageFiles files;
    try (LocalCluster cluster = LocalCluster.create(dir, NODES)) {
      HistoryWriter.write(
          cluster, story(10_000, System.currentTimeMillis()), Duration.ofHours(3), line -> {});
      files = new StorageFiles(cluster.nodes(Role.STORAGE).get(0).data());
    }

    ReferenceFrames frames = new ReferenceFrames(NODES.parameters());
    ManifestId last = ManifestId.NONE;
    int segments = 0;
    for (StorageFiles.Entry file : files.list()) {
      if (file.path().equals(files.manifests(file.span()))) {
        for (Manifest manifest : manifests(files, file.span())) {
          assertThat(manifest.parent()).isEqualTo(last);
          last = manifest.id();
        }
      } else if (file.path().equals(files.segment(file.span(), file.partition()))) {
        SegmentCheck.verify(
            frames,
            Files.readAllBytes(file.path()),
            file.span(),
            file.partition(),
            manifests(files, file.span()));
        segments++;
      }
    }
    assertThat(segments).isPositive();
  }

  @Test
  void noTwoDaysAreTheSame() {
    long start = NODES.parameters().epochs().startMillis(NOON);
    DerivedCells cells = new DerivedCells(story(20_000, start), NODES.parameters());
    DerivedPlaces places = new DerivedPlaces(story(100_000, start), NODES.parameters(), PLACES);
    List<Long> noons = LongStream.range(0, 14).map(ago -> NOON - ago * DAY).boxed().toList();

    assertThat(noons).map(at -> cells.between(at, at + 1)).doesNotHaveDuplicates();
    assertThat(noons).map(at -> places.at(at, 0).get(0).entries()).doesNotHaveDuplicates();
  }

  private static List<Manifest> manifests(StorageFiles files, long span) throws Exception {
    return ChainedManifest.manifests(ChainedManifest.readSpan(files.manifests(span)));
  }

  private static SimulationSpec story(int phones, long startMillis) {
    return new SimulationSpec(
        City.HALVERN, Scenario.RUSH, 1, phones, startMillis, 12 * 3600, false, null);
  }
}
