package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.UNAVAILABLE;
import static throng.model.Completeness.WHOLE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;

class PatchCheckTest {
  private SmallRun run;
  private int k;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, 1, 4);
    k = run.parameters.k();
  }

  @Test
  void aPatchThatShowsPhonesNeedsKCountedOrMissing() {
    run.send(k - 1, 0, 0, COUNTED);
    assertThat(broken(0, tile(0, 0, 0))).isEmpty();
    assertThat(broken(0, tile(0, 0, 100))).containsExactly(Promise.P5);

    run.send(1, 0, 0, UNAVAILABLE);
    assertThat(broken(0, tile(0, 0, 100))).isEmpty();
  }

  @Test
  void soDoesOneThatShowsOnlyLapsedPhones() {
    run.send(k - 1, 0, 0, COUNTED);

    assertThat(broken(0, new Patch(tile(0, 0, 0).id(), 0, 0, 100, 0, State.SHORT)))
        .containsExactly(Promise.P5);
  }

  @Test
  void phonesBesideAPatchOrYetToComeAreNotItsOwn() {
    run.send(k, SmallRun.NEXT_TILE, 0, COUNTED);
    for (int phone = 0; phone < k; phone++) {
      run.send(phone, run.at(35_000, 0, 0), COUNTED, 3);
    }

    assertThat(broken(0, tile(0, 100, 0))).containsExactly(Promise.P5);
  }

  @Test
  void theTotalIsTheStoredOne() {
    assertThat(broken(1_000)).isEmpty();
    assertThat(broken(1_001)).containsExactly(Promise.P5);
  }

  @Test
  void thePatchesPhonesAreHeldBack() {
    IntStream.range(0, 10).forEach(i -> run.send(200, -i * SmallRun.NEXT_TILE, 0, COUNTED));

    assertThat(broken(0, tenTiles(205))).isEmpty();
    assertThat(broken(0, tenTiles(200))).containsExactly(Promise.P5);
  }

  private Patch[] tenTiles(int present) {
    return IntStream.range(0, 10).mapToObj(i -> tile(-i, present, 0)).toArray(Patch[]::new);
  }

  private Patch tile(int along, int present, int missing) {
    int tile = run.grid.tile(run.region(0, along * SmallRun.NEXT_TILE));
    return new Patch(tile, present, missing, State.SHORT);
  }

  private Set<Promise> broken(int total, Patch... tiles) {
    Patch whole = new Patch(0, total, 0, State.SHORT);
    run.publish(
        0, 1_000, new Completeness(WHOLE, WHOLE, whole, List.of(), List.of(), List.of(tiles)));
    Findings findings = new Findings();
    new PatchCheck(run.parameters, findings)
        .check(run.reports, run.phones(findings), new TreeMap<>(run.stored));
    return findings.broken().keySet();
  }
}
