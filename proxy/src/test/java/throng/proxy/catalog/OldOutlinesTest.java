package throng.proxy.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.model.CatalogPart.EXCLUSIONS;
import static throng.model.CatalogPart.FLOWS;
import static throng.model.CatalogPart.SCALES;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CatalogStamp;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.FlowChange;
import throng.model.Place;
import throng.model.ScaleChange;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.FlowSettings;

class OldOutlinesTest {
  /** An epoch is a slot. */
  private static final Epochs EPOCHS = new Epochs(Epochs.SLOT_MILLIS);

  private static final int DAY = 288;
  private static final Catalog EMPTY =
      new Catalog(1, List.of(), List.of(), List.of(), List.of())
          .with(CatalogPart.CLUSTER_VERSION, Build.VERSION_8);

  @Test
  void noKeptEpochChangesItsStampOrItsGround() {
    Random random = new Random(1);
    long dropped = 0;
    for (int round = 0; round < 200; round++) {
      Catalog whole = randomHistory(random);
      int present = random.nextInt(12 * DAY);
      int expiredBefore = random.nextInt(present + 1);
      Catalog next = OldOutlines.dropFrom(whole, EPOCHS, expiredBefore, present).withVersion(2);
      dropped += OldOutlines.countIn(next);

      OldOutlines.check(whole, next, EPOCHS, expiredBefore, present);
      assertThat(Catalog.decode(next.encode())).isEqualTo(next);
      assertThat(next.follows(whole)).isTrue();
      assertThat(next.backdates(whole, EPOCHS, present)).isFalse();
      assertThat(CatalogStamp.of(next, EPOCHS, present).digest())
          .isEqualTo(CatalogStamp.of(whole, EPOCHS, present).digest());
      for (int slot = expiredBefore; slot < 14 * DAY; slot += 1 + random.nextInt(20)) {
        assertThat(groundIn(next, slot))
            .as("round %d, slot %d", round, slot)
            .isEqualTo(groundIn(whole, slot));
      }
    }
    assertThat(dropped).isGreaterThan(1000);
  }

  @Test
  void aZoningGoesOnceItIsReplacedBeforeItsMidnightOrItsDaysHaveExpired() {
    Catalog catalog =
        EMPTY.with(FLOWS, List.of(zoning(10), zoning(20), zoning(DAY + 10), zoning(DAY + 20)));

    assertThat(keptZonings(catalog, Epochs.NONE, DAY + 15))
        .containsExactly(20L, DAY + 10L, DAY + 20L);
    assertThat(keptZonings(catalog, Epochs.NONE, DAY + 20)).containsExactly(20L, DAY + 20L);
    assertThat(keptZonings(catalog, 4 * DAY, 5 * DAY)).containsExactly(DAY + 20L);
  }

  @Test
  void aProxyRefusesToDropWhatIsNeeded() {
    Catalog catalog = EMPTY.with(EXCLUSIONS, List.of(new Exclusion(1, "Clinic", "shape", 0, 10)));
    Catalog early = OldOutlines.dropFrom(catalog, EPOCHS, 3 * DAY, 3 * DAY);

    OldOutlines.check(catalog, early, EPOCHS, 3 * DAY, 3 * DAY);
    for (Catalog next : List.of(early, catalog.withoutOutlines())) {
      assertThat(OldOutlines.areDropped(catalog, next)).isTrue();
      assertThatThrownBy(() -> OldOutlines.check(catalog, next, EPOCHS, 5, 3 * DAY))
          .hasMessageContaining("kept epochs need");
    }
    assertThatThrownBy(
            () ->
                OldOutlines.check(
                    catalog,
                    early.with(CatalogPart.TIME_ZONE, "Europe/Rome"),
                    EPOCHS,
                    3 * DAY,
                    3 * DAY))
        .hasMessageContaining("nothing else");
  }

  @Test
  void aDigestTellsTwoOutlinesApart() {
    Catalog one = EMPTY.with(EXCLUSIONS, List.of(new Exclusion(1, "Clinic", "one", 0, 10)));
    Catalog other =
        EMPTY
            .with(EXCLUSIONS, List.of(new Exclusion(1, "Clinic", "other", 0, 10)))
            .withoutOutlines();

    assertThat(other.withVersion(2).follows(one)).isFalse();
    assertThat(other.backdates(one, EPOCHS, 5)).isTrue();
    assertThat(CatalogStamp.of(other, EPOCHS, 5)).isNotEqualTo(CatalogStamp.of(one, EPOCHS, 5));
  }

  private static List<Long> keptZonings(Catalog catalog, long expiredBefore, long present) {
    return OldOutlines.dropFrom(catalog, EPOCHS, expiredBefore, present).get(FLOWS).stream()
        .filter(change -> change.zoning() != null)
        .map(FlowChange::fromSlot)
        .toList();
  }

  /** The excluded shapes, the day's zoning, and the scale's zones. */
  private static List<Object> groundIn(Catalog catalog, long slot) {
    List<ScaleChange> scales = catalog.get(SCALES);
    int begun = (int) Math.max(1, scales.stream().filter(each -> each.fromSlot() <= slot).count());
    return List.of(
        catalog.get(EXCLUSIONS).stream().filter(each -> each.holdsIn(slot)).toList(),
        FlowSettings.at(catalog.get(FLOWS), slot / DAY * DAY),
        FlowSettings.at(catalog.get(FLOWS), slot).places(),
        ScaleChange.zonesAfter(scales.subList(0, begun)));
  }

  private static Catalog randomHistory(Random random) {
    List<Exclusion> exclusions = new ArrayList<>();
    List<FlowChange> flows = new ArrayList<>();
    List<ScaleChange> scales = new ArrayList<>();
    long slot = 0;
    for (int at = 0; at < 12; at++) {
      slot += random.nextInt(3) * random.nextInt(DAY);
      long until =
          random.nextInt(4) == 0 ? Place.FOREVER : slot + random.nextInt(3) * random.nextInt(DAY);
      exclusions.add(new Exclusion(at, "Clinic", "shape " + at, slot, until));
      flows.add(
          random.nextInt(4) == 0
              ? new FlowChange(slot, random.nextBoolean(), null, null)
              : zoning(slot, at + 1));
      flows.add(
          random.nextBoolean()
              ? new FlowChange(slot, null, null, List.of(at + 1))
              : new FlowChange(slot, null, null, null).toggling(List.of(1, at + 2)));
      scales.add(
          new ScaleChange(
              slot,
              List.of(2.0, 3.0),
              at > 0 && random.nextInt(4) == 0 ? List.of() : List.of("west " + at, "east")));
    }
    return EMPTY.with(EXCLUSIONS, exclusions).with(FLOWS, flows).with(SCALES, scales);
  }

  private static FlowChange zoning(long slot) {
    return zoning(slot, 1);
  }

  private static FlowChange zoning(long slot, int rows) {
    return new FlowChange(slot, null, Zoning.of(new ZoneGrid(10, 45, 0.02, 0.01, 8, rows)), null);
  }
}
