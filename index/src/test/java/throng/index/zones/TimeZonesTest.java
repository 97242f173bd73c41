package throng.index.zones;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CatalogStamp;
import throng.model.Epochs;
import throng.model.Place;

class TimeZonesTest {
  private static final Catalog FIRST =
      new Catalog(1, List.of(), List.of(), List.of(), List.of())
          .with(CatalogPart.TIME_ZONE, "Europe/Rome");
  private static final Instant NOW = Instant.parse("2027-07-01T12:00:00Z");
  private static final long SLOT = NOW.toEpochMilli() / Epochs.SLOT_MILLIS;
  private static final ZoneRules WINTER = ZoneOffset.ofHours(1).getRules();

  /** Rome gave up summer time, as a database that comes months too late has it. */
  private static final ZoneDatabase LATER =
      new ZoneDatabase("2099a", Map.of("Europe/Rome", WINTER, "Europe/Atlantis", WINTER));

  /** Closed answers rest on these. If a new library changes them, ship the old one's TZDB.dat. */
  @Test
  void theBuiltInRulesNeverChange() {
    Hasher all = Hashing.sha256().newHasher();
    for (String name : new TreeSet<>(BuiltInRules.NAMES)) {
      if (!name.startsWith("SystemV/")) {
        all.putString(name + BuiltInRules.offsets(name), UTF_8);
      }
    }
    assertThat(all.hash().toString())
        .isEqualTo("6000811bbae7351bc095cd3e00fbde2e0c8029f2cd2979d9c99fb63ab34db2a4");
  }

  /** No Java up to 17.0.15 knows that British Columbia stays on summer time. */
  @Test
  void theyAreNotThisJavas() {
    assertThat(offset(FIRST, "america/vancouver", Instant.parse("2027-01-05T00:00:00Z")))
        .isEqualTo(ZoneOffset.ofHours(-7));
    assertThat(offset(FIRST, "UTC", NOW)).isEqualTo(ZoneOffset.UTC);
    assertThat(TimeZones.of(FIRST).named("EST")).isEmpty();
  }

  @Test
  void anUpdateHoldsFromADayLaterAndLeavesEachEarlierLocalTimeItsOneMeaning() {
    Catalog updated = updated(FIRST, LATER, SLOT);
    Instant begins = NOW.plus(Duration.ofDays(1));

    assertThat(offset(updated, "Europe/Rome", begins.minusSeconds(1)).getId()).isEqualTo("+02:00");
    assertThat(offset(updated, "Europe/Rome", begins).getId()).isEqualTo("+01:00");
    assertThat(offset(updated, "Europe/Paris", begins).getId()).isEqualTo("+02:00");
    ZoneId rome = TimeZones.ofCluster(updated, Place.FOREVER);
    assertThat(rome.getRules().getValidOffsets(NOW.atZone(rome).toLocalDateTime())).hasSize(1);
    assertThat(offset(updated, "europe/atlantis", NOW).getId()).isEqualTo("+01:00");
    assertThat(TimeZones.of(FIRST).named("Europe/Atlantis")).isEmpty();
  }

  @Test
  void aLaterUpdateKeepsWhatAnEarlierOneMadeOfItsOwnTime() {
    ZoneDatabase back =
        new ZoneDatabase("2099b", Map.of("Europe/Rome", ZoneId.of("Europe/Rome").getRules()));
    Catalog twice = updated(updated(FIRST, LATER, SLOT), back, SLOT + 10L * Epochs.SLOTS_PER_DAY);

    assertThat(List.of(0, 5, 15))
        .map(days -> offset(twice, "Europe/Rome", NOW.plus(Duration.ofDays(days))).getId())
        .containsExactly("+02:00", "+01:00", "+02:00");
    assertThat(updated(twice, LATER, SLOT)).as("older rules").isEqualTo(twice);
  }

  @Test
  void anUpdateStoresOnlyWhatDiffers() {
    ZoneDatabase java = new ZoneDatabase("2099a", ZoneDatabase.ofThisJava().zones());
    Catalog updated = updated(FIRST, java, SLOT);

    assertThat(updated.encode().length).isLessThan(50_000);
    for (String name : java.zones().keySet()) {
      Instant later = NOW.plus(Duration.ofDays(180));
      assertThat(offset(updated, name, later)).isEqualTo(java.zones().get(name).getOffset(later));
    }
  }

  /** So a gateway whose catalog lacks an update answers for no epoch that it could change. */
  @Test
  void laterEpochsNameTheRulesThatTheyWereMadeUnder() {
    Epochs epochs = new Epochs(10_000);
    ZoneDatabase other = new ZoneDatabase("2099a", Map.of("Europe/Paris", WINTER));
    List<Catalog> all = List.of(FIRST, updated(FIRST, LATER, SLOT), updated(FIRST, other, SLOT));
    long first = SLOT * epochs.perSlot();

    assertThat(Set.copyOf(all.stream().map(it -> CatalogStamp.of(it, epochs, first - 1)).toList()))
        .hasSize(1);
    assertThat(all).map(it -> CatalogStamp.of(it, epochs, first)).doesNotHaveDuplicates();
  }

  private static Catalog updated(Catalog catalog, ZoneDatabase database, long slot) {
    return Catalog.decode(
        catalog.with(CatalogPart.ZONE_CHANGES, database.updated(catalog, slot)).encode());
  }

  private static ZoneOffset offset(Catalog catalog, String name, Instant time) {
    return TimeZones.of(catalog).named(name).orElseThrow().getRules().getOffset(time);
  }
}
