package throng.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.SpellingsTest.KEY;
import static throng.client.SpellingsTest.OLD_KEY;
import static throng.client.SpellingsTest.asBytes;

import java.io.ByteArrayInputStream;
import java.io.IOException;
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
import org.junit.jupiter.params.provider.ValueSource;

class OptOutCheckTest {
  private static final String NUMBER = "+393471234567";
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

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static OptOutCheck check(String... lists) throws IOException {
    OptOutCheck check = new OptOutCheck(new PhoneHash(KEY, ""));
    for (String list : lists) {
      OptOutNames names = names(list);
      check.add(() -> names, () -> names);
    }
    return check;
  }

  private static OptOutNames names(String text) throws IOException {
    OptOutFile file =
        OptOutFile.read(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            new PhoneHash(KEY, ""),
            false,
            10_000,
            () -> {});
    return new OptOutNames(file.phones(), file.kinds());
  }
}
