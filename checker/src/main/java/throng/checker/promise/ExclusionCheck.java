package throng.checker.promise;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import java.util.List;
import org.locationtech.jts.geom.Envelope;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.Exclusions;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.Route;
import throng.checker.scan.AnswerWindow;
import throng.checker.scan.ScanArea;
import throng.client.Verdict;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.Grid;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * Checks that no opted-out phone and no position on excluded ground is taken, and that answers say
 * so (P8). {@link CarryModel} leaves both out of regions and places, and the first out of the total
 * too, so one that is stored against its verdict breaks P3 or P5.
 */
public record ExclusionCheck(Exclusions exclusions, Findings findings) {
  /** In degrees. No cell is as wide. */
  private static final double WIDENING = 0.002;

  public void check(Reports reports, Collection<StoredEpoch> stored, List<Exchange> exchanges) {
    reports.forEach(this::checkVerdict);
    stored.forEach(this::checkRegions);
    exchanges.stream()
        .filter(exchange -> exchange.counted() && exchange.question().has("area"))
        .forEach(this::checkMark);
    if (!exclusions.squares().isEmpty() && exchanges.stream().noneMatch(ExclusionCheck::isMarked)) {
      findings.add(Promise.P8, "no answer says that any ground is excluded");
    }
  }

  /**
   * The exchanges that the scan of storage can judge. It knows no excluded ground, so not those
   * that have blanks for some, or CAMARA's statuses for it.
   */
  public List<Exchange> scannable(List<Exchange> exchanges) {
    if (exclusions.squares().isEmpty()) {
      return exchanges;
    }
    List<JsonNode> blanked =
        exchanges.stream()
            .filter(ExclusionCheck::hasBlanks)
            .map(Exchange::question)
            .distinct()
            .toList();
    List<Exchange> left =
        exchanges.stream()
            .filter(exchange -> !blanked.contains(exchange.question()))
            .filter(
                exchange -> !exchange.answer().path("status").asText().endsWith("NOT_SUPPORTED"))
            .toList();
    findings.count("answers_not_scanned_for_excluded_ground", exchanges.size() - left.size());
    return left;
  }

  private static boolean isMarked(Exchange exchange) {
    return exchange.answer().has("excluded");
  }

  private static boolean hasBlanks(Exchange exchange) {
    return exchange.route() == Route.GRID
        ? isMarked(exchange)
        : exchange.answer().findValues("excluded").stream()
            .anyMatch(share -> share.asDouble() == 1);
  }

  private void checkVerdict(ReportSheet sheet, int phone) {
    Verdict verdict = sheet.verdict(phone);
    boolean optedOut = exclusions.optedOut(phone);
    boolean onGround =
        !sheet.poor(phone)
            && exclusions.covers(sheet, phone, sheet.epoch(phone), sheet.epoch(phone));
    boolean right;
    if (verdict == Verdict.EXCLUDED) {
      findings.count(optedOut ? "reports_opted_out" : "reports_on_excluded_ground", 1);
      right = optedOut || onGround;
    } else if (optedOut) {
      // Its report may have reached no feed, or no proxy that took JSON.
      right = verdict == null || verdict == Verdict.UNKNOWN || verdict == Verdict.UNAVAILABLE;
    } else {
      right = !onGround || (verdict != Verdict.COUNTED && verdict != Verdict.SPARSE);
    }
    if (!right) {
      findings.add(
          Promise.P8,
          "phone %d, which %s, has the verdict: %s",
          phone,
          optedOut ? "has opted out" : onGround ? "is on excluded ground" : "is not excluded",
          sheet.describe(phone));
    }
  }

  private void checkRegions(StoredEpoch stored) {
    long epoch = stored.summary().epoch();
    Grid grid = exclusions.grid();
    if (exclusions.between(epoch, epoch).isEmpty()) {
      return;
    }
    for (Block block : stored.blocks()) {
      for (int i = 0; i < block.objects().size(); i++) {
        long region = block.objects().region(i);
        if (grid.cells(grid.servedBox(region))
            .allMatch(cell -> exclusions.covers(cell, epoch, epoch))) {
          findings.add(Promise.P8, "epoch %d: region %d is all excluded ground", epoch, region);
        }
      }
    }
  }

  private void checkMark(Exchange exchange) {
    AnswerWindow window = AnswerWindow.of(exchange.answer(), exclusions.epochs());
    List<Exclusions.Square> squares =
        exclusions.between(Math.min(window.first(), window.newest()), window.last());
    boolean marked = isMarked(exchange);
    boolean meets = false;
    if (!squares.isEmpty()) {
      ScanArea area = ScanArea.read(exchange.question().get("area"), 0);
      for (Exclusions.Square square : squares) {
        Envelope box = new Envelope(square.drawn());
        box.expandBy(marked ? WIDENING : 0);
        meets |= area.meets(new Bounds(box.getMinX(), box.getMinY(), box.getMaxX(), box.getMaxY()));
      }
      findings.count("answers_marked_excluded", marked ? 1 : 0);
    }
    if (marked != meets) {
      findings.add(
          Promise.P8,
          "%s %s excluded ground: %s",
          CountCheck.name(exchange),
          marked ? "has a mark but meets no" : "has no mark but meets",
          exchange.question());
    }
  }
}
