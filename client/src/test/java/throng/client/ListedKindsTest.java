package throng.client;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.OptOutCheckTest.NUMBER;
import static throng.client.OptOutCheckTest.check;
import static throng.client.OptOutCheckTest.names;
import static throng.client.SpellingsTest.KEY;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListedKindsTest {
  @ParameterizedTest
  @ValueSource(strings = {"# exported 2027-01-09\nMSISDN", "\nphone", "sep=,\nNumber"})
  void aListWithOnlyATitleStopsNoReport(String list) throws IOException {
    assertThat(check(list).phone(NUMBER)).isNotEqualTo(Feed.NO_PHONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Number", "# today\nRufnummer", "sep=,\nphone", "Export\n\nNumero"})
  void aHeadingIsNoKindOfName(String heading) throws IOException {
    assertThat(check(heading + "\n" + NUMBER).phone("sub-x1")).isEqualTo(Feed.NO_PHONE);
  }

  @Test
  void imeisCheckEachOtherThoughSomeBeginWithAZero() throws IOException {
    assertThat(check("35209900176148").phone("01332700123456")).isNotEqualTo(Feed.NO_PHONE);
    assertThat(check("01332700123456").phone("86209900176148")).isNotEqualTo(Feed.NO_PHONE);
  }

  @Test
  void aFooterIsNoKindOfName() throws IOException {
    assertThat(check(NUMBER + "\nTotal").phone("sub-x1")).isEqualTo(Feed.NO_PHONE);
  }

  @ParameterizedTest
  @CsvSource({"Totale, u17", "-----, u17", "Total:1, u17", "TOTAL, bob", "EOF, bob"})
  void noFooterVouchesForAnId(String footer, String id) throws IOException {
    assertThat(check(NUMBER + "\n" + footer).phone(id)).isEqualTo(Feed.NO_PHONE);
  }

  @Test
  void norDoesAFooterWithADigitVouchForAnId() throws IOException {
    assertThat(check(NUMBER + "\nRecords:1").phone("u17")).isEqualTo(Feed.NO_PHONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Records:1", "T000001", "v2.1", "09.01.27", "Zeilen=1", "1"})
  void noHeadingOrFooterVouchesForAnotherKindWhereverItStands(String line) throws IOException {
    for (String name : List.of(NUMBER, "222011234567890", new UUID(-1, -2).toString())) {
      for (String form : List.of("N\nL", "L\nN", "Export7\nN\nL\nN\nL", "\"N\"\n\"L\"")) {
        OptOutCheck check = check(form.replace("N", name).replace("L", line));

        assertThat(check.phone("sub-x1")).isEqualTo(Feed.NO_PHONE);
        assertThat(check.phone("+393481234567") != Feed.NO_PHONE).isEqualTo(name.equals(NUMBER));
      }
    }
  }

  @Test
  void aListOfNumbersAndTextsChecksBoth() throws IOException {
    Random random = new Random(1);
    Supplier<String> id = () -> Long.toUnsignedString(random.nextLong(), 36);
    String many = Stream.generate(id).limit(20).collect(joining("\n"));

    assertThat(
            List.of(
                check(NUMBER + "\nu5").phone("u1700"),
                check("ax1\n2by\nc3z\n3").phone(id.get()),
                check("222011234567890\n".repeat(9) + NUMBER).phone("07400123456"),
                check((NUMBER + "\n").repeat(9) + "222011234567890").phone("310150123456789"),
                check("u5\n17").phone("1700"),
                check(NUMBER + "\n# any text").phone(id.get()),
                check(NUMBER + "\n" + many).phone(id.get())))
        .doesNotContain(Feed.NO_PHONE);
  }

  @ParameterizedTest
  @CsvSource({
    "222011234567890, 2027-01-09, +393481234567",
    "222011234567890, 20270109, 3481234567",
    "222011234567890, 0000001000, 3481234567",
    "222011234567890, 1799510400, 3481234567",
    "+393471234567, 20270109160000, 222011234567890",
    "+393471234567, 20270109160000, 35209900176148",
    "+393471234567, F1000, 6d92078a82464ba4",
    "+393471234567, d41d8cd98f00b204e9800998ecf8427e, 6d92078a-8246-4ba4-ae5b-76104861e7dc"
  })
  void noDateCountOrChecksumVouchesForAnotherKind(String name, String footer, String other)
      throws IOException {
    for (int joined : List.of(1, 12)) {
      OptOutCheck check = new OptOutCheck(new PhoneHash(KEY, "IT"));
      OptOutNames list = names((name + "\n" + footer + "\n").repeat(joined), check.hash);
      check.add(() -> list, () -> list);

      assertThat(check.phone(other)).isEqualTo(Feed.NO_PHONE);
      assertThat(check.phone(name.replace('5', '6'))).isNotEqualTo(Feed.NO_PHONE);
    }
  }
}
