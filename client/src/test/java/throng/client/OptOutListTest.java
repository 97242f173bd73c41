package throng.client;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.ids.PhoneHash;
import throng.model.IdKind;
import throng.net.tls.PhoneKey;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class OptOutListTest {
  private static final String NUMBER = "+447400123456";

  private final List<String> notes = new ArrayList<>();
  private final boolean upgraded;
  private PhoneHash hash;
  private long now;
  private Path file;
  private OptOutList list;

  OptOutListTest(boolean upgraded) {
    this.upgraded = upgraded;
    hash = hashOf("text");
  }

  private PhoneHash hashOf(String kind) {
    IdKind ids = IdKind.parse(kind);
    byte[] key = upgraded ? new byte[16] : PhoneKey.of(new byte[16], IdKind.FIRST_VERSION, ids);
    return new PhoneHash(key, ids.country(), ids);
  }

  @BeforeEach
  void create(@TempDir Path folder) {
    file = folder.resolve("opt-outs.txt");
    list = new OptOutList(file, () -> hash, notes::add, () -> now);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "447400123456",
        "\uFEFF07400 123456\r\n",
        "phone\r\"+44 (0)7400 123456\"\r",
        "# asked in May, by post\n\n\"\"\n  0044 7400-123456\t\n",
        "447400123456.0\n",
        "+44 7400123456\n",
        "\u202A+44\u00A07400\u2011123456\u202C\n",
        "＋４４７４００１２３４５６\n",
        "sip:+447400123456@ims.example.org\n",
        "\"sip:+447400123456@ims.example.org;user=phone\"\n",
        "msisdn-447400123456\n",
        "sip:447400123456@ims.example.org;user=phone\n",
        "phone,,\n+447400123456,,\n,,\n# end,,\n",
        "# end of March\n(+44) 7400 / 123456",
        "07400123450\n# end# exported today\n07400123456",
        "tel:+44-7400-123456\n"
      })
  void aPhoneIsListedInAnySpelling(String text) throws IOException {
    hash = hashOf("number GB");
    write(text + "\n# end");

    assertThat(listed(NUMBER, "+447400123457")).containsExactly(NUMBER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "447400123456,2027-01-05",
        "\"447400123456\";\"yes\"",
        "447400123456\tAda",
        "447400123456 2027-01-05",
        "2027-01-05 447400123456",
        "+44 7400 123456 +44 7400 123457",
        "p7400123456 # by post",
        "[\"447400123456\"]",
        "+44 7400 123456 2027-01-05",
        "07400 123456 Ada Byron",
        "07400 123456 (by letter)",
        "07400 123456 07400 123457",
        "07400 123456 / 07400 123457",
        "07400123456/07400123457",
        "+447400123456+447400123457",
        "+447400123456447400123457",
        "\"+44 7400 123456, +44 7400 123457\"",
        "+44 7400 123456 1",
        "17 07400 123456",
        "07400 123456 5.1.27",
        "+447400123456Ada",
        "#+447400123456",
        "#1 (202) 555 0142",
        "sip:+447400123456@ims Ada",
        "tel:+447400123456;+447400123457",
        "550e8400-e29b-41d4-a716-44665544aa0b 2027-01-05",
        "a4:5e:60:c2:11:0f kiosk",
        "p1 p2",
        "#N/A",
        "NULL",
        "Ada:07400123456\n+447400123457",
        "# end+447400123456",
        "# end 447400123456",
        "# endp1",
        "4.474E+11",
        "4\0004\0007\000"
      })
  void aLineThatWouldMatchNoPhoneIsRefusedByItsNumberAlone(String line) throws IOException {
    hash = hashOf("number GB");
    write("+447400123450\n" + line + "\n");

    assertThat(list.problem().orElseThrow()).contains("line 2 ").doesNotContain("123456");
    assertThat(list.current()).isEmpty();
  }

  @Test
  void aFirstListWithNoMarkOfItsEndIsRefused() throws IOException {
    write(NUMBER + "\n");
    assertThat(list.problem()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "\n", "# exported today\n", "MSISDN\n", "# begin\na\n", "a\n# end\nb\n"})
  void aFirstListThatLooksCutOffIsRefused(String text) throws IOException {
    write(text);
    assertThat(list.problem().orElseThrow()).contains("cut off");

    write(text + "# end\n");
    assertThat(list.problem()).isEmpty();
  }

  @Test
  void aFirstListIsNotTakenWhileItGrows() throws IOException {
    Files.writeString(file, "a\n# end\n");
    for (int i = 0; i < 10; i++) {
      Files.writeString(file, "b\n", APPEND);
      poll(4);
    }

    assertThat(list.current()).isEmpty();
  }

  @Test
  void aListThatIsCutOffAnywhereLosesNobody() throws IOException {
    String next = "ann\ncy\nbob\n# end";
    write("ann\nbob\nleft\n# end\n");
    for (int length = 0; length < next.length(); length++) {
      write(next.substring(0, length));
      assertThat(listed("ann", "bob", "left")).as("%d bytes", length).hasSize(3);
    }
    assertThat(notes).last().asString().contains("no longer lists stay out");

    write(next);
    assertThat(listed("ann", "bob", "cy", "left", "an")).containsExactly("ann", "bob", "cy");
  }

  @Test
  void aListIsTakenOnlyOnceTheKindIsStatedAndIsReadAnewWithEachKind() throws IOException {
    hash = hashOf("unstated");
    write("35209900176148\n# end\n");
    assertThat(list.problem().orElseThrow()).contains("throng set ids=");

    hash = hashOf("text");
    poll(8);
    assertThat(listed("35209900176148", "352099001761481")).containsExactly("35209900176148");

    hash = hashOf("imei");
    poll(8);
    assertThat(listed("352099001761481")).hasSize(1);
  }

  @Test
  void namesAreTakenFromAListThatNeverRests() throws IOException {
    write("# end\n");
    for (int i = 0; i < 5; i++) {
      Files.writeString(file, "p" + i + "\n", APPEND);
      poll(1);
    }

    assertThat(listed("p0", "p4")).hasSize(2);
  }

  @Test
  void nothingIsSentWhileAListIsMissingAndAfterAMomentThatIsAProblem() throws IOException {
    write("a\n# end\n");
    Files.delete(file);
    poll(2);
    assertThat(list.current()).isEmpty();
    assertThat(list.problem()).isEmpty();

    poll(10);
    assertThatThrownBy(() -> listed("b"))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("no such file");

    Files.writeString(file, "a\nb\n");
    poll(1);
    assertThat(listed("a", "b")).hasSize(2);
  }

  @Test
  void aLongListIsReadWholeAndItsLinesAreCounted() throws IOException {
    String names =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "p" + 2 * i + "\r\n")
            .collect(Collectors.joining());
    write(names + "# end");
    assertThat(IntStream.range(0, 200_000))
        .allMatch(i -> list.await().excludes(hash.of("p" + i)) == (i % 2 == 0));

    write(names + "a,b\r\n");
    assertThat(list.problem().orElseThrow()).contains("line 100001 ");
    byte[] bytes = names.getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(
            () -> OptOutFile.read(new ByteArrayInputStream(bytes), hash, false, 99_999, () -> {}))
        .hasMessageContaining("over 99999 names");
  }

  @Test
  void afterAPauseTheOldListDoesNotStandForTheFile() throws IOException {
    write("a\n# end\n");
    Files.writeString(file, "a\nb\n# end\n");
    now += 5000;
    assertThat(list.current()).isEmpty();
    poll(1);
    assertThat(list.current()).isEmpty();

    poll(1);
    assertThat(listed("a", "b")).hasSize(2);
  }

  @Test
  void withNoPauseAChangeStopsNoReports() throws IOException {
    write("a\n# end\n");
    Files.writeString(file, "a\nb\n# end\n");
    for (int i = 0; i < 2; i++) {
      poll(1);
      assertThat(list.current()).isPresent();
    }
    assertThat(listed("a", "b")).hasSize(2);
  }

  @Test
  void aBadLineStopsReportsAtItsFirstReading() throws IOException {
    write("a\n# end\n");
    Files.writeString(file, "a\nb\nc,d\n# end\n");
    poll(2);

    assertThat(list.current()).isEmpty();
  }

  @Test
  void saysHowManyNamesHaveMatchedOverAllReadings() throws IOException {
    write("a\nb\n# end\n");
    assertThat(listed("a", "a", "z")).hasSize(2);
    write("a\nb\nc\n# end\n");
    assertThat(listed("c")).hasSize(1);
    poll(250);

    assertThat(notes)
        .filteredOn(note -> note.contains("have reported"))
        .singleElement()
        .asString()
        .startsWith("2 of the 3 phones");
  }

  private void write(String text) throws IOException {
    Files.writeString(file, text);
    poll(8);
  }

  private void poll(int times) {
    for (int i = 0; i < times; i++) {
      now += OptOutList.POLL_MILLIS;
      list.poll();
    }
  }

  private List<String> listed(String... names) {
    return Stream.of(names).filter(name -> list.await().excludes(hash.of(name))).toList();
  }
}
