package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogGapsTest {
  private static final Format FIRST_VERSION = new Format("catalog", "THCA", 1);

  private static Catalog with(Gap... gaps) {
    return new Catalog(7, List.of(), List.of(), List.of(), List.of(), List.of(gaps), List.of());
  }

  @Test
  void aCatalogWithNoGapHasTheBytesOfTheFirstVersion() {
    String json = "{\"version\":7,\"nodes\":[],\"places\":[],\"keys\":[],\"revoked\":[]}";
    byte[] bytes = FIRST_VERSION.wrap(new Output().bytes(json.getBytes(UTF_8)).toByteArray());

    assertThat(with().encode()).isEqualTo(bytes);
    assertThat(Catalog.decode(bytes)).isEqualTo(with());
  }

  @Test
  void aReaderOfTheFirstVersionRefusesGapsAsTooNew() {
    Catalog catalog = with(new Gap(10, 20, Epochs.NONE, new Digest(-1, Long.MAX_VALUE)));

    assertThat(Catalog.decode(catalog.encode())).isEqualTo(catalog);
    assertThatThrownBy(() -> FIRST_VERSION.read(catalog.encode(), Input::bytes))
        .hasMessageContaining("has format 2");
  }

  @Test
  void gapsThatMeetAreCrossedByTheEarliestsLink() {
    Digest digest = new Digest(1, 2);
    Catalog catalog = with(new Gap(20, 30, 15, digest), new Gap(30, 40, 3, Digest.NONE));

    assertThat(catalog.manifestBeforeGapAt(39)).contains(new ManifestId(15, digest));
    assertThat(catalog.manifestBeforeGapAt(20)).contains(new ManifestId(15, digest));
    assertThat(catalog.manifestBeforeGapAt(19)).isEmpty();
    assertThat(catalog.manifestBeforeGapAt(40)).isEmpty();
  }

  @Test
  void gapsAreCutOutOfARange() {
    Catalog catalog = with(new Gap(30, 40, 29, Digest.NONE), new Gap(10, 20, 5, Digest.NONE));

    assertThat(catalog.outsideGaps(0, 35))
        .containsExactly(Range.closedOpen(0L, 10L), Range.closedOpen(20L, 30L));
    assertThat(catalog.outsideGaps(10, 20)).isEmpty();
    assertThat(catalog.outsideGaps(25, 25)).isEmpty();
  }
}
