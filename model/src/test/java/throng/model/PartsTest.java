package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import throng.model.FormatException.Kind;

class PartsTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final Bounds BOUNDS = new Bounds(9, 44, 10, 45);
  private static final Place QUAY = new Place(1, "Quay", "POLYGON EMPTY", 0, Place.FOREVER);
  private static final Catalog EMPTY = new Catalog(1, List.of(), List.of(), List.of(), List.of());

  @Test
  void aManifestWithAnUnknownPartIsTooNew() {
    ManifestPart<Integer> later =
        new ManifestPart<>(999, "later", Integer.class, (n, out) -> out.unsigned(n), Input::count);
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(new Rules(3, BOUNDS, 20, 1, 0)).with(later, 7);
    assertThat(failure(() -> Manifest.of(1, ManifestId.NONE, Map.of(), totals, 0)))
        .isEqualTo(Kind.TOO_NEW);
  }

  @Test
  void aCatalogWithAnUnknownPartOrALaterClusterVersionIsTooNew() {
    CatalogPart<Integer> later = new CatalogPart<>("later", CatalogPart.CLUSTER_VERSION.type(), 0);
    assertThat(failure(() -> Catalog.decode(EMPTY.with(later, 1).encode())))
        .isEqualTo(Kind.TOO_NEW);
    Catalog raised = EMPTY.with(CatalogPart.CLUSTER_VERSION, Build.newestVersion() + 1);
    assertThat(failure(() -> Catalog.decode(raised.encode()))).isEqualTo(Kind.TOO_NEW);
  }

  @Test
  void aLaterVersionsCatalogIsNotTakenForDamageWhateverItsFields() {
    byte[] json =
        "{\"nodes\": 7, \"zones\": [], \"parts\": {\"clusterVersion\": 99}}".getBytes(UTF_8);
    byte[] stored = new Format("catalog", "THCA", 5).wrap(new Output().bytes(json).toByteArray());

    assertThat(failure(() -> Catalog.decode(stored))).isEqualTo(Kind.TOO_NEW);
  }

  @Test
  void theClusterVersionOutlivesARestore() {
    Catalog raised = EMPTY.withVersion(2).with(CatalogPart.CLUSTER_VERSION, 6);
    Catalog restored = EMPTY.withVersion(3);

    assertThat(restored.follows(raised)).isFalse();
    assertThat(Revocations.of(raised).plus(restored).applyTo(restored))
        .isEqualTo(raised.withVersion(3));
  }

  @Test
  void aCatalogKeepsItsPartsThroughEveryCopy() {
    Catalog stated = EMPTY.withVersion(2).with(CatalogPart.TIME_ZONE, "Europe/Rome");
    assertThat(Format.versionOf(stated.encode())).isEqualTo(5);
    assertThat(
            List.of(
                Catalog.decode(stated.encode()),
                stated.withVersion(3),
                stated.withRulesOf(EMPTY),
                stated.asCreated(),
                Revocations.of(EMPTY).applyTo(stated)))
        .allMatch(copy -> copy.get(CatalogPart.TIME_ZONE).equals("Europe/Rome"));
  }

  @Test
  void aCatalogWithoutPartsHasTheBytesOfEarlierReleases() {
    Catalog usual = EMPTY.with(CatalogPart.CLUSTER_VERSION, CatalogPart.CLUSTER_VERSION.absent());
    assertThat(Format.versionOf(usual.encode())).isEqualTo(1);
    assertThat(new String(Json.write(usual), UTF_8))
        .isEqualTo("{\"version\":1,\"nodes\":[],\"places\":[],\"keys\":[],\"revoked\":[]}");
  }

  @Test
  void aStampChangesOnlyWithWhatHoldsUpToItsEpoch() {
    RuleChange later = new RuleChange(360, BOUNDS, 50, 30_000, 86_400_000);
    Catalog first = catalog(List.of(QUAY), List.of());
    for (Catalog changed :
        List.of(
            catalog(List.of(QUAY.retiredAt(12)), List.of()),
            catalog(List.of(QUAY, new Place(2, "Pier", "POLYGON EMPTY", 12, 13)), List.of()),
            catalog(List.of(QUAY), List.of(later)))) {
      assertThat(CatalogStamp.of(changed, EPOCHS, 359))
          .isEqualTo(CatalogStamp.of(first, EPOCHS, 359));
      assertThat(CatalogStamp.of(changed, EPOCHS, 360))
          .isNotEqualTo(CatalogStamp.of(first, EPOCHS, 360));
    }
  }

  @Test
  void aStampFitsAcrossTheUpgradeAndAfterOutlinesAreDropped() {
    Catalog old =
        catalog(List.of(), List.of())
            .with(CatalogPart.CLUSTER_VERSION, Build.VERSION_7)
            .with(CatalogPart.EXCLUSIONS, List.of(new Exclusion(1, "Clinic", "shape", 0, 0)));
    Catalog raised =
        old.withVersion(3)
            .with(CatalogPart.CLUSTER_VERSION, Build.VERSION_8)
            .with(CatalogPart.RAISED_TO_8, 3L);
    Catalog other =
        raised.with(CatalogPart.EXCLUSIONS, List.of(new Exclusion(1, "Clinic", "other", 0, 0)));

    for (Catalog maker : List.of(old, raised)) {
      CatalogStamp stamp = CatalogStamp.of(maker, EPOCHS, 360);
      assertThat(List.of(old, raised, raised.withoutOutlines()))
          .allMatch(each -> stamp.fits(each, EPOCHS, 360));
      assertThat(stamp.fits(other, EPOCHS, 360)).isFalse();
    }
    assertThat(CatalogStamp.of(raised, EPOCHS, 360).fits(other.withoutOutlines(), EPOCHS, 360))
        .isFalse();
  }

  private static Catalog catalog(List<Place> places, List<RuleChange> changes) {
    return new Catalog(2, List.of(), places, List.of(), List.of(), List.of(), changes);
  }

  private static Kind failure(ThrowingCallable call) {
    return catchThrowableOfType(FormatException.class, call).kind();
  }
}
