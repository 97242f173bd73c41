package throng.client.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.IdKind;
import throng.net.tls.PhoneKey;

class PhoneHashTest {
  private static final String UUID = "6d92078a-8246-4ba4-ae5b-76104861e7dc";

  @ParameterizedTest
  @CsvSource({
    "number IT, +393471234567, 347 123 4567",
    "number IT, +393471234567, 00393471234567",
    "number IT, +393471234567, 393471234567.0",
    "number IT, +393471234567, '393,471,234,567'",
    "number IT, +393471234567, sip:393471234567@ims.example",
    "number IT, +393471234567, <sips:%2B393471234567@ims.example:5061;user=phone>",
    "number IT, +393471234567, MSISDN: 39 347 123 4567",
    "number IT, +393471234567, ＋３９３４７１２３４５６７",
    "number IT, +390212345678, 02 1234 5678",
    "number IT, +447400123456, tel:07400-123456;phone-context=+44",
    "number IT, +447400123456, 447400123456",
    "number GB, +447400123456, =\"07400123456\"",
    "number GB, +447400123456, +44 (0)7400 123456",
    "number DE, +4915123456742, (+49) 151 / 23 45 67 42",
    "number DE, +33612345678, 33612345678",
    "number RU, +79123456789, 8(912)345-67-89",
    "number RU, +84912345678, 84912345678",
    "number TT, +18683481679, 348-1679",
    "number QA, +97439033551, 3903 3551",
    "number MX, +52 55 1234 5601, +52 1 55 1234 5601",
    "number MX, +52 55 1234 5601, 044 55 1234 5601",
    "number US, +52 55 1234 5601, 011 52 1 55 1234 5601",
    "number US, +447400123456, 0044 7400 123456",
    "number AR, +54 9 11 2345 6789, +54 11 2345 6789",
    "number AR, +54 9 11 2345 6789, 011 15 2345 6789",
    "number BR, +55 31 96123 4567, +55 31 6123 4567",
    "number AU, +44 7400 123401, 0011 44 7400 123401",
    "imsi, 222011234567890, imsi-222011234567890",
    "imsi, 222011234567890, 222 01 1234567890",
    "imsi, 222011234567890, 222011234567890.0",
    "imsi, 222011234567890, 0222011234567890@nai.epc.mnc001.mcc222.3gppnetwork.org",
    "imei, 352099001761481, 35209900176148",
    "imei, 352099001761481, 352099001761480",
    "imei, 352099001761481, imeisv-3520990017614823",
    "imei, 352099001761481, 35-209900-176148-1",
    "uuid, " + UUID + ", {6D92078A-8246-4BA4-AE5B-76104861E7DC}",
    "uuid, " + UUID + ", urn:uuid:" + UUID,
    "uuid, " + UUID + ", 0x6d92078a82464ba4ae5b76104861e7dc",
    "text, Zoë, Zoe\u0308",
    "text, p1, ' \"p1\" '",
    "text \\w+ \\w+, Ada Byron, Ada Byron"
  })
  void theSpellingsOfAnIdAreOnePhoneInReportsAndLists(String kind, String one, String other) {
    PhoneHash hash = madeFor(kind);

    assertThat(List.of(hash.of(other), hash.listed(other), hash.of(asBytes(one))))
        .containsOnly(hash.of(one));
  }

  @ParameterizedTest
  @CsvSource({
    "number BJ, +22997123457, no valid phone number of BJ",
    "number IT, 222011234567890, no valid",
    "number IT, +39347I234567, not one phone number",
    "number IT, +393471234567 ext. 2, not one phone number",
    "number IT, tel:+393471234567;ext=2, not one phone number",
    "number IT, Ada +393471234567, not one phone number",
    "number IT, +39 347 123 4567 2027-01-05, no valid",
    "number IT, 3471234567/3481234567, no valid",
    "number IT, '+393471234567,1', not one phone number",
    "number IT, +39347123456 1, second value",
    "number AT, 0664 1234567 12, second value",
    "number AT, 0664 1234567 (2), second value",
    "number HK, 0081 90 1617 7469, either of two",
    "number US, 1-800-FLOWERS, not one phone number",
    "imsi, 222011234567890F, not one IMSI",
    "imsi, 222011234567890222011234567891, not one IMSI",
    "imsi, 22201123456789, not one IMSI",
    "imsi, +393471234567, not one IMSI",
    "imsi, 860123456789012, no country",
    "imei, 352099001761482, check digit",
    "imei, 13331001234567, leading 0",
    "imei, 2 352099001761481, not one IMEI",
    "uuid, idfa:" + UUID + ", not one UUID",
    "uuid, b'" + UUID + "', not one UUID",
    "uuid, " + UUID + "_1, not one UUID",
    "uuid, {00000000-0000-0000-0000-000000000000}, placeholder",
    "text, p1 2027-01-05, not one id",
    "text, p1;yes, not one id",
    "text, “p1”, not one id",
    "text, p–1, not one id",
    "text u\\d+, idfa:u17, id-pattern",
    "text u\\d+, U17, id-pattern",
    "text, 0x4e554c4c, placeholder",
    "unstated, ' ', missing",
    "unstated, '\"NULL\"', placeholder",
    "unstated, \\N, placeholder",
    "unstated, 000000000000000, placeholder",
    "unstated, #VALUE!, error value",
    "unstated, '1,01E+12', exponent",
    "unstated, 1e+15, exponent",
    "unstated, 12345678901234568.0, too long to be exact",
    "unstated, Zo\uFFFD, not UTF-8"
  })
  void anythingElseIsRefusedInBoth(String kind, String text, String cause) {
    PhoneHash hash = madeFor(kind);

    assertThatExceptionOfType(InvalidIdException.class)
        .isThrownBy(() -> hash.of(text))
        .withMessageContaining(cause);
    assertThatExceptionOfType(InvalidIdException.class).isThrownBy(() -> hash.listed(text));
  }

  @Test
  void aRoamerInBrazilIsOnePhoneWithOrWithoutItsPlus() {
    PhoneHash hash = madeFor("number BR");

    assertThat(hash.of("4791234567")).isEqualTo(hash.listed("+4791234567"));
  }

  @Test
  void aGaboneseNumberIsOnePhoneInItsNationalForm() {
    PhoneHash hash = madeFor("number GA");

    assertThat(hash.of("06 19 76 24")).isEqualTo(hash.listed("+2416197624"));
  }

  @ParameterizedTest
  @CsvSource({"6, '', 5993181806, +5993181806", "5, MX, 14413701235, +14413701235"})
  void underAnOlderKeyALineCoversBothReadings(
      int version, String country, String line, String reported) {
    PhoneHash hash = upgraded(version, country, "number MX");
    List<Long> listed = new ArrayList<>();

    hash.listed(line, listed::add);

    assertThat(listed).contains(hash.of(reported)).hasSize(2);
  }

  @Test
  void idsThatOnlyLookAlikeStayApart() {
    assertThat(List.of("007", "7", "ab12", "AB12", "3-17", "31-7", "+3471234567", "3471234567"))
        .map(madeFor("text")::of)
        .doesNotHaveDuplicates();
    assertThat(
            List.of(
                "+55 51 96123 4567", "+55 31 96123 4567", "+33 6 12 34 56 78", "+31 6 12345678"))
        .map(madeFor("number BR")::of)
        .doesNotHaveDuplicates();
    assertThat(List.of("352099001761481", "352099001761482"))
        .map(madeFor("imsi")::of)
        .doesNotHaveDuplicates();
  }

  /** The last column is the text that release 0.6.0 hashes, under a key of that version. */
  @ParameterizedTest
  @CsvSource({
    "6, IT, number IT, +39 347 123 4567, 3471234567",
    "6, IT, number IT, 3471234567, 3471234567",
    "6, IT, number IT, sip:393471234567@ims.example, 3471234567",
    "6, IT, number IT, 02 1234 5678, 212345678",
    "6, IT, number IT, 00447400123456, 447400123456",
    "6, US, number US, 011 44 7400 123456, 447400123456",
    "6, QA, number QA, +97439033551, 3933551",
    "6, MX, number MX, +52 1 55 1234 5601, 5512345601",
    "5, IT, number IT, tel:+39-347-1234567, 3471234567",
    "6, '', number IT, +393471234567, 3471234567",
    "6, '', number IT, +447400123456, 7400123456",
    "6, '', number IT, +390212345678, 390212345678",
    "6, '', imsi, imsi-222011234567890, 222011234567890",
    "6, '', imei, 35-209900-176148-1, 352099001761481",
    "6, '', text \\d{14}, 35209900176148, 35209900176148",
    "6, '', uuid, {6D92078A-8246-4BA4-AE5B-76104861E7DC}, 6d92078a82464ba4ae5b76104861e7dc",
    "6, '', text, AA:BB:CC:00:11:2F, aabbcc00112f",
    "6, '', text, 0x7031, p1",
    "6, '', text, 0x393471334567, 3471334567",
    "6, '', text, phone-1234567890, phone-1234567890",
    "6, '', text, 192.168.100.111, 192.168.100.111",
    "5, '', text, aB3, aB3",
    "5, '', text, 3-17, 3-17",
    "5, '', text, 007, 7",
    "6, '', unstated, +1 (555) 010-0, 15550100",
    "6, '', unstated, '15,550,100.0', 15550100",
    "6, '', unstated, 0015550100, 15550100",
    "6, '', unstated, Ada Byron, Ada Byron"
  })
  void neitherAnUpgradeNorStatingTheKindChangesAHash(
      int version, String country, String kind, String text, String hashed) {
    long earlier = Hashing.sipHash24(0, 0).hashString(hashed, UTF_8).asLong();

    assertThat(upgraded(version, country, "unstated").of(text)).isEqualTo(earlier);
    assertThat(upgraded(version, country, kind).of(text)).isEqualTo(earlier);
    assertThat(upgraded(version, country, kind).listed(text)).isEqualTo(earlier);
  }

  @ParameterizedTest
  @CsvSource({
    "6, TT, number TT, +18683481679, 348-1679",
    "6, QA, number QA, +97439033551, 39033551",
    "6, '', number RU, +79123456789, 89123456789",
    "6, '', number IT, +390212345678, 0212345678",
    "6, '', imei, 352099001761481, 35209900176148",
    "5, MX, number MX, +525512345601, +5215512345601",
    "5, IT, number IT, +393471234567, sip:393471234567@ims.example"
  })
  void aSpellingThatAnOlderKeyHashesApartIsNeverSentButMayBeListed(
      int version, String country, String kind, String plain, String other) {
    PhoneHash hash = upgraded(version, country, kind);

    assertThatExceptionOfType(InvalidIdException.class)
        .isThrownBy(() -> hash.of(other))
        .withMessageContaining("cert rotate");
    assertThat(hash.listed(other)).isEqualTo(hash.of(plain));
  }

  /** A key has the bytes that version 7 stores. The last column is the text that it hashes. */
  @ParameterizedTest
  @CsvSource({
    "number IT, +39 347 123 4567, 3471234567",
    "number IT, 00447400123456, 447400123456",
    "imsi, imsi-222011234567890, 222011234567890",
    "imei, 35209900176148, 352099001761481",
    "uuid, {6D92078A-8246-4BA4-AE5B-76104861E7DC}, 6d92078a82464ba4ae5b76104861e7dc",
    "text, 007aB, 007aB"
  })
  void aStoredKeyOfAKindKeepsItsHashes(String kind, String text, String hashed) {
    byte[] key = ("\0".repeat(16) + "\3" + kind).getBytes(UTF_8);

    assertThat(new PhoneHash(key, "", IdKind.UNSTATED).of(text))
        .isEqualTo(Hashing.sipHash24(0, 0).hashString(hashed, UTF_8).asLong());
  }

  @Test
  void aKeyKeepsTheKindThatItWasMadeFor() {
    byte[] key = PhoneKey.of(new byte[16], IdKind.FIRST_VERSION, IdKind.parse("imei"));
    PhoneHash restated = new PhoneHash(key, "", IdKind.parse("text"));

    assertThat(new PhoneHash(key, "", IdKind.UNSTATED).kind()).hasToString("imei");
    assertThat(restated.of("35209900176148")).isEqualTo(madeFor("imei").of("352099001761481"));
    assertThatExceptionOfType(InvalidIdException.class)
        .isThrownBy(() -> restated.of("p1"))
        .withMessageContaining("cert rotate");
  }

  private static PhoneHash madeFor(String kind) {
    IdKind ids = IdKind.parse(kind);
    return new PhoneHash(PhoneKey.of(new byte[16], IdKind.FIRST_VERSION, ids), ids.country(), ids);
  }

  private static PhoneHash upgraded(int version, String country, String kind) {
    byte[] secret = new byte[16];
    return new PhoneHash(
        version < 6 ? secret : PhoneKey.of(secret, version, IdKind.UNSTATED),
        country,
        IdKind.parse(kind));
  }

  private static String asBytes(String text) {
    return "0x" + HexFormat.of().formatHex(text.getBytes(UTF_8));
  }
}
