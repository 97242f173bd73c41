package throng.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Of two catalogs that have grown apart, the list that was chosen later holds. */
class OptOutChoiceTest {
  private static final String SET_OLD = "set jsonOptOut to \"/old\"";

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
    Catalog one = set(first(), "/old", 10);
    Catalog another = set(one, "/new", 20);
    Catalog handedOn = PrivacyRecords.of(one).applyTo(first(), Place.ALWAYS).withoutTrail();

    assertThat(pathAfter(another, noted(handedOn, "set jsonOptOut to \"/old\"", 30)))
        .isEqualTo("/new");
  }

  @Test
  void aCatalogOfVersionFiveHasTheTimeOnlyInItsTrail() {
    Catalog chosen = noted(first().with(CatalogPart.JSON_OPT_OUT, "/old"), SET_OLD, 30);
    Catalog announced =
        noted(first(), "hands on the opt-out list chosen at Unix millisecond 10", 29);
    Catalog handedOn = noted(announced.with(CatalogPart.JSON_OPT_OUT, "/old"), SET_OLD, 30);
    Catalog another = set(first(), "/new", 20);

    assertThat(pathAfter(another, chosen)).isEqualTo("/old");
    assertThat(pathAfter(another, handedOn)).isEqualTo("/new");
  }

  @Test
  void andItsPauseForAnExclusionToo() {
    String line =
        "counts nobody until an exclusion begins again in slot 12, at 1970-01-01T01:00:00Z";

    assertThat(RestoreNotes.countsFrom(noted(first(), line, 1))).isEqualTo(12);
  }

  private static String pathAfter(Catalog shown, Catalog live) {
    return PrivacyRecords.of(shown).applyTo(live, Place.ALWAYS).get(CatalogPart.JSON_OPT_OUT);
  }

  private static Catalog first() {
    return new Catalog(1, List.of(), List.of(), List.of(), List.of());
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
