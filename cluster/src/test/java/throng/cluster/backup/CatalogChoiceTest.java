package throng.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.RuleChange;
import throng.model.Signed;

class CatalogChoiceTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.FEED);

  private final Signed backup = new Signed(catalog(2, k(40)).encode(), new byte[64]);

  @Test
  void aBackupFromBetweenTwoSetsOfAnOlderBuildIsRestoredWithTheSecond() throws IOException {
    Catalog second = catalog(3, k(30));
    Signed signed = new Signed(second.encode(), new byte[64]);

    assertThat(CatalogChoice.newest(List.of(backup, signed), second, noServers(second), PARAMETERS))
        .containsSame(signed);
  }

  @Test
  void soItIsIfThatHourWasSetOnceMoreAfterTheUpgrade() throws IOException {
    Catalog third = catalog(4, k(30), k(50));
    Signed signed = new Signed(third.encode(), new byte[64]);

    assertThat(CatalogChoice.newest(List.of(backup, signed), third, noServers(third), PARAMETERS))
        .containsSame(signed);
  }

  @Test
  void butNotIfThatHourWasFirstSetAfterIt() {
    Catalog other = catalog(4, k(20), k(30));

    assertThatIOException()
        .isThrownBy(
            () -> CatalogChoice.newest(List.of(backup), other, noServers(other), PARAMETERS))
        .withMessageContaining("would undo");
  }

  @Test
  void aFolderThatLacksTheBackupsSettingIsRefused() {
    Catalog other = catalog(3);

    assertThatIOException()
        .isThrownBy(
            () -> CatalogChoice.newest(List.of(backup), other, noServers(other), PARAMETERS))
        .withMessageContaining("would undo");
  }

  @Test
  void twoHistoriesThatEachSetTheSameHourAreNotTakenForOne() {
    Catalog live = catalog(2, k(20), k(40));
    Catalog other = catalog(3, k(20), k(30));
    Signed signed = new Signed(other.encode(), new byte[64]);

    assertThatIOException()
        .isThrownBy(() -> CatalogChoice.newest(List.of(signed), live, noServers(other), PARAMETERS))
        .withMessageContaining("would undo");
  }

  private static StorageHeads noServers(Catalog catalog) {
    return new StorageHeads(catalog, Map.of(), "");
  }

  private static RuleChange k(int k) {
    return new RuleChange(
        360, PARAMETERS.bounds(), k, PARAMETERS.carryMillis(), PARAMETERS.retentionMillis());
  }

  private static Catalog catalog(long version, RuleChange... changes) {
    return new Catalog(
        version, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(changes));
  }
}
