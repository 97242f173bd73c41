package throng.model.flows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CatalogStamp;
import throng.model.Epochs;
import throng.model.FlowChange;
import throng.model.Json;
import throng.model.KeyScope;
import throng.model.Place;
import throng.model.Zone;
import throng.model.ZoneGrid;
import throng.model.Zoning;

/** Zones, days and settings. */
class FlowModelTest {
  @Test
  void theHoldbackIsRaisedFromTheHourOfTheChangeUntilTheLastDayIsOver() {
    List<FlowChange> changes =
        List.of(
            new FlowChange(24, true, null, null),
            new FlowChange(30, null, null, List.of()),
            new FlowChange(605, false, null, null));

    assertThat(LongStream.range(0, 2000).filter(slot -> FlowChange.raiseHoldback(changes, slot)))
        .containsExactlyElementsOf(LongStream.range(24, 612 + 26 * 12).boxed().toList());
    FlowChange on = new FlowChange(Place.ALWAYS, true, null, null);
    FlowChange off = new FlowChange(Place.ALWAYS, false, null, null);
    assertThat(FlowChange.raiseHoldback(List.of(on), Long.MIN_VALUE / 30)).isTrue();
    assertThat(FlowChange.raiseHoldback(List.of(on, off), 0)).isFalse();
  }

  private static final Bounds AREA = new Bounds(10, 45, 10.4, 45.3);
  private static final Zoning GRID = Zoning.of(ZoneGrid.over(AREA, 1600));
  private static final Zoning DRAWN =
      Zoning.of(
          List.of(
              new Zone("a", "west", "town", "POLYGON ((0 0, 1 0, 1 1, 0 0))"),
              new Zone("b", "east", "town", ""),
              new Zone("c", "west", "town", "")));
  private static final Catalog PLAIN = new Catalog(1, List.of(), List.of(), List.of(), List.of());

  @Test
  void zonesNestAndPlacesStayThemselves() {
    ZoneTree tree = new ZoneTree(DRAWN);

    assertThat(tree.ids(FlowLevel.GROUP)).containsExactly("elsewhere", "west", "east");
    assertThat(tree.pairAt(FlowLevel.GROUP, FlowPairs.of(3, 2))).isEqualTo(FlowPairs.of(1, 2));
    assertThat(tree.pairAt(FlowLevel.REGION, FlowPairs.of(2, 0))).isEqualTo(FlowPairs.of(1, 0));
    assertThat(tree.pairAt(FlowLevel.REGION, FlowPairs.of(3, FlowPairs.place(3))))
        .isEqualTo(FlowPairs.of(1, FlowPairs.place(3)));
  }

  @Test
  void aGridHasSquaresOfOneTwoAndEight() {
    ZoneTree tree = new ZoneTree(GRID);
    int zone = GRID.grid().zoneAt(10.2, 45.05);

    assertThat(List.of(FlowLevel.values()))
        .map(level -> tree.ids(level).get(tree.endAt(level, zone)))
        .containsExactly("z9-3", "g4-1", "r1-0");
    assertThat(GRID.grid().zoneAt(9.99, 45.05)).isEqualTo(ZoneTree.ELSEWHERE);
    assertThatThrownBy(() -> ZoneGrid.over(AREA, 100)).hasMessageContaining("use larger ones");
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Rome, 2026-03-29T12:00:00Z, 2026-03-28T23:00:00Z, 23",
    "Europe/Rome, 2026-10-25T12:00:00Z, 2026-10-24T22:00:00Z, 25",
    "Asia/Kathmandu, 2026-05-01T18:15:00Z, 2026-05-01T18:15:00Z, 24",
    "America/Havana, 2024-03-10T12:00:00Z, 2024-03-10T05:00:00Z, 23",
    "America/Havana, 2024-11-03T12:00:00Z, 2024-11-03T04:00:00Z, 25"
  })
  void aDayIsLocal(String zone, Instant time, Instant start, int hours) {
    FlowDay day = FlowDay.at(slot(time), any -> ZoneId.of(zone));

    assertThat(day.fromSlot()).isEqualTo(slot(start));
    assertThat(day.hours())
        .hasSize(hours)
        .allMatch(hour -> hour.untilSlot() - hour.fromSlot() == 12);
  }

  @ParameterizedTest
  @CsvSource({"Asia/Kolkata", "Pacific/Kiritimati", "Pacific/Honolulu"})
  void daysNeitherOverlapNorMoveWhenTheTimeZoneChanges(String next) {
    for (long change = 1000; change < 1288; change += 17) {
      long at = change;
      LongFunction<ZoneId> zones = slot -> ZoneId.of(slot < at ? "UTC" : next);
      assertThat(FlowDay.at(at - 1, zones).fromSlot())
          .isEqualTo(FlowDay.at(at - 1, any -> ZoneId.of("UTC")).fromSlot());
      for (long slot = 576; slot < 2000; slot = FlowDay.at(slot, zones).whole().untilSlot()) {
        FlowDay day = FlowDay.at(slot, zones);
        assertThat(day.fromSlot()).isEqualTo(slot);
        assertThat(FlowDay.at(day.whole().untilSlot() - 1, zones)).isEqualTo(day);
      }
    }
  }

  @Test
  void aChangeKeepsWhatItDoesNotState() {
    List<FlowChange> changes =
        List.of(
            new FlowChange(10, true, DRAWN, List.of(2)),
            new FlowChange(20, null, GRID, null),
            new FlowChange(20, false, null, null));

    assertThat(FlowSettings.at(changes, 9)).isEqualTo(FlowSettings.OFF);
    assertThat(FlowSettings.at(changes, 19)).isEqualTo(new FlowSettings(true, DRAWN, Set.of(2)));
    assertThat(FlowSettings.at(changes, 20)).isEqualTo(new FlowSettings(false, GRID, Set.of(2)));
    Catalog catalog = PLAIN.with(CatalogPart.FLOWS, changes);
    assertThat(Catalog.decode(catalog.encode())).isEqualTo(catalog);
  }

  @Test
  void aChangeIsStampedFromItsSlotOnAndIsNeverTakenBack() {
    Epochs epochs = new Epochs(10_000);
    Catalog on =
        PLAIN.withVersion(2).with(CatalogPart.FLOWS, List.of(new FlowChange(10, true, GRID, null)));

    assertThat(CatalogStamp.of(on, epochs, 299).digest())
        .isEqualTo(CatalogStamp.of(PLAIN, epochs, 299).digest());
    assertThat(CatalogStamp.of(on, epochs, 300).digest())
        .isNotEqualTo(CatalogStamp.of(PLAIN, epochs, 300).digest());
    assertThat(on.backdates(PLAIN, epochs, 299)).isFalse();
    assertThat(on.backdates(PLAIN, epochs, 300)).isTrue();
    assertThat(on.follows(PLAIN)).isTrue();
    assertThat(PLAIN.withVersion(3).follows(on)).isFalse();
  }

  @Test
  void aScopeWithoutFlowsKeepsItsBytes() {
    KeyScope flows = KeyScope.UNLIMITED.withFlows();

    assertThat(new String(Json.write(KeyScope.UNLIMITED), UTF_8)).doesNotContain("flows");
    assertThat(Json.read(Json.write(KeyScope.UNLIMITED), KeyScope.class).flows()).isFalse();
    assertThat(Json.read(Json.write(flows), KeyScope.class)).isEqualTo(flows);
  }

  private static long slot(Instant time) {
    return time.toEpochMilli() / Epochs.SLOT_MILLIS;
  }

  @Test
  void aChangeOfFewFlowPlacesIsShortHoweverManyThereAre() {
    Random random = new Random(1);
    Set<Integer> wanted =
        IntStream.rangeClosed(1, 100_000).boxed().collect(Collectors.toCollection(HashSet::new));
    List<FlowChange> changes = new ArrayList<>();
    for (int slot = 0; slot < 20; slot++) {
      FlowSettings before = FlowSettings.at(changes, slot);
      changes.add(before.shortChangeTo(before.withPlaces(wanted), slot));

      assertThat(FlowSettings.at(changes, slot).places().equals(wanted)).isTrue();
      assertThat(Json.write(changes.get(slot))).hasSizeLessThan(100);
      wanted.remove(1 + random.nextInt(100_000));
      wanted.add(100_001 + slot);
    }
    Catalog catalog = PLAIN.with(CatalogPart.FLOWS, List.copyOf(changes));
    assertThat(Catalog.decode(catalog.encode())).isEqualTo(catalog);
  }
}
