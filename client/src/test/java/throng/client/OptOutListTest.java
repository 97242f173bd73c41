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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OptOutListTest {
  private static final PhoneHash HASH = new PhoneHash(new byte[16], "GB");
  private static final String NUMBER = "+447400123456";

  private final List<String> notes = new ArrayList<>();
  private Path file;
  private OptOutList list;

  @BeforeEach
  void create(@TempDir Path folder) {
    file = folder.resolve("opt-outs.txt");
    list = new OptOutList(file, HASH, notes::add);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "447400123456",
        "\uFEFF07400 123456\r\n",
        "phone\r\"+44 (0)7400 123456\"\r",
        "# asked in May, by post\n\nNULL\n  0044 7400-123456\t\n",
        "447400123456.0\n",
        "+44 7400123456\n",
        "\u202A+44\u00A07400\u2011123456\u202C\n",
        "＋４４７４００１２３４５６\n",
        "sip:+447400123456@ims.example.org\n",
        "\"sip:+447400123456@ims.example.org;user=phone\"\n",
        "msisdn-447400123456\n",
        "tel:+44-7400-123456\n"
      })
  void aPhoneIsListedInAnySpelling(String text) throws IOException {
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
        "4.474E+11",
        "4\0004\0007\000"
      })
  void aLineThatWouldMatchNoPhoneIsRefusedByItsNumberAlone(String line) throws IOException {
    write("a\n" + line + "\n");

    assertThat(list.problem().orElseThrow()).contains("line 2 ").doesNotContain("123456");
    assertThat(list.phones()).isEmpty();
  }

  @Test
  void aFirstListWithNoMarkOfItsEndIsRefused() throws IOException {
    write(NUMBER + "\n");
    assertThat(list.problem()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "# exported today\n", "MSISDN\n", "# begin\na\n"})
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

    assertThat(list.phones()).isEmpty();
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
  void namesAreTakenFromAListThatNeverRests() throws IOException {
    write("# end\n");
    for (int i = 0; i < 5; i++) {
      Files.writeString(file, "p" + i + "\n", APPEND);
      poll(1);
    }

    assertThat(listed("p0", "p4")).hasSize(2);
  }

  @Test
  void aListMayBeMissingForAMomentButThenNothingIsSentUntilItIsBack() throws IOException {
    write("a\n# end\n");
    Files.delete(file);
    poll(2);
    assertThat(listed("a", "b")).containsExactly("a");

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
        .allMatch(i -> list.contains(HASH.of("p" + i)) == (i % 2 == 0));

    write(names + "a,b\r\n");
    assertThat(list.problem().orElseThrow()).contains("line 100001 ");
    byte[] bytes = names.getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() -> OptOutFile.read(new ByteArrayInputStream(bytes), HASH, false, 99_999))
        .hasMessageContaining("over 99999 names");
  }

  private void write(String text) throws IOException {
    Files.writeString(file, text);
    poll(8);
  }

  private void poll(int times) {
    IntStream.range(0, times).forEach(i -> list.poll(0));
  }

  private List<String> listed(String... names) {
    return Stream.of(names).filter(name -> list.contains(HASH.of(name))).toList();
  }
}
