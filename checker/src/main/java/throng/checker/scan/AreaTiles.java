package throng.checker.scan;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import throng.checker.scan.ScanArea.Overlap;
import throng.model.Box;
import throng.model.EpochCoverage;
import throng.model.EpochTotals;
import throng.model.Parameters;
import throng.model.Rules;

/** The tiles that an area overlaps, and the numbers that follow from tiles alone. */
final class AreaTiles {
  /** The most that the mixed pool holds back, at the default holdback. */
  private static final int MOST_HELD_BACK = 160;

  private static final double SHARE_STEPS = 0x1p32;

  private final Frame frame;
  private final int k;
  private final Overlap ofServiceArea;
  private final Map<Integer, Double> shares = new HashMap<>();
  private final ScanArea area;
  private final Map<Box, Double> boxShares = new HashMap<>();

  /** The most that one tile adds to the rest object. */
  private final long leftOver;

  AreaTiles(Parameters parameters, Frame frame, ScanArea area) {
    this.frame = frame;
    this.area = area;
    Rules rules = frame.rules();
    k = rules.k();
    leftOver =
        k
            - 1
            + (rules.version() == 1
                ? parameters.margin()
                : Math.round(MOST_HELD_BACK * rules.holdback()));
    ofServiceArea = area.overlap(ScanArea.units(rules.bounds()));
    for (int tile = 0; tile < frame.tiles().size(); tile++) {
      Overlap overlap = area.overlap(frame.tiles().get(tile));
      if (overlap.any()) {
        shares.put(tile, overlap.share());
      }
    }
  }

  boolean isEmpty() {
    return shares.isEmpty();
  }

  /** What version 1's rest object adds, which has a box of its own. */
  Numbers boxedRest(int weight, Overlap overlap) {
    double most = most(weight, shares.size());
    return new Numbers(
        Math.min(weight * overlap.share(), most),
        overlap.all() ? weight : 0,
        overlap.any() ? most : 0);
  }

  /** What version 2's adds, which is shared among the tiles that released something. */
  Numbers sharedRest(int weight, BitSet releasing) {
    if (weight == 0 && releasing.isEmpty()) {
      return new Numbers(0, 0, k - 1);
    }
    double most = ofServiceArea.all() ? weight : most(weight, shares.size());
    double sum = 0;
    for (Map.Entry<Integer, Double> tile : shares.entrySet()) {
      sum += releasing.get(tile.getKey()) ? tile.getValue() : 0;
    }
    double share = releasing.isEmpty() ? ofServiceArea.share() : sum / releasing.cardinality();
    return new Numbers(
        Math.min(weight * Math.floor(share * SHARE_STEPS) / SHARE_STEPS, most), 0, most);
  }

  /** The most people that the blank tiles may hide. */
  int withheldAtMost(int restWeight, BitSet releasing) {
    int blank = (int) shares.keySet().stream().filter(tile -> !releasing.get(tile)).count();
    if (frame.rules().version() == 1 || blank == 0) {
      return (k - 1) * blank;
    }
    return restWeight == 0 && releasing.isEmpty() ? k - 1 : (int) most(restWeight, blank);
  }

  double coverage(EpochTotals totals) {
    if (!(totals instanceof EpochTotals.V2 current)) {
      return totals.overallCoverage();
    }
    double present = 0;
    double missing = 0;
    for (EpochCoverage.District each : current.coverage().districts()) {
      double weight = weight(each);
      present += weight * each.present();
      missing += weight * each.missing();
    }
    double admitted = (double) current.coverage().admitted() / EpochCoverage.WHOLE;
    double reached = (double) current.coverage().reached() / EpochCoverage.WHOLE;
    if (reached == 0) {
      return Double.NaN;
    }
    return admitted * reached * (missing == 0 ? 1 : present / (present + missing));
  }

  /** The area's share of a district's phones: by its listed tiles, and by area for the others. */
  private double weight(EpochCoverage.District district) {
    double share = share(frame.grid().districtBox(district.district()));
    if (share == 0 || share == 1) {
      return share;
    }
    double listed = 0;
    double inArea = 0;
    for (EpochCoverage.Patch patch : district.patches()) {
      listed += patch.phones();
      inArea += share(frame.grid().patchBox(patch.patch())) * patch.phones();
    }
    double all = Math.max(district.present() + district.missing(), listed);
    return (share * Math.max(1, all - listed) + inArea) / Math.max(1, all);
  }

  private double share(Box box) {
    return boxShares.computeIfAbsent(
        box,
        unused -> {
          Overlap overlap = area.overlap(ScanArea.units(Frame.degrees(frame.grid(), box)));
          return overlap.any()
              ? Math.max(1, Math.floor(overlap.share() * SHARE_STEPS)) / SHARE_STEPS
              : 0;
        });
  }

  private double most(int restWeight, int tiles) {
    return (double) (restWeight < 2 * k ? restWeight : Math.min(restWeight, leftOver * tiles));
  }
}
