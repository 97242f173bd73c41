package throng.client.cells;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import throng.client.input.Cells.Site;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;

/** One reading of a plan's CSV. A title may stand above its header, and files may be joined. */
final class PlanFile {
  /** While it is read beside the one before, a row takes up to 250 bytes. */
  private static final long MAX_ROWS = Math.min(1 << 27, Runtime.getRuntime().maxMemory() / 400);

  private static final int MAX_TITLE_LINES = 20;
  private static final int MAX_HEADER_CHARS = 1 << 13;
  private static final int BUFFER_BYTES = 1 << 16;

  /** The whole id's key, the cell's alone, its site and its period. */
  private static final int LONGS_A_ROW = 4;

  private final CellPlan.Options options;
  private final LongArrayList rows = new LongArrayList();
  private final Flawed unplaced = new Flawed();
  private final Flawed rangeless = new Flawed();
  private @Nullable PlanRows values;

  /** Some rows that share a flaw. */
  private static final class Flawed {
    long count;
    long firstLine;

    void add(long line) {
      firstLine = count++ == 0 ? line : firstLine;
    }

    void tell(String flaw, Consumer<String> notes) {
      if (count > 0) {
        notes.accept("%s of its rows, the first on line %s, %s".formatted(count, firstLine, flaw));
      }
    }
  }

  private PlanFile(CellPlan.Options options) {
    this.options = options;
  }

  /** Throws an {@link IllegalArgumentException} that names the line, if one can't be read. */
  static CellTable read(Path file, CellPlan.Options options, Consumer<String> notes)
      throws IOException {
    try (InputStream bytes = Files.newInputStream(file);
        BufferedReader text = new BufferedReader(unpacked(file, bytes), BUFFER_BYTES)) {
      PlanFile plan = new PlanFile(options);
      plan.read(text);
      return plan.table(notes);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static Reader unpacked(Path file, InputStream bytes) throws IOException {
    boolean packed = file.toString().endsWith(".gz");
    return new InputStreamReader(packed ? new GZIPInputStream(bytes, BUFFER_BYTES) : bytes, UTF_8);
  }

  /** Passes over any title, to the first line that is a header or one of OpenCelliD's rows. */
  private void read(BufferedReader text) throws IOException {
    text.mark(1);
    if (text.read() != '\uFEFF') {
      text.reset();
    }
    PlanHeader likeliest = new PlanHeader(List.of());
    for (int title = 0; title < MAX_TITLE_LINES; title++) {
      String line = markedLine(text);
      for (char separator : ReportLayout.SEPARATORS) {
        // A title may have quotes anywhere.
        for (CsvRecord row :
            parser(separator).allowExtraCharsAfterClosingQuote(true).ofCsvRecord(line)) {
          PlanHeader header = new PlanHeader(row.getFields());
          if (header.isWhole() || PlanHeader.isOpenCellIdsRow(row.getFields())) {
            text.reset();
            readRows(text, separator, title);
            return;
          }
          likeliest = header.size() > likeliest.size() ? header : likeliest;
        }
      }
    }
    throw new IllegalArgumentException(
        "it is not CSV in UTF-8 with the columns cell_id, lat and lon"
            + (likeliest.size() > 1
                ? ". These names are not known: " + likeliest.listed(false)
                : ""));
  }

  private void readRows(Reader text, char separator, long title) {
    long line = title;
    try {
      for (CsvRecord row : parser(separator).trimWhitespacesAroundQuotes(true).ofCsvRecord(text)) {
        line = title + row.getStartingLineNumber();
        take(row.getFields(), line);
      }
    } catch (CsvParseException e) {
      throw new IllegalArgumentException("a row after line " + line + " has a stray quote", e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("line " + line + ": " + e.getMessage(), e);
    }
  }

  /** The next line, to whose start a reset goes back. Empty if it is too long for a header. */
  private static String markedLine(BufferedReader text) throws IOException {
    char[] start = new char[MAX_HEADER_CHARS];
    text.mark(2 * MAX_HEADER_CHARS);
    int length = text.read(start);
    text.reset();
    boolean ends = length < start.length || new String(start).lines().count() > 1;
    return ends ? Strings.nullToEmpty(text.readLine()) : "";
  }

  private static CsvReader.CsvReaderBuilder parser(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .allowExtraFields(true)
        .allowMissingFields(true);
  }

  private void take(List<String> row, long line) {
    if (isBlankFrom(row, 0)) {
      return;
    }
    if (values == null) {
      boolean headless = PlanHeader.isOpenCellIdsRow(row);
      values = new PlanRows(headless ? PlanHeader.OPEN_CELL_ID : new PlanHeader(row), options);
      if (!headless) {
        return;
      }
    }
    try {
      add(values, row, line);
    } catch (IllegalArgumentException e) {
      PlanHeader next = new PlanHeader(row);
      if (!next.isWhole() || !next.parts.equals(values.header.parts)) {
        throw e;
      }
      values = new PlanRows(next, options);
    }
  }

  private void add(PlanRows reader, List<String> row, long line) {
    PlanHeader header = reader.header;
    if (row.size() < header.width || !isBlankFrom(row, header.size())) {
      throw new IllegalArgumentException(
          "it has %s fields, and the header %s".formatted(row.size(), header.size()));
    }
    for (int i = 0; i < row.size(); i++) {
      checkArgument(
          row.get(i).indexOf('\n') < 0 || row.get(i).lines().noneMatch(part -> isRow(part, header)),
          "it opens a quote that takes in the rows below it");
    }
    Site site = reader.site(row);
    String id = reader.id(row);
    if (site == null || id.isEmpty()) {
      unplaced.add(line);
      return;
    }
    if (Double.isInfinite(site.accuracy())) {
      rangeless.add(line);
    }
    long period = reader.period(row);
    checkArgument(
        rows.size() < MAX_ROWS * LONGS_A_ROW,
        "it has over %s cells. Keep only those of your network, or give the feed 400 MB of heap for each million",
        MAX_ROWS);
    rows.add(CellIds.key(reader.groupsBeforeId(row), id));
    rows.add(header.parts.isEmpty() ? 0 : CellIds.key(id));
    rows.add(CellTable.site(site));
    rows.add(period);
  }

  private static boolean isRow(String line, PlanHeader header) {
    return ReportLayout.SEPARATORS.stream()
        .anyMatch(mark -> line.chars().filter(c -> c == mark).count() >= header.size() - 1);
  }

  private static boolean isBlankFrom(List<String> row, int first) {
    for (int i = first; i < row.size(); i++) {
      if (!row.get(i).isBlank()) {
        return false;
      }
    }
    return true;
  }

  private CellTable table(Consumer<String> notes) {
    int count = rows.size() / LONGS_A_ROW;
    checkArgument(values != null && count > 0, "it has no cell with an id and a position");
    checkArgument(
        rangeless.count < count,
        "no cell has a range of 10 m or more. Add a column 'range' or 'range_km', or give --cell-range");
    PlanHeader header = values.header;
    List<ReportField> parts =
        header.parts.stream().map(part -> ReportField.valueOf(part.name())).toList();
    CellTable table = new CellTable(parts.isEmpty() ? count : 2 * count, parts);
    long[] all = rows.elements();
    long disputed = 0;
    for (int at = 0; at < rows.size(); at += LONGS_A_ROW) {
      disputed += table.put(all[at], all[at + 2], all[at + 3]) ? 1 : 0;
    }
    if (!parts.isEmpty()) {
      addCellsAlone(table, count);
    }
    String unread = header.listed(false);
    notes.accept(
        "it has %s cells, by its columns %s%s"
            .formatted(
                count, header.listed(true), unread.isEmpty() ? "" : ". Not read: " + unread));
    unplaced.tell("have no id or no position, and are left out", notes);
    rangeless.tell(
        "have no range, so their phones are in no region. --cell-range gives them one", notes);
    if (disputed > 0) {
      notes.accept(disputed + " of its cells are in two places at once, and are left out");
    }
    return table;
  }

  /** Lets a cell be named without its other parts, where no other cell has its number. */
  private void addCellsAlone(CellTable table, int count) {
    long[] all = rows.elements();
    Long2LongOpenHashMap owners = new Long2LongOpenHashMap(count);
    for (int at = 0; at < rows.size(); at += LONGS_A_ROW) {
      owners.mergeLong(all[at + 1], all[at], (one, other) -> one == other ? one : 0);
    }
    for (int at = 0; at < rows.size(); at += LONGS_A_ROW) {
      if (owners.get(all[at + 1]) == 0) {
        table.putAmbiguous(all[at + 1]);
      } else {
        table.put(all[at + 1], all[at + 2], all[at + 3]);
      }
    }
  }
}
