package throng.proxy.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Exclusion;
import throng.model.KeyScope;
import throng.model.OperatorChange;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.RuleChange;
import throng.protocol.PublishProtocol;

class CatalogRoomTest {
  private static final Catalog EMPTY = new Catalog(1, List.of(), List.of(), List.of(), List.of());
  private static final Catalog OLD = EMPTY.with(CatalogPart.CLUSTER_VERSION, Build.VERSION_7);
  private static final Catalog NEW = upgraded(EMPTY);

  @Test
  void keysLeaveExclusionsTheirWholeRoom() {
    Catalog keys = filled(NEW, CatalogRoomTest::withKey);
    assertThatThrownBy(() -> CatalogRoom.checkChange(keys, withKey(keys, 200)))
        .hasMessageContaining("the places, keys and zones would take over 4 MiB");
    assertThat(CatalogRoom.notes(keys)).singleElement().asString().contains("keys");

    assertThat(filled(keys, CatalogRoomTest::withExclusion).get(CatalogPart.EXCLUSIONS))
        .isEqualTo(filled(NEW, CatalogRoomTest::withExclusion).get(CatalogPart.EXCLUSIONS));
  }

  @Test
  void keysAndExclusionsLeaveRoomForSettingsAndRevocations() {
    Catalog full = filled(filled(NEW, CatalogRoomTest::withKey), CatalogRoomTest::withExclusion);
    CatalogRoom.checkChange(full, withShorterRetention(full));
    assertThat(filled(full, CatalogRoomTest::withRevocation).encode().length)
        .isGreaterThan(full.encode().length + (1 << 20));
  }

  @Test
  void storageTakesTheFullestCatalog() {
    Catalog full = filled(filled(NEW, CatalogRoomTest::withKey), CatalogRoomTest::withExclusion);
    List<OperatorChange> trail =
        IntStream.range(0, 2000)
            .mapToObj(at -> new OperatorChange(at, "one", "x".repeat(900)))
            .toList();
    Catalog fullest =
        filled(full, CatalogRoomTest::withRevocation)
            .with(CatalogPart.AUDIT, OperatorChange.kept(trail));
    int secondReserves = 3 * (256 << 10);
    assertThat(fullest.encode().length + secondReserves)
        .isLessThan(PublishProtocol.MAX_SIGNED_BYTES);
  }

  @Test
  void aFullCatalogOfTheLastReleaseHasRoomOnceItIsUpgraded() {
    Catalog full = filled(OLD, CatalogRoomTest::withKey);
    assertThatThrownBy(() -> CatalogRoom.checkChange(full, withExclusion(full, 200)))
        .hasMessageContaining("upgrade finish");

    Catalog next = upgraded(full).with(CatalogPart.TIME_ZONE, "x".repeat(1000));
    CatalogRoom.checkChange(full, next);
    CatalogRoom.checkChange(next, withExclusion(next, 1 << 20));
    CatalogRoom.checkChange(next, withShorterRetention(next));
  }

  /** Adds ever smaller things, until not even one of 200 bytes fits. */
  private static Catalog filled(Catalog start, BiFunction<Catalog, Integer, Catalog> add) {
    Catalog catalog = start;
    for (int bytes = 200 << 14; bytes >= 200; ) {
      Catalog next = add.apply(catalog, bytes);
      try {
        CatalogRoom.checkChange(catalog, next);
        catalog = next;
      } catch (IllegalArgumentException full) {
        bytes /= 2;
      }
    }
    return catalog;
  }

  private static Catalog upgraded(Catalog catalog) {
    return catalog.with(CatalogPart.CLUSTER_VERSION, Build.VERSION_8);
  }

  private static Catalog withKey(Catalog catalog, int bytes) {
    KeyScope scope = new KeyScope("x".repeat(bytes), List.of(), 0, 0, 0, List.of());
    PartnerKey key = new PartnerKey("partner", "hash", 1, 1, false, scope);
    return with(catalog, plus(catalog.keys(), key), catalog.revoked(), catalog.changes());
  }

  private static Catalog withRevocation(Catalog catalog, int bytes) {
    return with(
        catalog, catalog.keys(), plus(catalog.revoked(), "x".repeat(bytes)), catalog.changes());
  }

  private static Catalog withShorterRetention(Catalog catalog) {
    RuleChange change =
        RuleChange.initial(Parameters.defaults(new Bounds(10, 45, 10.2, 45.1), ClockSource.WALL));
    return with(catalog, catalog.keys(), catalog.revoked(), List.of(change, change));
  }

  private static Catalog withExclusion(Catalog catalog, int bytes) {
    Exclusion ground = new Exclusion(1, "Clinic", "x".repeat(bytes), 0, Place.FOREVER);
    return catalog.with(CatalogPart.EXCLUSIONS, plus(catalog.get(CatalogPart.EXCLUSIONS), ground));
  }

  private static Catalog with(
      Catalog catalog, List<PartnerKey> keys, List<String> revoked, List<RuleChange> changes) {
    return new Catalog(1, List.of(), List.of(), keys, revoked, List.of(), changes, catalog.parts());
  }

  private static <T> List<T> plus(List<T> list, T more) {
    return ImmutableList.<T>builder().addAll(list).add(more).build();
  }
}
