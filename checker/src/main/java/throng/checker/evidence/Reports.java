package throng.checker.evidence;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntToLongFunction;
import throng.city.RoughPhones;
import throng.model.Epochs;

/** Every report of a run and its verdict, as a folder of {@link ReportSheet}s. */
public final class Reports {
  /** A report is taken at most this long before or after its tick. */
  private static final long JITTER_MILLIS = RoughPhones.MAX_JITTER_MILLIS;

  /** Visits rows. */
  public interface Visitor {
    void visit(ReportSheet sheet, int phone);
  }

  private final Path folder;
  private final Epochs epochs;
  private final IntToLongFunction hashes;
  private final NavigableMap<Long, List<ReportSheet>> sheets = new ConcurrentSkipListMap<>();

  /** Of a run with no coarse fixes, which alone need the phones' hashes. */
  public Reports(Path folder, Epochs epochs) throws IOException {
    this(folder, epochs, phone -> 0);
  }

  public Reports(Path folder, Epochs epochs, IntToLongFunction hashes) throws IOException {
    this.hashes = hashes;
    this.folder = Files.createDirectories(folder);
    this.epochs = epochs;
  }

  public ReportSheet newSheet(FeedSpec lane, long tick) throws IOException {
    ReportSheet sheet =
        new ReportSheet(
            file(tick + "-" + lane.name()), lane, tick, epochs.startMillis(tick), hashes);
    sheets.computeIfAbsent(tick, unused -> new CopyOnWriteArrayList<>()).add(sheet);
    return sheet;
  }

  /** A file beside the sheets. */
  public Path file(String name) {
    return folder.resolve(name);
  }

  /** The epochs in which reports were sent, which are also their ticks. */
  public NavigableSet<Long> epochs() {
    return sheets.navigableKeySet();
  }

  /** The sheets that may have reports of some times. */
  public List<ReportSheet> takenBetween(long fromMillis, long toMillis) {
    return sheets
        .subMap(
            epochs.at(fromMillis - JITTER_MILLIS), true, epochs.at(toMillis + JITTER_MILLIS), true)
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Every sheet, tick by tick. */
  public Iterable<ReportSheet> sheets() {
    return Iterables.concat(sheets.values());
  }

  /** Visits every row that was sent, tick by tick. */
  public void forEach(Visitor visitor) {
    for (ReportSheet sheet : sheets()) {
      for (int phone = sheet.lane().firstPhone(); phone < sheet.lane().endPhone(); phone++) {
        if (sheet.sent(phone)) {
          visitor.visit(sheet, phone);
        }
      }
    }
  }
}
