package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.wire.Shedding;

class TableShareTest {
  private final TableShare tables = new TableShare(112_000);

  @Test
  void aLostSitesTablesThatFitShedNobody() {
    tables.observe(13 * 3900, 13, Shedding.ALL);
    tables.observe(26 * 3900, 26, Shedding.ALL);
    assertThat(tables.share()).isEqualTo(Shedding.ALL);
  }

  @Test
  void tablesThatGrowAsMuchAreCutBeforeTheyAreFull() {
    tables.observe(13 * 3900, 26, Shedding.ALL);
    tables.observe(26 * 3900, 26, Shedding.ALL);
    assertThat(tables.share()).isLessThan(Shedding.ALL);
  }
}
