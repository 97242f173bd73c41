package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.Place;

/** The east is excluded for one slot, and has the west's source. */
class LateOnExcludedGroundTest {
  private static final String EAST =
      "POLYGON((10.014 45, 10.016 45, 10.016 45.001, 10.014 45.001, 10.014 45))";

  @ParameterizedTest
  @EnumSource(names = {"LATE", "FUTURE"})
  void onlyTheServiceAreaLacksItsPhones(Flaw flaw) {
    TwoTowns towns = new TwoTowns() {};
    towns.start(null);
    Epochs epochs = towns.cluster.parameters.epochs();
    long slot = epochs.slot(towns.newest().epoch()) + 1;
    Exclusion east = new Exclusion(1, "east", EAST, slot, Place.FOREVER);
    towns.change(catalog -> catalog.with(CatalogPart.EXCLUSIONS, List.of(east)));
    towns.run(slot * Epochs.SLOT_MILLIS + 40_000 - towns.cluster.world.nowMillis());
    towns.change(
        catalog -> catalog.with(CatalogPart.EXCLUSIONS, List.of(east.withSlots(slot, slot + 1))));

    towns.east.spoil = flaw;
    towns.east.spoiledPercent = 50;
    towns.run(80_000);
    assertThat(towns.failed("west")).isEmpty();
    towns.assertCompleteThroughout(towns.west);
    assertThat(towns.scenario.everywhere(towns.newest()))
        .matches(all -> !all.whole())
        .matches(all -> Math.abs(all.said().share() - all.counted()) < TwoTowns.DOUBT);

    towns.run(Epochs.SLOT_MILLIS - 80_000);
    assertThat(towns.now(towns.east)).as("once it is open again").matches(each -> !each.whole());
  }
}
