package throng.checker.promise;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.client.Verdict;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Wgs84;
import throng.protocol.BlockReader.StoredEpoch;

/** Holds each epoch's phones and verdicts against what storage holds: P1, P3, P5 and P7. */
public final class ReportCheck {
  private final Parameters parameters;
  private final Epochs epochs;
  private final Grid grid;
  private final PositionModel positions;
  private final int k;
  private final Findings findings;
  private final HoldbackCheck holdback;

  /** For each epoch and tile, the fewest phones that it may have had, and the most. */
  private final Map<Long, TilePhones> tiles = new ConcurrentHashMap<>();

  private record TilePhones(Int2IntOpenHashMap fewest, Int2IntOpenHashMap most) {
    TilePhones() {
      this(new Int2IntOpenHashMap(), new Int2IntOpenHashMap());
    }
  }

  public ReportCheck(Parameters parameters, Findings findings) {
    this.parameters = parameters;
    this.findings = findings;
    epochs = parameters.epochs();
    grid = parameters.grid(parameters.initialRules());
    positions = new PositionModel(parameters);
    k = parameters.k();
    holdback = new HoldbackCheck(k);
  }

  /** Checks every epoch in which reports were sent. */
  public void check(Reports reports, Map<Long, EpochPhones> phones, Map<Long, StoredEpoch> stored) {
    phones.entrySet().parallelStream()
        .forEach(
            epoch -> {
              StoredEpoch release = stored.get(epoch.getKey());
              if (release != null && !release.summary().gap()) {
                check(reports, release, epoch.getValue());
              }
            });
    holdback.finish(findings);
    reports.forEach(this::checkVerdict);
  }

  private void check(Reports reports, StoredEpoch release, EpochPhones phones) {
    long epoch = release.summary().epoch();
    Assignment assignment = new Assignment(parameters, epoch, release.blocks(), holdback, findings);
    TilePhones inTiles = new TilePhones();
    int nowhere = 0;
    for (int row = 0; row < phones.rows(); row++) {
      boolean only = phones.is(EpochPhones.ONLY, row);
      if (!phones.positioned(row)) {
        nowhere += only ? 1 : 0;
        continue;
      }
      long[] cells = phones.cells(grid, row);
      for (long cell : cells) {
        if (cell >= 0) {
          boolean surely = only && cells.length == 1;
          assignment.add(cell, phones.motion(row), surely);
          inTiles.fewest.addTo(grid.tileOfCell(cell), surely ? 1 : 0);
          inTiles.most.addTo(grid.tileOfCell(cell), 1);
        }
      }
    }
    tiles.put(epoch, inTiles);
    assignment.check(release.summary().totals().restWeight());
    int sparse = inTiles.fewest.values().intStream().filter(users -> users < k).sum();
    checkTotal(reports, release, phones, nowhere + sparse);
    checkManifest(release);
    findings.count("phones_nowhere", nowhere);
  }

  /** The total is of all phones, so that it depends on nobody's position. */
  private void checkTotal(
      Reports reports, StoredEpoch release, EpochPhones phones, int sparseOrNowhere) {
    long total = weight(release);
    int fewest = phones.count(Presence.SURE);
    int most = fewest + phones.count(Presence.UNKNOWN) + phones.count(Presence.OPTIONAL);
    boolean tooFew = total == 0 ? fewest >= k : total < fewest;
    if (tooFew || total > most) {
      findings.add(
          !tooFew ? Promise.P3 : total >= fewest - sparseOrNowhere ? Promise.P5 : Promise.P1,
          "epoch %d stores %d phones, and had %d to %d, with %d sparse or nowhere; see %s",
          release.summary().epoch(),
          total,
          fewest,
          most,
          sparseOrNowhere,
          Suspects.write(parameters, reports, release.summary().epoch(), phones));
    }
  }

  private void checkManifest(StoredEpoch release) {
    BitSet releasing = new BitSet();
    for (Block block : release.blocks()) {
      for (int i = 0; i < block.objects().size(); i++) {
        releasing.set(grid.tile(block.objects().region(i)));
        findings.count(
            block.objects().motion(i) == Motions.STILL ? "objects_still" : "objects_moving", 1);
      }
    }
    if (!(release.summary().totals() instanceof EpochTotals.V2 totals
        && totals.rules().equals(parameters.initialRules())
        && totals.releasingTiles() == releasing.cardinality())) {
      findings.add(
          Promise.P3,
          "%s misstates its rules, or its %d tiles",
          release.summary(),
          releasing.cardinality());
    }
  }

  /** The phones in all of an epoch's objects. */
  static long weight(StoredEpoch release) {
    return release.summary().totals().restWeight()
        + release.blocks().stream()
            .flatMapToInt(block -> block.objects().weights().stream())
            .asLongStream()
            .sum();
  }

  private double metresOutside(ReportSheet sheet, int phone) {
    Bounds area = parameters.bounds();
    double lat = sheet.latitude(phone);
    double lon = sheet.longitude(phone);
    return Math.max(
        Math.max(area.south() - lat, lat - area.north()) * Wgs84.metresPerDegreeOfLatitude(lat),
        Math.max(area.west() - lon, lon - area.east()) * Wgs84.metresPerDegreeOfLongitude(lat));
  }

  private void checkVerdict(ReportSheet sheet, int phone) {
    Verdict verdict = sheet.verdict(phone);
    if (verdict == null) {
      return;
    }
    long cell = grid.cellAt(sheet.longitudeE7(phone), sheet.latitudeE7(phone));
    long time = sheet.timeMillis(phone);
    long epoch = sheet.epoch(phone);
    boolean timely =
        time >= CarryModel.oldestMillis(parameters, epoch) && time < epochs.endMillis(epoch);
    // Far enough out, even a poor fix says where a phone is not.
    boolean good =
        !sheet.noFix(phone)
            && (!sheet.poor(phone) || metresOutside(sheet, phone) > sheet.accuracy(phone));
    boolean right =
        switch (verdict) {
          case COUNTED, SPARSE -> good && timely && cell >= 0;
          case DUPLICATE -> good && timely;
          case INACCURATE -> !good;
          case OUTSIDE -> good && cell < 0;
          case LATE ->
              time < CarryModel.oldestMillis(parameters, epochs.at(sheet.answeredMillis(phone)));
          // ExclusionCheck judges the last.
          case UNKNOWN, OVERLOADED, UNAVAILABLE, EXCLUDED -> true;
          default -> false;
        };
    if (!right) {
      findings.add(Promise.P3, "phone %d has a wrong verdict: %s", phone, sheet.describe(phone));
    } else if (verdict == Verdict.COUNTED || verdict == Verdict.SPARSE) {
      checkTile(sheet, phone, verdict == Verdict.COUNTED);
    }
  }

  private void checkTile(ReportSheet sheet, int phone, boolean counted) {
    long epoch = sheet.epoch(phone);
    TilePhones inTiles = tiles.get(epoch);
    if (inTiles == null) {
      findings.add(Promise.P1, "epoch %d is not stored, and had %s", epoch, sheet.describe(phone));
      return;
    }
    EpochPhones.Position at = positions.at(sheet, phone, epoch);
    boolean fits = false;
    for (long cell : at.cells(grid)) {
      int tile = grid.tileOfCell(cell);
      fits |= cell < 0 || (counted ? inTiles.most.get(tile) >= k : inTiles.fewest.get(tile) < k);
    }
    if (!fits) {
      findings.add(
          Promise.P7,
          "phone %d's tile has %s k phones: %s",
          phone,
          counted ? "under" : "at least",
          sheet.describe(phone));
    } else if (sheet.answeredMillis(phone) < epochs.endMillis(epoch)) {
      findings.add(
          Promise.P7, "phone %d did not wait for its epoch: %s", phone, sheet.describe(phone));
    }
  }
}
