package throng.client.cells;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.client.Report;
import throng.client.input.Cells;
import throng.client.input.RowParser;

/**
 * A mobile network's cells, from a CSV that is read again when it changes. It makes reports of the
 * network's events. Any thread may use it.
 *
 * <pre>{@code
 * try (CellPlan plan = CellPlan.watch(Path.of("plan.csv"), CellPlan.Options.DEFAULT, log::info)) {
 *   feed.send(1, plan.report("+15550100", System.currentTimeMillis(), "222010012345678"));
 * }
 * }</pre>
 */
public final class CellPlan implements Cells, AutoCloseable {
  private static final long POLL_MILLIS = 500;

  /**
   * What the file leaves open.
   *
   * @param zone of its dates and times that have no offset
   * @param defaultRange in metres, for cells that have no range; with NaN, their reports are
   *     inaccurate
   * @param columns the name of the column that holds a field, such as {@code cell} or {@code
   *     range}, in place of its usual names; empty if none does
   */
  public record Options(ZoneId zone, double defaultRange, Map<String, String> columns) {
    public static final Options DEFAULT = new Options(ZoneOffset.UTC, Double.NaN);

    public Options {
      checkArgument(
          Double.isNaN(defaultRange) || (defaultRange > 0 && Double.isFinite(defaultRange)),
          "a cell's range must be more than 0 metres");
      columns = Map.copyOf(columns);
      columns.keySet().forEach(PlanColumn::named);
    }

    public Options(ZoneId zone, double defaultRange) {
      this(zone, defaultRange, Map.of());
    }
  }

  /** A cell has served a phone. */
  public record Event(String phone, long timeMillis, String cell) {}

  private record Stamp(@Nullable Object key, long size, @Nullable FileTime modified) {
    static final Stamp UNREADABLE = new Stamp(null, -1, null);
  }

  private final Path file;
  private final Options options;
  private final Consumer<String> notes;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("cell-plan").setDaemon(true).build());
  private volatile CellIndex table;

  /** The file as the last poll saw it, and as it was when it was last read. */
  private Stamp seen;

  private Stamp tried;

  CellPlan(Path file, Options options, Consumer<String> notes) throws IOException {
    this.file = file;
    this.options = options;
    this.notes = note -> notes.accept("the cell plan " + file + ": " + note);
    if (Files.notExists(file)) {
      throw new NoSuchFileException(file.toString());
    }
    checkArgument(!Files.isDirectory(file), "%s is a folder, not a file", file);
    seen = stamp(file);
    tried = seen;
    try {
      table = PlanFile.read(file, options, this.notes);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("the cell plan " + file + ": " + e.getMessage(), e);
    }
  }

  /**
   * Reads a plan, and follows its file until it is closed. While a changed file can't be read, the
   * plan before stands.
   *
   * @param notes hears of each reading, on any thread
   * @throws IllegalArgumentException if the file is no plan, with the line that is at fault
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A poll throws nothing.
  public static CellPlan watch(Path file, Options options, Consumer<String> notes)
      throws IOException {
    CellPlan plan = new CellPlan(file, options, notes);
    // A pipe can be read only once.
    if (Files.isRegularFile(file)) {
      plan.thread.scheduleWithFixedDelay(
          plan::poll, POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
    return plan;
  }

  /** Where the phones of a cell are at a time. */
  public Site locate(String cell, long timeMillis) throws UnknownCellException {
    return table.ofIds(List.of(cell)).locate(0, timeMillis);
  }

  @Override
  public Lookup lookUp(List<? extends RowParser.Fields> rows) {
    return table.ofRows(rows);
  }

  /**
   * The report of a phone that a cell has served. If the plan lacks that cell, the report has no
   * position. Send it all the same: it is then invalid, and counts against its source.
   */
  public Report report(String phone, long timeMillis, String cell) {
    return report(phone, timeMillis, table.ofIds(List.of(cell)), 0);
  }

  /**
   * The {@link #report} of each event, in order. A large plan fits no cache, and this waits for
   * memory once for many events.
   */
  public List<Report> reports(List<Event> events) {
    List<Report> reports = new ArrayList<>(events.size());
    for (List<Event> some : Lists.partition(List.copyOf(events), BATCH)) {
      Lookup cells = table.ofIds(Lists.transform(some, Event::cell));
      for (int i = 0; i < some.size(); i++) {
        reports.add(report(some.get(i).phone, some.get(i).timeMillis, cells, i));
      }
    }
    return reports;
  }

  private static Report report(String phone, long timeMillis, Lookup cells, int index) {
    try {
      Site site = cells.locate(index, timeMillis);
      return new Report(
          phone, timeMillis, site.lat(), site.lon(), Double.NaN, Double.NaN, site.accuracy());
    } catch (UnknownCellException e) {
      return new Report(phone, timeMillis, Double.NaN, Double.NaN, Double.NaN, Double.NaN);
    }
  }

  /** Reads the file if it has changed, and has then been at rest since the last poll. */
  void poll() {
    Stamp before = seen;
    seen = stamp(file);
    if (seen.equals(tried) || !seen.equals(before)) {
      return;
    }
    List<String> said = new ArrayList<>();
    CellIndex next = table;
    try {
      next = PlanFile.read(file, options, said::add);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      String cause = e instanceof IllegalArgumentException ? e.getMessage() : e.toString();
      said.add("it can't be read, so the plan before it stands: " + cause);
    }
    if (seen.equals(stamp(file))) {
      tried = seen;
      table = next;
      said.forEach(notes);
    }
  }

  private static Stamp stamp(Path file) {
    try {
      BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
      return Files.isReadable(file)
          ? new Stamp(now.fileKey(), now.size(), now.lastModifiedTime())
          : Stamp.UNREADABLE;
    } catch (IOException e) {
      return Stamp.UNREADABLE;
    }
  }

  /** Stops following the file. */
  @Override
  public void close() {
    thread.shutdown();
  }
}
