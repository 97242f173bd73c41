package throng.client.cells;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import it.unimi.dsi.fastutil.HashCommon;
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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import throng.client.input.Cells.Site;
import throng.client.input.ReportLayout;

/** One reading of a plan's CSV. A title may stand above its header, and files may be joined. */
final class PlanFile {
  /** While it is read beside the one before, a row takes up to 330 bytes. */
  private static final long MAX_ROWS = Math.min(1 << 27, Runtime.getRuntime().maxMemory() / 400);

  private static final int MAX_TITLE_LINES = 20;
  private static final int MAX_HEADER_CHARS = 1 << 13;
  private static final int BUFFER_BYTES = 1 << 16;

  /** No cell serves further in kilometres, and no network has only cells so small in metres. */
  private static final int MOST_KILOMETRES = 100;

  /** The key of its area and id, that of its id alone, its site, its period and its network. */
  private static final int LONGS_A_ROW = 5;

  private final CellPlan.Options options;
  private final LongArrayList rows = new LongArrayList();
  private final Flawed unplaced = new Flawed();
  private final Flawed rangeless = new Flawed();
  private final BitSet countries = new BitSet();
  private int mostGroups;
  private double greatestBareRange;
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
  static CellIndex read(Path file, CellPlan.Options options, Consumer<String> notes)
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
    PlanHeader likeliest = header(List.of());
    for (int title = 0; title < MAX_TITLE_LINES; title++) {
      String line = markedLine(text);
      for (char separator : ReportLayout.SEPARATORS) {
        // A title may have quotes anywhere.
        for (CsvRecord row :
            parser(separator).allowExtraCharsAfterClosingQuote(true).ofCsvRecord(line)) {
          PlanHeader header = header(row.getFields());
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
            + (options.columns().isEmpty() ? "" : ", or those chosen: " + options.columns())
            + (likeliest.size() > 1
                ? ". These names are not known: " + likeliest.listed(false)
                : ""));
  }

  private PlanHeader header(List<String> fields) {
    return new PlanHeader(fields, options.columns());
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
      values = new PlanRows(header(headless ? PlanHeader.OPEN_CELL_ID : row), options);
      if (!headless) {
        return;
      }
    }
    try {
      add(values, row, line);
    } catch (IllegalArgumentException e) {
      PlanHeader next = header(row);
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
    rows.add(reader.key(row, id));
    rows.add(CellIds.key(id));
    rows.add(CellTable.site(site));
    rows.add(period);
    rows.add(reader.network(row, id));
    int country = reader.country(row, id);
    if (country != 0) {
      countries.set(country);
    }
    mostGroups = Math.max(mostGroups, CellIds.groups(id));
    greatestBareRange = Math.max(greatestBareRange, reader.greatestBareRange);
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

  private CellIndex table(Consumer<String> notes) {
    int count = rows.size() / LONGS_A_ROW;
    checkArgument(values != null && count > 0, "it has no cell with an id and a position");
    checkArgument(
        greatestBareRange == 0 || greatestBareRange >= MOST_KILOMETRES,
        "no range reaches %s, so they may be kilometres. Name the column 'range_km' or 'range_m', or read none with --column plan.range=",
        MOST_KILOMETRES);
    checkArgument(
        rangeless.count < count,
        "no cell has a range that can be believed. Add a column 'range' or 'range_km', or give --cell-range");
    PlanHeader header = values.header;
    List<PlanColumn> parts = new ArrayList<>(header.parts);
    if (header.has(PlanColumn.RADIO)) {
      parts.add(0, PlanColumn.RADIO);
    }
    boolean hasAreas = header.has(PlanColumn.AREA);
    CellTable table = new CellTable(hasAreas ? 2 * count : count, parts);
    long[] all = rows.elements();
    long disputed = 0;
    for (int at = 0; at < rows.size(); at += LONGS_A_ROW) {
      disputed += table.put(all[at], all[at + 4], all[at + 2], all[at + 3]) ? 1 : 0;
    }
    if (hasAreas) {
      addCellsAlone(table, count);
    }
    String unread = header.listed(false);
    notes.accept(
        "it has %s cells, by its columns %s%s"
            .formatted(
                count, header.listed(true), unread.isEmpty() ? "" : ". Not read: " + unread));
    unplaced.tell("have no id or no position, and are left out", notes);
    rangeless.tell(
        "have no range, or too small a one to believe, so their phones are in no region. --cell-range gives them one",
        notes);
    if (disputed > 0) {
      notes.accept(disputed + " of its cells are in two places at once, and are left out");
    }
    return new CellIndex(table, header, mostGroups, countries);
  }

  /** Lets a cell be named without its area, where no other cell of its network has its number. */
  private void addCellsAlone(CellTable table, int count) {
    long[] all = rows.elements();
    Long2LongOpenHashMap owners = new Long2LongOpenHashMap(count);
    for (int at = 0; at < rows.size(); at += LONGS_A_ROW) {
      owners.mergeLong(numberInNetwork(all, at), all[at], (one, other) -> one == other ? one : 0);
    }
    for (int at = 0; at < rows.size(); at += LONGS_A_ROW) {
      if (owners.get(numberInNetwork(all, at)) == 0) {
        table.putAmbiguous(all[at + 1], all[at + 4]);
      } else {
        table.put(all[at + 1], all[at + 4], all[at + 2], all[at + 3]);
      }
    }
  }

  private static long numberInNetwork(long[] rows, int at) {
    return rows[at + 1] ^ HashCommon.murmurHash3(rows[at + 4]);
  }
}
