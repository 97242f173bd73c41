package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.EpochTotals;
import throng.model.FormatException;
import throng.model.FormatException.Kind;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Rules;
import throng.proxy.decisions.LedgerEntry.Change;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.sources.SourceMemory;

class LedgerCodecTest {
  private static final Catalog CATALOG =
      new Catalog(2, List.of(), List.of(), List.of(), List.of("lost"));
  private static final Manifest MANIFEST =
      Manifest.of(
          7,
          ManifestId.NONE,
          Map.of(),
          EpochTotals.V2.ofGap(new Rules(3, new Bounds(9, 44, 10, 45), 20, 1, 30_000)),
          0);
  private static final Release RELEASE =
      new Release(
          Decision.gap(MANIFEST, LedgerState.NOTHING, SourceMemory.NONE),
          List.of(new byte[] {1, 2}));

  @Test
  void everyKindOfEntryComesBack() {
    List<LedgerEntry> entries =
        List.of(
            RELEASE,
            new LedgerEntry.Published(-3),
            new Change(CATALOG),
            new LedgerEntry.TimelyChange(new Change(CATALOG), 9),
            new LedgerEntry.Resume(MANIFEST),
            new LedgerEntry.Closed(Set.of(-1, 5)),
            new LedgerEntry.NothingLost(4),
            new LedgerEntry.StartOver(),
            new LedgerEntry.Expired(7));
    assertThat(entries)
        .<Class<?>>extracting(Object::getClass)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.asList(LedgerEntry.class.getPermittedSubclasses()));
    for (LedgerEntry entry : entries) {
      assertThat(LedgerEntry.decode(entry.encode()))
          .hasSameClassAs(entry)
          .usingRecursiveComparison()
          .withEqualsForType(Manifest::equals, Manifest.class)
          .isEqualTo(entry);
    }
  }

  @Test
  void aStateComesBack() {
    LedgerState full =
        new LedgerState(CATALOG, MANIFEST, List.of(RELEASE.decision()), List.of(RELEASE), false);
    for (LedgerState state :
        List.of(
            LedgerState.NOTHING,
            full.afterDisaster(),
            new LedgerState(null, null, List.of(), List.of(), false, 7L))) {
      assertThat(LedgerState.decode(state.encode()))
          .usingRecursiveComparison()
          .withEqualsForType(Manifest::equals, Manifest.class)
          .isEqualTo(state);
    }
  }

  @Test
  void anUnknownKindOrFieldIsTooNewAndOtherBytesAreCorrupt() {
    assertThat(failure(Map.of("later", Map.of()))).isEqualTo(Kind.TOO_NEW);
    assertThat(failure(Map.of("published", Map.of("epoch", 1, "later", 2))))
        .isEqualTo(Kind.TOO_NEW);
    assertThat(failure(new Change(CATALOG.with(CatalogPart.CLUSTER_VERSION, 99))))
        .isEqualTo(Kind.TOO_NEW);
    assertThat(failure(Map.of("published", Map.of("epoch", "soon")))).isEqualTo(Kind.CORRUPT);
  }

  private static Kind failure(Object entry) {
    byte[] bytes = LedgerCodec.encode(LedgerCodec.ENTRY, entry);
    return catchThrowableOfType(FormatException.class, () -> LedgerEntry.decode(bytes)).kind();
  }
}
