package throng.checker.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import throng.client.Verdict;
import throng.model.Epochs;

/** Every report of a run and its verdict, as a folder of {@link ReportSheet}s. */
public final class Reports {
  /** What the verdicts say became of a row. */
  public enum Fate {
    RELEASED,
    PERHAPS_RELEASED,
    NOT_RELEASED
  }

  /** Visits rows. */
  public interface Visitor {
    void visit(ReportSheet sheet, int phone, Fate fate);
  }

  private final Path folder;
  private final Epochs epochs;
  private final NavigableMap<Long, List<ReportSheet>> sheets = new ConcurrentSkipListMap<>();

  public Reports(Path folder, Epochs epochs) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.epochs = epochs;
  }

  public ReportSheet newSheet(FeedSpec lane, long epoch) throws IOException {
    ReportSheet sheet =
        new ReportSheet(folder.resolve(epoch + "-" + lane.name()), lane, epochs.startMillis(epoch));
    sheets.computeIfAbsent(epoch, unused -> new CopyOnWriteArrayList<>()).add(sheet);
    return sheet;
  }

  public NavigableSet<Long> epochs() {
    return sheets.navigableKeySet();
  }

  public List<ReportSheet> sheets(long epoch) {
    return sheets.getOrDefault(epoch, List.of());
  }

  /** Visits every row that was sent in an epoch. */
  public void forEach(long epoch, Visitor visitor) {
    List<ReportSheet> all = sheets(epoch);
    for (ReportSheet sheet : all) {
      List<ReportSheet> rivals = rivals(sheet, all);
      for (int phone = sheet.lane().firstPhone(); phone < sheet.lane().endPhone(); phone++) {
        if (sheet.sent(phone)) {
          visitor.visit(sheet, phone, fate(sheet, rivals, phone));
        }
      }
    }
  }

  /** The other sheets of an epoch that may have a row for one of this sheet's phones. */
  public static List<ReportSheet> rivals(ReportSheet sheet, List<ReportSheet> all) {
    FeedSpec lane = sheet.lane();
    return all.stream()
        .filter(other -> !other.equals(sheet))
        .filter(other -> other.lane().firstPhone() < lane.endPhone())
        .filter(other -> lane.firstPhone() < other.lane().endPhone())
        .toList();
  }

  /** A phone has at most two rows in an epoch, so one row's verdict can settle the other's fate. */
  private static Fate fate(ReportSheet sheet, List<ReportSheet> rivals, int phone) {
    Verdict verdict = sheet.verdict(phone);
    if (verdict != null && verdict != Verdict.UNKNOWN) {
      return verdict == Verdict.COUNTED ? Fate.RELEASED : Fate.NOT_RELEASED;
    }
    for (ReportSheet rival : rivals) {
      Verdict other = rival.sent(phone) ? rival.verdict(phone) : null;
      if (other == Verdict.COUNTED) {
        return Fate.NOT_RELEASED;
      }
      if (other == Verdict.DUPLICATE) {
        return Fate.RELEASED;
      }
    }
    return Fate.PERHAPS_RELEASED;
  }
}
