package throng.kafka.format;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.client.input.CsvRow;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;

/** Reads one line of CSV, by a header that the user gives. */
final class CsvDecoder implements Decoder {
  private static final List<String> DEFAULT_HEADERS =
      List.of(
          "phone,time,lat,lon",
          "phone,time,lat,lon,speed,heading",
          "phone,time,lat,lon,speed,heading,accuracy");

  private static final List<ReportField> FIELDS = List.of(ReportField.values());

  private final Values values;
  private final CsvReader.CsvReaderBuilder parser;
  private final CsvRow.Cutter cutter;
  private final Map<Integer, Mapping> byWidth = new TreeMap<>();

  /** With no header, a line's width says which of the usual columns it has. */
  CsvDecoder(@Nullable String header, Choices choices, Values values, Consumer<String> notes) {
    this.values = values;
    List<String> usual = choices.cells() == null ? DEFAULT_HEADERS : List.of("phone,time,cell");
    List<String> headers = header == null ? usual : List.of(header);
    char separator =
        Collections.max(
            ReportLayout.SEPARATORS,
            Comparator.comparingInt(each -> CharMatcher.is(each).countIn(headers.get(0))));
    cutter = new CsvRow.Cutter(separator);
    parser =
        CsvReader.builder()
            .fieldSeparator(separator)
            .trimWhitespacesAroundQuotes(true)
            .allowExtraFields(true)
            .allowMissingFields(true);
    for (String line : headers) {
      List<String> names =
          parser.ofSingleCsvRecord(line).getFields().stream().map(String::strip).toList();
      byWidth.put(
          names.size(),
          Mapping.fixed(
              "the property 'header'", names, choices, header == null ? note -> {} : notes));
    }
  }

  @Override
  public void decode(byte[] bytes, int from) {
    String text = new String(bytes, from, bytes.length - from, StandardCharsets.UTF_8);
    cutter.turnTo(text);
    CsvRow plain = cutter.cut(0);
    CsvRow line = plain != null && cutter.end() >= text.length() - 1 ? plain : parse(text);
    if (line == null) {
      return;
    }
    Mapping mapping = byWidth.get(line.size());
    if (mapping == null) {
      values.fail(
          "it has "
              + line.size()
              + " fields, not "
              + Joiner.on(" or ").join(byWidth.keySet())
              + "; name them in the property 'header'");
      return;
    }
    for (ReportField field : FIELDS) {
      if (mapping.layout.has(field)) {
        values.slot(field).set(line.field(mapping.layout.index(field)));
      }
    }
    values.finish(mapping);
  }

  /** Null if the text has no line that can be read. */
  private @Nullable CsvRow parse(String text) {
    try {
      Iterator<CsvRecord> lines = parser.ofCsvRecord(text).iterator();
      if (!lines.hasNext()) {
        values.fail("it is empty");
        return null;
      }
      CsvRecord line = lines.next();
      if (lines.hasNext()) {
        values.fail("it has several lines; a record holds one report");
      }
      return CsvRow.of(line.getFields());
    } catch (CsvParseException e) {
      values.fail("it is not CSV: it has a stray quote, or is too long");
      return null;
    }
  }
}
