package throng.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.net.tls.PhoneKey;

class SpellingsTest {
  static final byte[] OLD_KEY = PhoneKey.of(new byte[16], 5);
  static final byte[] KEY = PhoneKey.of(new byte[16], 6);
  private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();

  @ParameterizedTest
  @CsvSource({
    "IT, +393471234567, sip:393471234567@ims.example",
    "'', +393471234567, Ada <sips:%2B393471234567@ims.example:5061;user=phone>;tag=1a",
    "'', +393471234567, 393471234567@ims.example",
    "'', +393471234567, MSISDN: 39 347 123 4567",
    "'', +393471234567, 347-1234567",
    "IT, +447400123456, tel:07400-123456;phone-context=+44",
    "GB, +447400123456, =\"07400123456\"",
    "MX, +52 55 1234 5601, +52 1 55 1234 5601",
    "MX, +52 55 1234 5601, 044 55 1234 5601",
    "'', +52 55 1234 5601, 5215512345601",
    "US, +52 55 1234 5601, 011 52 1 55 1234 5601",
    "AR, +54 9 11 2345 6789, +54 11 2345 6789",
    "'', +54 9 11 2345 6789, 541123456789",
    "BR, +55 31 96123 4567, +55 31 6123 4567",
    "AU, +44 7400 123401, 0011 44 7400 123401",
    "AU, +44 7400 123401, 11447400123401",
    "AU, +44 7700 900123, 0011 44 7700 900123",
    "AU, 0412 345 601, 0011 61 412 345 601",
    "'', +44 7400 123401, 011 44 7400 123401",
    "'', +4915123456742, (+49) 151 23456742",
    "'', +4915123456742, +49 151 / 23 45 67 42",
    "'', +33612345678, 06.12.34.56.78",
    "'', 222011234567890, 0222011234567890@nai.epc.mnc001.mcc222.3gppnetwork.org"
  })
  void theSpellingsOfANumberAreOnePhoneAndEachMayBeListed(
      String country, String one, String other) {
    PhoneHash hash = new PhoneHash(KEY, country);

    assertThat(hash.of(other)).isEqualTo(hash.of(one));
    assertThat(OptOutLine.fault(other, NameKinds.of(other, country), false, country)).isEmpty();
  }

  @Test
  void aNumberIsOnePhoneHoweverItIsDialledFromEachCountry() {
    List<String> wrong = new ArrayList<>();
    for (String country : NUMBERS.getSupportedRegions()) {
      for (String home : List.of(country, "GB", "US", "DE", "IN", "DK", "MX", "AR")) {
        PhoneNumber number = NUMBERS.getExampleNumberForType(home, PhoneNumberType.MOBILE);
        if (number == null) {
          continue;
        }
        String name = Spellings.canonical(NUMBERS.format(number, PhoneNumberFormat.E164), country);
        for (String text :
            List.of(
                NUMBERS.format(number, PhoneNumberFormat.INTERNATIONAL),
                NUMBERS.format(number, PhoneNumberFormat.RFC3966),
                NUMBERS.formatOutOfCountryCallingNumber(number, country))) {
          if (!Spellings.canonical(text, country).equals(name)) {
            wrong.add(country + " splits " + text);
          }
          OptOutLine.fault(text, NameKinds.of(text, country), false, country)
              .ifPresent(fault -> wrong.add(country + " refuses " + text));
        }
      }
    }
    assertThat(wrong).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"p1", "+393471234567", "sip:393471234567@ims", "347 123 4567", "Zoë"})
  void aTextIsTheSamePhoneAsItsBytes(String text) {
    PhoneHash hash = new PhoneHash(KEY, "");

    assertThat(hash.of(asBytes(text))).isEqualTo(hash.of(text));
    assertThat(PhoneNames.problem(asBytes("NULL"))).isPresent();
  }

  @Test
  void idsThatOnlyLookLikeNumbersStayApart() {
    assertThat(
            List.of(
                "3-17",
                "31-7",
                "192.168.1.111",
                "192.168.11.11",
                "sip:1001@a",
                "sip:1001@b",
                "-1234567890",
                "1234567890",
                "phone-1234567890",
                "id-007",
                "id-7"))
        .map(new PhoneHash(KEY, "")::of)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "sip:393471234567@ims.example, sip:393471234567@ims.example",
    "+52 1 55 1234 5601, 5215512345601",
    "0x7031, 7031",
    "+39 347 123 4567, 3471234567"
  })
  void anUpgradeChangesNoHashWhileTheKeyStays(String text, String hashedByEarlierReleases) {
    assertThat(new PhoneHash(OLD_KEY, "").of(text))
        .isEqualTo(Hashing.sipHash24(0, 0).hashString(hashedByEarlierReleases, UTF_8).asLong());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+39 347 123 4567",
        "07400 123456",
        "15550100123.0",
        "p17",
        "0x393471334567",
        "222011234567890",
        "AA:BB:CC:00:11:2F",
        "6D92078A-8246-4BA4-AE5B-76104861E7DC"
      })
  void aPlainNameHasTheSameHashByBothRules(String text) {
    assertThat(new PhoneHash(KEY, "").of(text)).isEqualTo(new PhoneHash(OLD_KEY, "").of(text));
  }

  @Test
  void twoSpellingsAreOnePhoneUnderAnOlderKeyToo() {
    PhoneHash hash = new PhoneHash(OLD_KEY, "MX");
    assertThat(hash.of("+5215512345601")).isEqualTo(hash.of("+525512345601"));
  }

  @Test
  void underAnOlderKeyAPhoneKeepsTheHashOfItsFirstSpelling() {
    List<String> spellings = List.of("+393471234567", "sip:393471234567@a", "393471234567@b");
    for (String first : spellings) {
      PhoneHash hash = new PhoneHash(OLD_KEY, "");
      long sent = hash.of(first);

      assertThat(spellings).map(hash::of).containsOnly(sent);
    }
  }

  @Test
  @ExpectedToFail(
      value = "leak-26: under an older key, two feeds that each see one spelling send two phones",
      withExceptions = AssertionError.class)
  void twoSpellingsInTwoFeedsAreOnePhoneUnderAnOlderKey() {
    assertThat(new PhoneHash(OLD_KEY, "MX").of("+5215512345601"))
        .isEqualTo(new PhoneHash(OLD_KEY, "MX").of("+525512345601"));
  }

  @Test
  @ExpectedToFail(
      value = "leak-26: with no country, only a listed mobile number loses its code",
      withExceptions = AssertionError.class)
  void anUnlistedNumberIsOnePhoneWithNoCountry() {
    PhoneHash hash = new PhoneHash(KEY, "");
    assertThat(hash.of("+44 7700 900123")).isEqualTo(hash.of("07700 900123"));
  }

  @Test
  @ExpectedToFail(
      value = "leak-26: leading zeros don't tell ids apart",
      withExceptions = AssertionError.class)
  void idsThatDifferInLeadingZerosAreTwoPhones() {
    PhoneHash hash = new PhoneHash(KEY, "");
    assertThat(hash.of("007")).isNotEqualTo(hash.of("7"));
  }

  @Test
  @ExpectedToFail(
      value = "leak-26: an IMEI with and without its check digit is two phones",
      withExceptions = AssertionError.class)
  void theFormsOfAnImeiAreOnePhone() {
    PhoneHash hash = new PhoneHash(KEY, "");
    assertThat(hash.of("352099001761481")).isEqualTo(hash.of("35209900176148"));
  }

  static String asBytes(String text) {
    return "0x" + HexFormat.of().formatHex(text.getBytes(UTF_8));
  }
}
