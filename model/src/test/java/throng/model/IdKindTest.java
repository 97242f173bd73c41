package throng.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdKindTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(9, 44, 11, 46), ClockSource.WALL);
  private static final Catalog FIRST = new Catalog(1, List.of(), List.of(), List.of(), List.of());

  @ParameterizedTest
  @CsvSource({
    "'', '', '', unstated",
    "'', it, '', number IT",
    "IMSI, '', '', imsi",
    "'', '', a b+, text a b+"
  })
  void optionsGiveAKindThatACatalogKeeps(String ids, String country, String pattern, String text) {
    Catalog catalog = FIRST.with(CatalogPart.IDS, IdKind.of(ids, country, pattern));

    assertThat(IdKind.of(PARAMETERS, Catalog.decode(catalog.encode()))).hasToString(text);
  }

  @ParameterizedTest
  @CsvSource({
    "number, '', '', need a country",
    "number, UK, '', not UK",
    "imsi, IT, '', country is for",
    "uuid, '', x+, id-pattern is for",
    "text, '', (, no regular expression",
    "msisdn, '', '', not msisdn",
    "unstated, '', '', must be number"
  })
  void optionsThatDoNotFitAreRefused(String ids, String country, String pattern, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> IdKind.of(ids, country, pattern))
        .withMessageContaining(cause);
  }

  @Test
  void aRestoreKeepsTheKindThatWasStatedLast() {
    Catalog restored = FIRST.with(CatalogPart.IDS, IdKind.parse("imei"));
    Catalog lost =
        RestoreNotes.addTo(
            FIRST,
            List.of(
                IdKind.parse("imsi").statement(),
                IdKind.parse("text \\d{14}").statement(),
                "states the kind of id: nonsense"),
            1);

    assertThat(IdKind.of(PARAMETERS, PrivacyRecords.of(lost).applyTo(restored, Place.ALWAYS)))
        .hasToString("text \\d{14}");
  }
}
