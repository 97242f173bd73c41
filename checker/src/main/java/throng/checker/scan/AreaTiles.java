package throng.checker.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import throng.checker.scan.ScanArea.Overlap;
import throng.model.Box;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.Parameters;
import throng.model.PositionDoubt;
import throng.model.Rules;
import throng.model.VaguePhones;
import throng.model.legacy.EpochCoverage;

/** The tiles that an area overlaps, and the numbers that follow from tiles alone. */
final class AreaTiles {
  /** The most that the mixed pool holds back, at the default holdback. */
  private static final int MOST_HELD_BACK = 160;

  /** How far noise may put a patch's loss off, at the default holdback. */
  private static final int PATCH_NOISE = 45;

  private static final double MOST_DOUBT = 0.01;
  private static final double SHARE_STEPS = 0x1p32;

  private final Frame frame;
  private final int k;
  private final Overlap ofServiceArea;
  private final Map<Integer, Double> shares = new HashMap<>();
  private final ScanArea area;
  private final Map<Box, Double> boxShares = new HashMap<>();

  /** The most that one tile adds to the rest object. */
  private final long leftOver;

  /** A patch, or a district's other phones: the area's share of it, and the share that it lost. */
  private record Ground(int district, double phones, double share, double lost) {}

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
    double most = most(weight, leftOver * shares.size());
    return new Numbers(
        Math.min(weight * overlap.share(), most),
        overlap.all() ? weight : 0,
        overlap.any() ? most : 0);
  }

  /** What version 2's adds, which is shared among the tiles that released something. */
  Numbers sharedRest(int weight, BitSet releasing, ManifestParts stated) {
    if (weight == 0 && releasing.isEmpty()) {
      return new Numbers(0, 0, k - 1);
    }
    double most = ofServiceArea.all() ? weight : most(weight, shares.size(), releasing, stated);
    double sum = 0;
    for (Map.Entry<Integer, Double> tile : shares.entrySet()) {
      sum += releasing.get(tile.getKey()) ? tile.getValue() : 0;
    }
    double share = releasing.isEmpty() ? ofServiceArea.share() : sum / releasing.cardinality();
    double shared = weight;
    Optional<Integer> inBlank = stated.get(ManifestPart.IN_BLANK_TILES);
    if (inBlank.isPresent() && !ofServiceArea.all()) {
      double usual = MOST_HELD_BACK / 2.0 * frame.rules().holdback() + (k - 1) / 2.0;
      int unplaced =
          stated.get(ManifestPart.VAGUE_PHONES).map(VaguePhones::withoutPosition).orElse(0);
      shared =
          inBlank.get() + Math.floor(usual * releasing.cardinality()) + Math.min(weight, unplaced);
    }
    if (!ofServiceArea.all()) {
      shared =
          Math.max(
              0,
              shared
                  - stated.get(ManifestPart.POSITION_DOUBT).map(PositionDoubt::withheld).orElse(0));
    }
    return new Numbers(
        Math.min(shared * Math.floor(share * SHARE_STEPS) / SHARE_STEPS, most), 0, most);
  }

  /** The most people that the blank tiles may hide. */
  int withheldAtMost(int restWeight, BitSet releasing, ManifestParts stated) {
    int blank = blank(releasing);
    if (frame.rules().version() == 1 || blank == 0) {
      return (k - 1) * blank;
    }
    if (restWeight == 0 && releasing.isEmpty()) {
      return k - 1;
    }
    int most = (int) most(restWeight, blank, releasing, stated);
    return ofServiceArea.all() ? Math.min(restWeight, most) : most;
  }

  ScanCoverage coverage(EpochTotals totals) {
    return totals
        .completeness()
        .map(stored -> new PatchScan(stored, frame, shares).coverage(ofServiceArea.all()))
        .orElseGet(() -> coverageBeforeVersion5(totals));
  }

  private ScanCoverage coverageBeforeVersion5(EpochTotals totals) {
    if (!(totals instanceof EpochTotals.V2 current) || current.coverage().reached() == 0) {
      return new ScanCoverage(null, totals.overallCoverage(), 0);
    }
    double present = 0;
    double missing = 0;
    List<Ground> met = new ArrayList<>();
    for (EpochCoverage.District each : current.coverage().districts()) {
      double weight = weight(each, met);
      present += weight * each.present();
      missing += weight * each.missing();
    }
    double admitted = (double) current.coverage().admitted() / EpochCoverage.WHOLE;
    double reached = (double) current.coverage().reached() / EpochCoverage.WHOLE;
    return missing == 0
        ? new ScanCoverage(null, admitted * reached, 0)
        : new ScanCoverage(
            null,
            admitted * reached * present / (present + missing),
            current.coverage().fine() ? doubt(met, missing, present + missing) / MOST_DOUBT : 0);
  }

  /** Noise counts only up to half of the area's missing phones, or of its counted ones. */
  private double doubt(List<Ground> met, double missing, double all) {
    double noise =
        met.stream().collect(Collectors.groupingBy(Ground::district)).values().stream()
            .mapToDouble(this::noise)
            .sum();
    met.removeIf(each -> each.share == 0);
    DoubleSummaryStatistics losses = met.stream().mapToDouble(Ground::lost).summaryStatistics();
    double sum = 0;
    for (Ground each : met) {
      double mixed = (each.lost - losses.getMin()) * (losses.getMax() - each.lost);
      sum +=
          Math.pow(each.phones, 2)
              * each.share
              * (1 - each.share)
              * (Math.pow(each.lost - missing / all, 2) + mixed);
    }
    double noisy = Math.min(Math.sqrt(sum + noise), Math.min(missing, all - missing) / 2);
    return Math.max(Math.sqrt(sum), noisy) / Math.max(ScanCoverage.FEWEST_PHONES, all);
  }

  private double noise(List<Ground> district) {
    DoubleSummaryStatistics losses =
        district.stream().mapToDouble(Ground::lost).summaryStatistics();
    double range = losses.getMax() - losses.getMin();
    ToDoubleFunction<Ground> v =
        each -> Math.pow(Math.min(PATCH_NOISE * frame.rules().holdback(), each.phones * range), 2);
    double all = district.stream().mapToDouble(v).sum();
    if (all == 0) {
      return 0;
    }
    double mean =
        district.stream().mapToDouble(each -> v.applyAsDouble(each) * each.share).sum() / all;
    return district.stream()
        .mapToDouble(each -> v.applyAsDouble(each) * Math.pow(each.share - mean, 2))
        .sum();
  }

  /** The area's share of a district's phones: by its listed tiles, and by area for the others. */
  private double weight(EpochCoverage.District district, List<Ground> met) {
    if (district.district() == Grid.NOWHERE) {
      return ofServiceArea.all() ? 1 : 0;
    }
    double share = share(frame.grid().districtBox(district.district()));
    if (share == 0 || share == 1) {
      return share;
    }
    double listed = 0;
    double inArea = 0;
    double lost = district.missing() / Math.max(1.0, district.present() + district.missing());
    for (EpochCoverage.Patch patch : district.patches()) {
      Ground ground =
          new Ground(
              district.district(),
              patch.phones(),
              share(frame.grid().patchBox(patch.patch())),
              lost);
      listed += ground.phones;
      inArea += ground.share * ground.phones;
      met.add(ground);
    }
    double all = Math.max(district.present() + district.missing(), listed);
    if (all - listed > all / 10) {
      met.add(new Ground(district.district(), all - listed, share, lost));
    }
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

  private int blank(BitSet releasing) {
    return (int) shares.keySet().stream().filter(tile -> !releasing.get(tile)).count();
  }

  private double most(int restWeight, int tiles, BitSet releasing, ManifestParts stated) {
    long left =
        leftOver * tiles
            + stated
                .get(ManifestPart.POSITION_DOUBT)
                .map(doubt -> blank(releasing) * (doubt.mostWithheld() + leftOver))
                .orElse(0L);
    return stated
        .get(ManifestPart.IN_BLANK_TILES)
        .map(inBlank -> inBlank + leftOver * (releasing.cardinality() + 2))
        .map(all -> (double) (k + Math.min(all, left)))
        .orElseGet(() -> most(restWeight, left));
  }

  private double most(int restWeight, long left) {
    return (double) (restWeight < 2 * k ? restWeight : Math.min(restWeight, left));
  }
}
