package throng.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.client.SpellingsTest.KEY;
import static throng.client.SpellingsTest.OLD_KEY;
import static throng.client.SpellingsTest.asBytes;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OptOutCheckTest {
  static final String NUMBER = "+393471234567";
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeptHashIsExcludedOnceItsPhoneIsListedInAnotherSpelling(boolean upgraded)
      throws IOException {
    OptOutCheck check = new OptOutCheck(new PhoneHash(upgraded ? OLD_KEY : KEY, ""));
    AtomicReference<OptOutNames> list = new AtomicReference<>(names(""));
    LongPredicate listed = check.add(list::get, list::get);
    List<Long> phones =
        Stream.of("sip:393471234567@ims", "(+39) 347 1234567", asBytes(NUMBER), "0x4a6b4c6d")
            .map(check::phone)
            .toList();
    assertThat(phones).noneMatch(listed::test);

    list.set(names(NUMBER + "\n4A6B4C6D"));

    assertThat(phones).allMatch(listed::test);
    assertThat(listed.test(check.phone("sip:393471234568@ims"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "222011234567890",
        "6d92078a-8246-4ba4-ae5b-76104861e7dc",
        "u17",
        "no/393471234568"
      })
  void aNameOfAKindThatNoListHasIsInvalid(String name) throws IOException {
    assertThat(check(NUMBER).phone(name)).isEqualTo(Feed.NO_PHONE);

    assertThat(check("").phone(name)).isNotEqualTo(Feed.NO_PHONE);
    assertThat(check(NUMBER, name.replace('7', '5')).phone(name)).isNotEqualTo(Feed.NO_PHONE);
  }

  @Test
  void aTextAroundAListedNumberIsInvalid() throws IOException {
    assertThat(check(NUMBER + "\nu17").phone("no/393471234567")).isEqualTo(Feed.NO_PHONE);
  }

  @Test
  void idsOfOneSchemeCanAllBeListedAndEachChecksTheOthers() throws IOException {
    List<Supplier<String>> schemes =
        List.of(
            () -> "p" + random.nextInt(20_000_000),
            () -> "c" + random.nextInt(20_000_000),
            () -> "phone-" + random.nextInt(3_000_000),
            () -> String.valueOf(random.nextInt(20_000_000)),
            () -> String.valueOf(random.nextLong()),
            () -> "+39 347 %03d %04d".formatted(random.nextInt(1000), random.nextInt(10_000)),
            () -> "07700 900%03d".formatted(random.nextInt(1000)),
            () -> Integer.toHexString(random.nextInt() | Integer.MIN_VALUE),
            () -> new UUID(random.nextLong(), random.nextLong()).toString(),
            () -> HexFormat.ofDelimiter(":").formatHex(bytes(6)),
            () -> HexFormat.of().formatHex(bytes(8)),
            () -> "0x" + HexFormat.of().formatHex(bytes(4)),
            () -> Base64.getEncoder().encodeToString(bytes(16)));
    for (Supplier<String> scheme : schemes) {
      List<String> ids = Stream.generate(scheme).limit(3000).toList();
      assertThat(names(String.join("\n", ids)).phones.size()).isGreaterThan(900);
      OptOutCheck check = check(ids.get(0));
      assertThat(ids).filteredOn(id -> check.phone(id) == Feed.NO_PHONE).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sip:393471234567@ims", "+5215512345001", "0x4a6b4c6d", NUMBER})
  void aHashFromAnotherFeedIsExcludedIfItsNameIsListed(String name) throws IOException {
    for (byte[] key : List.of(OLD_KEY, KEY)) {
      PhoneHash hash = new PhoneHash(key, "");
      OptOutNames list = names(name, hash);

      assertThat(new OptOutCheck(hash).add(() -> list, () -> list)).accepts(hash.of(name));
      assertThat(list.phones.size()).isOne();
      assertThat(list.matches()).isOne();
    }
  }

  @Test
  @ExpectedToFail("leak-26: under an old key, another process's hash of a SIP address is missed")
  void aHashFromAnotherFeedIsExcludedIfAnotherSpellingIsListed() throws IOException {
    PhoneHash hash = new PhoneHash(OLD_KEY, "");
    OptOutNames list = names(NUMBER, hash);

    assertThat(new OptOutCheck(hash).add(() -> list, () -> list))
        .accepts(hash.of("sip:393471234567@ims"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "IT | +393471234560 1",
        "IT | +39 347 123 4560 1",
        "IT | +393471234560 (2)",
        "IT | \"3471234560-1\"",
        "DE | 01712345678 1",
        "EE | 512 3640 1",
        "EE | 512 3640 (2)",
        "DE | 0171 2345678 1",
        "AT | 0664 1234567 12",
        "AT | 0664 123 45 67 (12)",
        "'' | 1. 3471234567",
        "'' | 2) 347 123 4567",
        "IT | \"+393471234560,1\"",
        "IT | \"3471234560,12\"",
        "IT | \"3471234560/3471234561\"",
        "IT | 34712345603471234561",
        "GB | 0740012345607400123457",
        "US | 20255501422025550143",
        "'' | 393471234560393471234561"
      })
  void aNumberWithMoreIsRefusedWhereNumbersVaryInLength(String country, String line) {
    assertThatThrownBy(() -> names(NUMBER + "\n" + line, new PhoneHash(KEY, country)))
        .hasMessageStartingWith("line 2 ");
  }

  @Test
  void aNationalNumberWithMoreDigitsIsRefusedWithNoCountry() {
    assertThat(List.of("2 3471234560", "34712345603471234561"))
        .allSatisfy(line -> assertThatThrownBy(() -> names(NUMBER + "\n" + line)));
  }

  @Test
  void aValueThatLooksLikeALastGroupIsRefused() {
    assertThatThrownBy(() -> names("0812-342-506 12", new PhoneHash(KEY, "ID")));
  }

  @ParameterizedTest
  @CsvSource({
    "AT, 0664 123 45 67",
    "AT, +43 664 1234 567",
    "DE, 0171 2345 6789",
    "FI, 040 123 45 67",
    "ID, 0812-345-678-90",
    "US, 1 2025550142",
    "IT, '\"3,471,234,567\"'",
    "IT, '\"3471234567,0\"'"
  })
  void oneNumberInUsualGroupsIsListed(String country, String line) throws IOException {
    PhoneHash hash = new PhoneHash(KEY, country);

    assertThat(names(line, hash).excludes(hash.of(line))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "222011234500000_490154203230000",
        "222011234500000:490154203230000",
        "393471234560_490154203230000",
        "100234000-01",
        "6d92078a-8246-4ba4-ae5b-76104861e7dc_1"
      })
  void anIdOfTwoPartsCanBeListedInQuotes(String id) throws IOException {
    for (String country : List.of("", "IT", "DE")) {
      PhoneHash hash = new PhoneHash(KEY, country);

      assertThat(names(NUMBER + "\n\"" + id + '"', hash).excludes(hash.of(id))).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "IT", "DE", "DK", "IN", "MX"})
  void randomIdsThatLookLikeNumbersByChanceRefuseNoList(String country) throws IOException {
    List<Supplier<String>> schemes =
        List.of(
            () -> Long.toString(random.nextLong(1L << 41), 36),
            () -> Long.toUnsignedString(random.nextLong()));
    for (Supplier<String> scheme : schemes) {
      String ids = Stream.generate(scheme).limit(5000).collect(joining("\n"));
      String list = "20481234\n" + ids + (ids.contains("z") ? "\nz2048123" : "");
      PhoneHash hash = new PhoneHash(KEY, country);

      assertThat(names(list, hash).phones.size()).isGreaterThan(5000);
      assertThatThrownBy(() -> names("A:2048123\n" + list, hash)).hasMessageStartingWith("line 1 ");
    }
  }

  @Test
  void aNumberWithAValueBesideItIsRefusedOrExcludedInEveryCountry() throws IOException {
    PhoneNumberUtil library = PhoneNumberUtil.getInstance();
    List<String> counted = new ArrayList<>();
    for (String country : library.getSupportedRegions()) {
      PhoneNumber example = library.getExampleNumberForType(country, PhoneNumberType.MOBILE);
      if (example == null || library.getNationalSignificantNumber(example).length() < 7) {
        continue;
      }
      PhoneHash hash = new PhoneHash(KEY, country);
      for (PhoneNumberFormat format : PhoneNumberFormat.values()) {
        String number = library.format(example, format);
        for (String form : List.of("%s 1", "%s 12", "%s 123", "%s 1 2", "2 %s", "41 %s")) {
          String line = form.formatted(number);
          if (OptOutLine.fault(line, NameKinds.of(line, country), false, country).isEmpty()
              && !names(line, hash).excludes(hash.of(number))) {
            counted.add(country + " " + line);
          }
        }
      }
    }
    assertThat(counted).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "347 123 4560 1, +393471234560",
    "2 347 123 4560, +393471234560",
    "+44 7700 900123, 07700 900123",
    "447700900123, 7700900123",
    "07700 900123, +447700900123",
    "01 23 45 67 89, sip:33123456789@ims",
    "+39 02 1234 5678, 0212345678"
  })
  void aNumberIsExcludedInEachReadingWithNoCountry(String line, String name) throws IOException {
    for (byte[] key : List.of(OLD_KEY, KEY)) {
      OptOutCheck check = new OptOutCheck(new PhoneHash(key, ""));
      OptOutNames list = names(line, check.hash);

      assertThat(check.add(() -> list, () -> list)).accepts(check.phone(name));
      assertThat(list.phones.size()).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', 31 96123 4567, 32 96123 4567",
    "'', +44 7700 900123, +90 770 090 0123",
    "IT, +1 347 223 4567, 347 223 4567",
    "IT, 001 347 223 4567, 347 223 4567",
    "IT, 222011234567898, 222011234567890",
    "IT, 352099001761481, 352099001761499",
    "FI, 040 5012345, 050 12345"
  })
  void aLineLeavesOutNoOtherSubscriber(String country, String line, String other)
      throws IOException {
    OptOutCheck check = new OptOutCheck(new PhoneHash(KEY, country));
    OptOutNames list = names(line, check.hash);

    assertThat(check.add(() -> list, () -> list)).rejects(check.phone(other));
  }

  @Test
  void aWordMayStillBeAName() throws IOException {
    assertThat(names("ann\n" + NUMBER).excludes(new PhoneHash(KEY, "").of("ann"))).isTrue();
    assertThat(check("ann").phone(NUMBER)).isEqualTo(Feed.NO_PHONE);
    assertThat(check(NUMBER + "\nnobody").phone("bob")).isNotEqualTo(Feed.NO_PHONE);
  }

  @Test
  void aNumberIsExcludedWithAndWithoutItsCountrysCode() throws IOException {
    OptOutCheck check = new OptOutCheck(new PhoneHash(KEY, ""));
    OptOutNames list = names("+49 30 123456\n011 15 2345 6789");

    assertThat(check.add(() -> list, () -> list))
        .accepts(check.phone("030123456"), check.phone("+5491123456789"));
  }

  @Test
  void soIsAKeptHashThatIsListedLater() throws IOException {
    OptOutCheck check = new OptOutCheck(new PhoneHash(KEY, ""));
    AtomicReference<OptOutNames> list = new AtomicReference<>(names(NUMBER));
    LongPredicate listed = check.add(list::get, list::get);
    long kept = check.phone("+447700900001");

    list.set(names("07700 900001"));

    assertThat(listed).accepts(kept);
  }

  @Test
  void everyCountrysNumbersMeetTheirOptOutsInEitherFormWithNoCountry() throws IOException {
    PhoneNumberUtil library = PhoneNumberUtil.getInstance();
    List<String> counted = new ArrayList<>();
    for (String country : library.getSupportedRegions()) {
      for (PhoneNumberType type : List.of(PhoneNumberType.MOBILE, PhoneNumberType.FIXED_LINE)) {
        PhoneNumber number = library.getExampleNumberForType(country, type);
        if (number == null) {
          continue;
        }
        List<String> forms =
            List.of(
                library.format(number, PhoneNumberFormat.E164),
                Spellings.DIGIT.retainFrom(library.format(number, PhoneNumberFormat.NATIONAL)));
        for (byte[] key : List.of(OLD_KEY, KEY)) {
          for (int listed = 0; listed < 2; listed++) {
            OptOutCheck check = new OptOutCheck(new PhoneHash(key, ""));
            AtomicReference<OptOutNames> list = new AtomicReference<>(names(""));
            LongPredicate excluded = check.add(list::get, list::get);
            long kept = check.phone(forms.get(1 - listed));
            list.set(names(forms.get(listed), check.hash));
            if (!excluded.test(kept)) {
              counted.add(country + " " + forms.get(listed));
            }
          }
        }
      }
    }
    assertThat(counted).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "MX, 55 1234 5601, +5215512345601",
    "MX, +525512345601, 044 55 1234 5601",
    "'', +525512345601, 5215512345601",
    "AR, 011 15 2345 6789, +541123456789",
    "'', +5491123456789, 541123456789",
    "US, +55 31 96123 4567, +553161234567",
    "AU, +44 7400 123401, 0011 44 7400 123401"
  })
  void aHashFromAnotherProcessIsExcludedInAnyDiallingForm(String country, String line, String name)
      throws IOException {
    PhoneHash hash = new PhoneHash(OLD_KEY, country);
    OptOutNames list = names(line, hash);

    assertThat(new OptOutCheck(hash).add(() -> list, () -> list))
        .accepts(new PhoneHash(OLD_KEY, country).of(name));
  }

  @Test
  void aHashThatIsKeptOverAReconnectIsExcludedInAnySpelling() throws IOException {
    OptOutCheck first = OptOutCheck.shared(new PhoneHash(OLD_KEY, ""));
    OptOutNames empty = names("");
    first.add(() -> empty, () -> empty);
    OptOutCheck second = OptOutCheck.shared(new PhoneHash(OLD_KEY, ""));
    OptOutNames list = names(NUMBER + "\n07700 900001", second.hash);

    assertThat(second.add(() -> list, () -> list))
        .accepts(first.phone("sip:393471234567@ims"), first.phone("+447700900001"))
        .rejects(first.phone("sip:393471234568@ims"), first.phone("+447700900002"));
  }

  @ParameterizedTest
  @CsvSource({
    "490154203237518, 49015420323751",
    "490154203237518, 490154203237510",
    "490154203237518, 4901542032375107",
    "35-209900-176148-1, 3520990017614823",
    "3520990017614822, 3520990017614823",
    "013327001234568, 01332700123456",
    "222011234567890, 6222011234567890@nai.epc.mnc001.mcc222.3gppnetwork.org",
    "222011234567890, 1222011234567890@wlan.mnc001.mcc222.3gppnetwork.org",
    "+393471234567, 0x934317325476",
    "3471234567, 0x91934317325476",
    "222011234567890, 0x22021132547698f0",
    "352099001761481, 0x5302990071168432"
  })
  void anIdMeetsItsOptOutInTheFormsThatNetworksSignal(String one, String other) throws IOException {
    for (byte[] key : List.of(OLD_KEY, KEY)) {
      for (String country : List.of("", "IT")) {
        for (List<String> pair : List.of(List.of(one, other), List.of(other, one))) {
          OptOutCheck check = new OptOutCheck(new PhoneHash(key, country));
          OptOutNames list = names(pair.get(0), check.hash);

          assertThat(check.add(() -> list, () -> list)).accepts(check.phone(pair.get(1)));
        }
      }
    }
  }

  @Test
  @ExpectedToFail("leak-26: with no country, another process's hash can miss a national number")
  void aHashFromAnotherProcessMeetsItsNationalForm() throws IOException {
    PhoneHash hash = new PhoneHash(KEY, "");
    OptOutNames list = names("07700 900001", hash);

    assertThat(new OptOutCheck(hash).add(() -> list, () -> list)).accepts(hash.of("+447700900001"));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  static OptOutCheck check(String... lists) throws IOException {
    OptOutCheck check = new OptOutCheck(new PhoneHash(KEY, ""));
    for (String list : lists) {
      OptOutNames names = names(list);
      check.add(() -> names, () -> names);
    }
    return check;
  }

  static OptOutNames names(String text) throws IOException {
    return names(text, new PhoneHash(KEY, ""));
  }

  static OptOutNames names(String text, PhoneHash hash) throws IOException {
    OptOutFile file =
        OptOutFile.read(
            new ByteArrayInputStream(text.getBytes(UTF_8)), hash, false, 10_000, () -> {});
    return new OptOutNames(file.phones(), file.aliases(), file.kinds());
  }
}
