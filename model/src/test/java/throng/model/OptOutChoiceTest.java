package throng.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Of two catalogs that have grown apart, the list that was chosen later holds. */
@ParameterizedClass(name = "cluster version {0}")
@ValueSource(ints = {5, 6})
class OptOutChoiceTest {
  @Parameter int version;

  @Test
  void aLaterListReplacesARestoredOneAndNeverTheOtherWayRound() {
    Catalog restored = set(first(), "/old", 10);
    Catalog folder = set(restored, "/new", 20);
    Catalog live = noted(restored, "restored a backup", 30);

    assertThat(pathAfter(folder, live)).isEqualTo("/new");
    assertThat(pathAfter(live, folder)).isEqualTo("/new");
  }

  @Test
  void aChoiceMadeAfterTheRestoreStands() {
    Catalog restored = set(first(), "/old", 10);
    Catalog folder = set(restored, "/new", 20);

    assertThat(pathAfter(folder, set(restored, "/newest", 30))).isEqualTo("/newest");
    assertThat(pathAfter(folder, set(restored, "", 30))).isEmpty();
  }

  @Test
  void soDoesOneMadeByAClockThatIsBehind() {
    Catalog folder = set(first(), "/old", 20);

    assertThat(pathAfter(folder, set(folder, "/new", 10))).isEqualTo("/new");
  }

  @Test
  void aListThatOneFolderBroughtBackYieldsToAnothersLaterOne() {
    assumeTrue(version >= 6);
    Catalog one = set(first(), "/old", 10);
    Catalog another = set(one, "/new", 20);
    Catalog handedOn = PrivacyRecords.of(one).applyTo(first(), Place.ALWAYS).withoutTrail();

    assertThat(pathAfter(another, noted(handedOn, "set jsonOptOut to \"/old\"", 30)))
        .isEqualTo("/new");
  }

  @Test
  void soDoesOneThatWasBroughtBackToABackupOfVersionFive() {
    Catalog restored = first().with(CatalogPart.CLUSTER_VERSION, 5);
    Catalog one = set(restored, "/old", 10);
    Catalog another = set(one.with(CatalogPart.CLUSTER_VERSION, version), "/new", 20);
    PrivacyRecords records = PrivacyRecords.of(one);
    Catalog handedOn =
        noted(
            records.applyTo(restored, Place.ALWAYS).withoutTrail(),
            records.noteFor(restored).orElseThrow(),
            29);

    assertThat(pathAfter(another, noted(handedOn, "set jsonOptOut to \"/old\"", 30)))
        .isEqualTo("/new");
  }

  private static String pathAfter(Catalog shown, Catalog live) {
    return PrivacyRecords.of(shown).applyTo(live, Place.ALWAYS).get(CatalogPart.JSON_OPT_OUT);
  }

  private Catalog first() {
    return new Catalog(1, List.of(), List.of(), List.of(), List.of())
        .with(CatalogPart.CLUSTER_VERSION, version);
  }

  private static Catalog set(Catalog catalog, String path, long time) {
    return noted(OptOutChoice.choose(catalog, path, time), "set jsonOptOut to " + path, time);
  }

  private static Catalog noted(Catalog catalog, String what, long time) {
    List<OperatorChange> trail = new ArrayList<>(catalog.get(CatalogPart.AUDIT));
    trail.add(new OperatorChange(time, "ann", what));
    return catalog.with(CatalogPart.AUDIT, trail);
  }
}
