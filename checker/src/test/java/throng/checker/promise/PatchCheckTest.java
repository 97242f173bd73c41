package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.INACCURATE;
import static throng.client.Verdict.UNAVAILABLE;
import static throng.model.Completeness.WHOLE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.checker.evidence.Reading;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;

class PatchCheckTest {
  private SmallRun run;
  private int k;
  private final BitSet declared = new BitSet();

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, 1, 5);
    k = run.parameters.k();
  }

  @Test
  void noListedNumberIsUnderK() {
    run.send(1_000, 0, 0, COUNTED);
    int id = tile(0, 0, 0).id();

    assertThat(broken(0, new Patch(id, k, k, k, 0, State.SHORT))).isEmpty();
    for (int few : List.of(1, k - 1)) {
      assertThat(broken(0, tile(0, few, 0))).containsExactly(Promise.P5);
      assertThat(broken(0, tile(0, 980, few))).containsExactly(Promise.P5);
      assertThat(broken(0, new Patch(id, 980, 0, few, 0, State.SHORT))).containsExactly(Promise.P5);
    }
  }

  @Test
  void aStateAloneNeedsKPhonesOrGroundThatTheOperatorNamed() {
    run.send(k - 1, 0, 0, COUNTED);
    assertThat(broken(0, tile(0, 0, 0))).containsExactly(Promise.P5);

    declared.set(tile(0, 0, 0).id());
    assertThat(broken(0, tile(0, 0, 0))).isEmpty();
    assertThat(broken(0, tile(0, 0, 100))).containsExactly(Promise.P5);
  }

  @Test
  void poorFixesBearOutOnlyMissingPhones() {
    Reading at = run.at(5_000, 0, 0);
    for (int phone = 0; phone < k; phone++) {
      run.send(phone, new Reading(5_000, at.longitude(), at.latitude(), 0, 0, true), INACCURATE, 0);
    }

    assertThat(broken(0, tile(0, 0, 100))).isEmpty();
    assertThat(broken(0, tile(0, 100, 0))).containsExactly(Promise.P5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theMissingAndTheLapsedAreHeldBack(boolean lost) {
    IntStream.range(0, 10).forEach(i -> run.send(200, -i * SmallRun.NEXT_TILE, 0, COUNTED));
    for (int phone = 0; lost && phone < 2_000; phone++) {
      run.send(phone, run.at(45_000, SmallRun.NEXT_TILE, 0), UNAVAILABLE, 4);
    }
    run.publish(0, 2_000, Completeness.COMPLETE);
    IntFunction<Patch[]> out =
        n ->
            Arrays.stream(tenTiles(0))
                .map(each -> new Patch(each.id(), 0, lost ? n : 0, lost ? 0 : n, 0, State.SHORT))
                .toArray(Patch[]::new);

    assertThat(brokenIn(4, 0, out.apply(220))).isEmpty();
    assertThat(brokenIn(4, 0, out.apply(200))).containsExactly(Promise.P5);
  }

  @Test
  void aPatchThatShowsPhonesNeedsKCountedOrMissing() {
    run.send(k - 1, 0, 0, COUNTED);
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
    return brokenIn(0, total, tiles);
  }

  private Set<Promise> brokenIn(long epoch, int total, Patch... tiles) {
    Patch whole = new Patch(0, total, 0, State.SHORT);
    run.publish(
        epoch, 1_000, new Completeness(WHOLE, WHOLE, whole, List.of(), List.of(), List.of(tiles)));
    Findings findings = new Findings();
    new PatchCheck(run.parameters, declared, findings)
        .check(run.reports, run.phones(findings, epoch), new TreeMap<>(run.stored));
    return findings.broken().keySet();
  }
}
