package throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PhoneNamesTest {
  @ParameterizedTest
  @CsvSource({
    "' ', missing",
    "NULL, placeholder",
    "'\"NULL\"', placeholder",
    "' nan', placeholder",
    "\\N, placeholder",
    "undefined, placeholder",
    "00000000-0000-0000-0000-000000000000, placeholder",
    "000000000000000, placeholder",
    "#VALUE!, error value",
    "1.01000E+12, exponent",
    "'1,01E+12', exponent",
    "1.555E7, exponent",
    "1e+15, exponent",
    "12345678901234568.0, too long to be exact",
    "Zo\uFFFD, not UTF-8"
  })
  void aTextThatManyPhonesMayShareNamesNone(String text, String cause) {
    assertThat(PhoneNames.problem(text).orElseThrow()).contains(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "3-17",
        "-5",
        "aGk+Zw",
        "12345e67",
        "10.0.0.0",
        "1.5",
        "Nancy",
        "#7",
        "aB3",
        "Fa0c"
      })
  void otherTextsAreNamesAsTheyStand(String text) {
    assertThat(PhoneNames.problem(text)).isEmpty();
    assertThat(PhoneNames.canonical(text, "")).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource({
    "15550100.0, 15550100",
    "'15550100,00', 15550100",
    "'15,550,100', 15550100",
    "'15,000', 15000",
    "' 15550100\u00A0', 15550100",
    "Zoe\u0308, Zoë",
    "'\"p1\"', p1",
    "+15550100, 15550100",
    "0015550100, 15550100",
    "+1 (555) 010-0, 15550100",
    "(555) 010-0199, 5550100199",
    "555-010-0199, 5550100199",
    "007, 7",
    "0000000000, 0",
    "0xAB12, ab12",
    "0xaB12, ab12",
    "AB12, ab12",
    "aB12cD34, ab12cd34",
    "AA:BB:CC:00:11:2F, aabbcc00112f",
    "aa-bb-cc-00-11-2f, aabbcc00112f",
    "6D92078A-8246-4BA4-AE5B-76104861E7DC, 6d92078a82464ba4ae5b76104861e7dc",
    "{6d92078a-8246-4ba4-ae5b-76104861e7dc}, 6d92078a82464ba4ae5b76104861e7dc"
  })
  void aPhoneHasOneNameHoweverItIsFormatted(String text, String name) {
    assertThat(PhoneNames.problem(text)).isEmpty();
    assertThat(PhoneNames.canonical(text, "")).isEqualTo(name);
  }

  @ParameterizedTest
  @CsvSource({
    "+1 202 555 0143, (202) 555-0143",
    "12025550143, 2025550143",
    "+44 7400 123456, 07400 123456",
    "+44 (0)7400 123456, 447400123456",
    "+39 347 123 4567, 347 123 4567",
    "0033612345678, 06 12 34 56 78",
    "+49 151 23456789, 0151 23456789",
    "+55 31 96123 4567, 31961234567",
    "+86 131 2345 6789, 13123456789",
    "+62 895 3212 34567, 0895 3212 34567",
    "+45 20 12 34 56, 20123456",
    "+354 611 1234, 6111234",
    // Without its code, this one is also a number of Norway's with that.
    "+1 479 234 5678, 4792345678"
  })
  void aNumberIsOnePhoneWithAndWithoutItsCountryCode(String international, String national) {
    assertThat(PhoneNames.canonical(international, ""))
        .isEqualTo(PhoneNames.canonical(national, ""));
  }

  @ParameterizedTest
  @CsvSource({
    "RU, +7 912 345 6789, 8 912 345 6789",
    "RU, 79123456789, 8(912)345-67-89",
    "FR, +33\u00a06\u00a012\u00a034\u00a056\u00a078, 06.12.34.56.78",
    "DE, +49 171 1234567, 0171/1234567",
    "HU, +36 20 123 4567, 06 20 123 4567",
    "GB, +44 20 7946 0018, 020 7946 0018",
    "AD, +376 312 345, 312345",
    "AR, +54 9 11 2345 6789, 011 15 2345 6789",
    "US, +44 7400 123456, 011 44 7400 123456",
    "GB, +44 7700 900123, 07700 900123"
  })
  void orHoweverItIsDialledInACountryThatIsStated(String country, String one, String other) {
    assertThat(PhoneNames.canonical(one, country)).isEqualTo(PhoneNames.canonical(other, country));
  }

  @Test
  void everyCountrysMobileNumberIsOnePhoneInEachOfItsForms() {
    PhoneNumberUtil numbers = PhoneNumberUtil.getInstance();
    for (String country : numbers.getSupportedRegions()) {
      PhoneNumber number = numbers.getExampleNumberForType(country, PhoneNumberType.MOBILE);
      if (number == null) {
        continue;
      }
      assertThat(
              Stream.of(
                      PhoneNumberFormat.E164,
                      PhoneNumberFormat.INTERNATIONAL,
                      PhoneNumberFormat.NATIONAL)
                  .map(form -> numbers.format(number, form))
                  .flatMap(text -> Stream.of(text, text.replaceAll("\\D", "")))
                  .map(text -> PhoneNames.canonical(text, country))
                  .distinct())
          .as(country)
          .hasSize(1);
    }
  }

  @Test
  void aNumberGetsTheSameNameByItsBlockAsByItself() {
    PhoneNumberUtil numbers = PhoneNumberUtil.getInstance();
    Random random = new Random(1);
    for (String country : new TreeSet<>(numbers.getSupportedRegions())) {
      for (PhoneNumberType type : List.of(PhoneNumberType.MOBILE, PhoneNumberType.FIXED_LINE)) {
        PhoneNumber number = numbers.getExampleNumberForType(country, type);
        for (int trial = 0; number != null && trial < 12; trial++) {
          PhoneNumberFormat form =
              trial % 2 == 0 ? PhoneNumberFormat.E164 : PhoneNumberFormat.NATIONAL;
          long example = Long.parseLong(numbers.format(number, form).replaceAll("\\D", ""));
          String digits = String.valueOf(example + random.nextInt(1 << (2 * trial)));
          for (String home : List.of(country, "")) {
            assertThat(CountryCodes.without(digits, home))
                .as("%s in '%s'", digits, home)
                .isEqualTo(CountryCodes.byLibrary(digits, home));
          }
        }
      }
    }
  }

  @Test
  void aStatedCountryKeepsApartWhatOnlyLooksAlike() {
    assertThat(PhoneNames.canonical("+55 51 96123 4567", "BR"))
        .isNotEqualTo(PhoneNames.canonical("+51 961 234 567", ""));
    assertThat(PhoneNames.canonical("+33 6 12 34 56 78", "NL"))
        .isNotEqualTo(PhoneNames.canonical("+31 6 12345678", "NL"));
  }

  @Test
  void idsThatAreCountedUpOrOfOtherAreasStayApart() {
    List<String> names = new ArrayList<>();
    for (long series = 0; series < 100; series++) {
      for (long id = 1; id <= 100; id++) {
        names.add(String.valueOf(series * 100_000_000 + id));
        names.add(String.valueOf(222_010_000_000_000L + series * 1_000_000_000 + id));
      }
    }
    for (int area : List.of(11, 21, 31, 41, 51, 61, 71, 81, 91)) {
      names.add("+55" + area + "961234567");
    }
    assertThat(names).map(name -> PhoneNames.canonical(name, "")).doesNotHaveDuplicates();
  }
}
