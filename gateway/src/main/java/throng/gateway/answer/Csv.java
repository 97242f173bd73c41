package throng.gateway.answer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes rows as RFC 4180 has them. A null is an empty cell. */
final class Csv {
  private Csv() {}

  static byte[] write(Stream<? extends List<? extends @Nullable Object>> rows) {
    StringWriter text = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().build(text)) {
      rows.forEachOrdered(row -> csv.writeRecord(Lists.transform(row, Csv::cell)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString().getBytes(UTF_8);
  }

  private static String cell(@Nullable Object value) {
    return value instanceof BigDecimal number
        ? number.toPlainString()
        : Objects.toString(value, "");
  }
}
