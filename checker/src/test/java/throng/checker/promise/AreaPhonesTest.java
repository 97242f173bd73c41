package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Position;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.evidence.ReportSheet;
import throng.checker.scan.ScanArea;
import throng.model.Grid;

/** An area has a town that lost 7%, and 100 phones in the next district, which has a crowd too. */
class AreaPhonesTest {
  private static final Grid GRID = SmallRun.DEFAULTS.grid(SmallRun.DEFAULTS.initialRules());
  private static final ScanArea AREA =
      ScanArea.read("POLYGON ((9.63 44.95, 9.8 44.95, 9.8 45.05, 9.63 45.05, 9.63 44.95))");

  @TempDir Path folder;
  private int phones;

  @Test
  void itIsAcrossTheEdgeOfTheLossIfThatDistrictWasSpared() throws IOException {
    assertThat(phonesIfTheCrowdLost(0)).matches(AreaPhones::even).matches(AreaPhones::crossesEdge);
  }

  @Test
  void andOtherwiseItIsNot() throws IOException {
    assertThat(phonesIfTheCrowdLost(1).crossesEdge()).isFalse();
  }

  private AreaPhones phonesIfTheCrowdLost(int percent) throws IOException {
    try (EpochPhones.Writer writer = new EpochPhones.Writer(folder.resolve("phones"))) {
      add(writer, 9.66, 10_000, 7);
      add(writer, 9.78, 100, 0);
      add(writer, 9.95, 10_000, percent);
      EpochPhones rows = writer.finish();
      return AreaPhones.of(AREA, GRID, rows, rows.count(Presence.SURE));
    }
  }

  private void add(EpochPhones.Writer writer, double longitude, int count, int percentOut)
      throws IOException {
    Position at =
        new Position(ReportSheet.units(longitude), ReportSheet.units(45), 0, 0, false, false);
    for (int i = 0; i < count; i++) {
      writer.add(phones++, i % 100 < percentOut ? Presence.KEPT_OUT : Presence.SURE, List.of(at));
    }
  }
}
