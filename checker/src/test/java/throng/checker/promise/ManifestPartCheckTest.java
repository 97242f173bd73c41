package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.model.ManifestPart.IN_BLANK_TILES;
import static throng.model.ManifestPart.NO_VELOCITY_PATCHES;
import static throng.model.ManifestPart.POSITION_DOUBT;
import static throng.model.ManifestPart.VAGUE_PHONES;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Completeness;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.NoVelocityPatches;
import throng.model.PositionDoubt;
import throng.model.PositionDoubt.Crowd;
import throng.model.PositionDoubt.Square;
import throng.model.VaguePhones;

/** The phones of one cell report once. Under an hour's carry they then stand, as old positions. */
class ManifestPartCheckTest {
  private static final int PHONES = 500;
  private static final int FIRST_OLD = 5;
  private static final int LAST = FIRST_OLD + 9;
  private static final Square BLANK = PositionDoubt.NONE.elsewhere();

  private SmallRun run;
  private int tile;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    run = new SmallRun(folder, SmallRun.DEFAULTS.withCarry(3_600_000), LAST + 1);
    run.send(PHONES, 0, 0, COUNTED);
    tile = run.grid.tile(run.region(0, 0));
  }

  @Test
  void everyPartHasARule() throws IllegalAccessException {
    for (Field part : ManifestPart.class.getFields()) {
      if (part.get(null) instanceof ManifestPart<?> each) {
        assertThat(ManifestPartCheck.CHECKED).contains(each);
      }
    }
  }

  @Test
  void aPartWithNoRuleIsAFinding() {
    run.publish(0, PHONES, Completeness.COMPLETE);
    Findings findings = new Findings();

    new ManifestPartCheck(run.parameters, List.of(ManifestPart.CATALOG), findings)
        .check(run.phones(findings), run.stored);

    assertThat(findings.examples()).singleElement().asString().contains("no rule");
  }

  @Test
  void thePhonesInBlankTilesAreHidden() {
    assertHidden(IN_BLANK_TILES, n -> n);
  }

  @Test
  void soAreThoseWithNoVelocity() {
    assertHidden(VAGUE_PHONES, n -> new VaguePhones(PHONES, 0, n));
    assertHidden(NO_VELOCITY_PATCHES, n -> new NoVelocityPatches(ImmutableSortedMap.of(), n));
    for (int patch : List.of(Grid.tilePatch(tile), run.grid.quarterPatch(tile))) {
      assertHidden(
          NO_VELOCITY_PATCHES, n -> new NoVelocityPatches(ImmutableSortedMap.of(patch, n), 0));
    }
  }

  @Test
  void soAreThoseInDoubt() {
    assertHidden(POSITION_DOUBT, n -> inSquare(tile, new Square(n, 100, 0, 0)));
    assertHidden(POSITION_DOUBT, n -> doubt(new Square(n, 100, 0, 0), List.of(), 0));
    assertHidden(
        POSITION_DOUBT, n -> doubt(BLANK, List.of(new Crowd(run.region(2, 0), n, 0, 0)), 0));
  }

  @Test
  void noDoubtIsStatedOfAFewPhonesOrOfGroundWithoutThem() {
    for (PositionDoubt wrong :
        List.of(
            doubt(BLANK, List.of(), 1),
            inSquare(tile, new Square(PHONES, 100, 0, 1)),
            inSquare(tile, new Square(0, 0, 300, 0)),
            inSquare(0, new Square(PHONES, 100, 0, 0)),
            doubt(BLANK, List.of(new Crowd(run.region(2, 8), PHONES, 0, 0)), 0))) {
      assertThat(findings(POSITION_DOUBT, n -> wrong, epoch -> 0))
          .anyMatch(each -> each.contains("misstates") || each.contains("is blank"));
    }
  }

  private PositionDoubt inSquare(int ofTile, Square square) {
    return new PositionDoubt(
        ImmutableSortedMap.of(run.grid.quarterPatch(ofTile), square), BLANK, List.of(), 0, 0);
  }

  private static PositionDoubt doubt(Square elsewhere, List<Crowd> crowds, int mostWithheld) {
    return new PositionDoubt(ImmutableSortedMap.of(), elsewhere, crowds, 0, mostWithheld);
  }

  /** The holdback's mean is 160, and k is 20. */
  private <T> void assertHidden(ManifestPart<T> part, IntFunction<T> stating) {
    assertThat(findings(part, stating, epoch -> epoch == LAST ? 180 : PHONES + 5 * epoch))
        .isEmpty();
    for (int wrong : List.of(1, 179, PHONES + 161)) {
      assertThat(findings(part, stating, epoch -> epoch == LAST ? wrong : PHONES + 5 * epoch))
          .singleElement()
          .asString()
          .startsWith("P5: a manifest misstates");
    }
    for (int constant : List.of(0, 7)) {
      assertThat(findings(part, stating, epoch -> PHONES + constant))
          .singleElement()
          .asString()
          .contains("follow their very phones");
    }
  }

  private <T> List<String> findings(
      ManifestPart<T> part, IntFunction<T> stating, IntUnaryOperator byEpoch) {
    for (int epoch = FIRST_OLD; epoch <= LAST; epoch++) {
      T value = stating.apply(byEpoch.applyAsInt(epoch));
      run.publish(epoch, PHONES, Completeness.COMPLETE, totals -> totals.with(part, value));
    }
    Findings findings = new Findings();
    new ManifestPartCheck(run.parameters, findings).check(run.phones(findings, LAST), run.stored);
    return findings.examples();
  }
}
