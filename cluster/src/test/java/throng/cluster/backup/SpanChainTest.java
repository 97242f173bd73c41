package throng.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.Gap;
import throng.model.ManifestId;

class SpanChainTest {
  /** The later gap was declared while the hour before the earlier was lost too. */
  @Test
  void aBackupStepsOverNoHourThatIsNotDeclared() {
    ManifestId endOfHour10 = new ManifestId(1099, new Digest(10, 10));
    ManifestId endOfHour11 = new ManifestId(1199, new Digest(11, 11));
    List<Gap> gaps =
        List.of(
            new Gap(1200, 1300, endOfHour11.epoch(), endOfHour11.digest()),
            new Gap(1300, 1400, endOfHour10.epoch(), endOfHour10.digest()));
    Catalog catalog = new Catalog(3, List.of(), List.of(), List.of(), List.of(), gaps, List.of());

    SpanChain chain =
        SpanChain.follow(new ManifestId(1399, new Digest(13, 13)), 1300, Map.of(), catalog);

    assertThat(chain.before()).isEqualTo(endOfHour11);
  }
}
