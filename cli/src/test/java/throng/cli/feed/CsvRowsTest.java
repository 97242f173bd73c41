package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.input.CsvRow;
import throng.testkit.RandomTexts;

class CsvRowsTest {
  private final RandomTexts texts = new RandomTexts();

  @ParameterizedTest
  @ValueSource(chars = {',', ';', '\t'})
  void rowsAndTheirLinesAreThoseOfTheParserAlone(char separator) {
    for (int i = 0; i < 5000; i++) {
      StringBuilder csv = new StringBuilder();
      String ending = texts.mostly(texts.anyOf("\n", "\r\n"), "\r");
      for (int row = texts.under(i % 100 == 0 ? 2000 : 12); row > 0; row--) {
        for (int field = texts.under(5); field > 0; field--) {
          String plain = texts.made("a1 #é", 6);
          String quoted = '"' + texts.made("a,;\t ", 3) + '"';
          csv.append(
              texts.mostly(
                  texts.anyOf(plain, quoted), "\"a\"\"b\"", "a\"b", "\"a\nb\r\n\"", " " + quoted));
          csv.append(field > 1 ? separator : "");
        }
        csv.append(row > 1 ? ending : texts.anyOf(ending, ""));
      }
      String text = texts.damaged(csv.toString(), "\"\r\n ,");
      assertThat(cut(text, separator, i % 2 == 0 ? 40 : 1 << 20))
          .as(text)
          .isEqualTo(parsed(text, separator));
    }
  }

  private List<Object> cut(String text, char separator, int mostAtOnce) {
    CsvRows input =
        new CsvRows(
            new StringReader(text) {
              @Override
              public int read(char[] into, int offset, int length) throws IOException {
                return super.read(into, offset, Math.min(length, 1 + texts.under(mostAtOnce)));
              }
            },
            separator);
    List<Object> rows = new ArrayList<>();
    try {
      for (CsvRow row = input.next(); row != null; row = input.next()) {
        rows.add(List.of(input.line(), row.fields(), row.hasLineBreak()));
      }
    } catch (CsvParseException e) {
      rows.add("not CSV");
    }
    return rows;
  }

  private static List<Object> parsed(String text, char separator) {
    List<Object> rows = new ArrayList<>();
    try {
      for (CsvRecord row :
          Header.parser(separator)
              .trimWhitespacesAroundQuotes(true)
              .skipEmptyLines(false)
              .ofCsvRecord(new StringReader(text))) {
        boolean broken = String.join("", row.getFields()).matches("(?s).*[\r\n].*");
        rows.add(List.of(row.getStartingLineNumber(), row.getFields(), broken));
      }
    } catch (CsvParseException e) {
      rows.add("not CSV");
    }
    return rows;
  }
}
