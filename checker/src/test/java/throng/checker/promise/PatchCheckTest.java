package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.UNAVAILABLE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.District;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;

class PatchCheckTest {
  private SmallRun run;
  private int k;
  private int tile;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, 1, 4);
    k = run.parameters.k();
    tile = run.grid.tile(run.region(0, 0));
  }

  @Test
  void aPatchOfAnySizeNeedsKPhonesCountedOrMissing() {
    List<Long> patches =
        List.of(
            Grid.innerPatch(run.region(0, 0)),
            Grid.innerPatch(run.region(1, 0)),
            (long) Grid.tilePatch(tile),
            (long) run.grid.quarterPatch(tile));
    run.send(k - 1, 0, 0, COUNTED);
    assertThat(patches)
        .allSatisfy(
            patch -> assertThat(broken(k, new Patch(patch, k))).containsExactly(Promise.P5));

    run.send(1, 0, 0, UNAVAILABLE);
    assertThat(patches).allSatisfy(patch -> assertThat(broken(k, new Patch(patch, k))).isEmpty());
  }

  @Test
  void phonesBesideAPatchOrYetToComeAreNotItsOwn() {
    run.send(k, 1, 0, COUNTED);
    for (int phone = 0; phone < k; phone++) {
      run.send(phone, run.at(35_000, 0, 0), COUNTED, 3);
    }

    assertThat(broken(k, new Patch(Grid.innerPatch(run.region(0, 0)), k)))
        .containsExactly(Promise.P5);
  }

  @Test
  void noListedNumberIsUnderK() {
    run.send(k, 0, 0, COUNTED);

    assertThat(broken(0, new Patch(Grid.tilePatch(tile), k))).isEmpty();
    assertThat(broken(k - 1, new Patch(Grid.tilePatch(tile), k))).containsExactly(Promise.P5);
    assertThat(broken(k, new Patch(Grid.tilePatch(tile), k - 1))).containsExactly(Promise.P5);
  }

  private Set<Promise> broken(int missing, Patch patch) {
    District district = new District(run.grid.district(tile), k, missing, List.of(patch));
    run.publish(
        0, k, new EpochCoverage(EpochCoverage.WHOLE, EpochCoverage.WHOLE, List.of(district), true));
    Findings findings = new Findings();
    new PatchCheck(run.parameters, findings)
        .check(run.reports, run.phones(findings), new TreeMap<>(run.stored));
    return findings.broken().keySet();
  }
}
