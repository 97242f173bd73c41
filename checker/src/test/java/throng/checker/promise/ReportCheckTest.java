package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.DUPLICATE;
import static throng.client.Verdict.LATE;
import static throng.client.Verdict.SPARSE;
import static throng.client.Verdict.UNKNOWN;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.client.Verdict;
import throng.cluster.folder.ClusterSpec;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rest;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;

/** Small epochs whose reports do, or do not, fit what is stored. Cells are in the first row. */
class ReportCheckTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
  private static final Grid GRID = PARAMETERS.grid();
  private static final long AFTER_THE_EPOCH = 11_000;
  private static final int WALKING_NORTH = 1;
  private static final int NEXT_TILE = 16;

  private final Map<Long, Integer> weights = new TreeMap<>();
  private @Nullable Rest rest;
  private Reports reports;
  private ReportSheet sheet;
  private int phones;

  @BeforeEach
  void openSheet(@TempDir Path folder) throws IOException {
    reports = new Reports(folder, PARAMETERS.epochs());
    sheet = reports.newSheet(new FeedSpec("feed", 0, 100, false), 0);
  }

  @Test
  void leftoversMayGoToAParentTheMixedTileOrTheRest() {
    send(25, 0, 0, COUNTED);
    send(27, 1, 0, COUNTED);
    send(33, 5, 1.4, COUNTED);
    store(0, 0, Motions.STILL, 20);
    store(1, 0, Motions.STILL, 20);
    store(GRID.topLevel(), 0, Motions.STILL, 20);
    rest = new Rest(GRID.tileBox(0), 25);

    assertThat(broken()).isEmpty();
  }

  @Test
  void anUnknownReportMayBeStoredOrNot() {
    send(18, 0, 0, COUNTED);
    send(5, 0, 0, UNKNOWN);
    store(0, 0, Motions.STILL, 20);

    assertThat(broken()).isEmpty();
  }

  @Test
  void aCountedReportInNoObjectIsLost() {
    send(21, 0, 0, COUNTED);
    store(0, 0, Motions.STILL, 20);

    assertThat(broken()).containsExactly(Promise.P1);
  }

  @Test
  void aRefusedReportInAnObjectIsCountedWrongly() {
    send(39, 0, 0, COUNTED);
    send(1, 0, 0, LATE);
    store(0, 0, Motions.STILL, 40);

    assertThat(broken()).containsExactly(Promise.P3);
  }

  @Test
  void aRegionIsUndersizedIfItsUsersAreElsewhereOrMoveOtherwise() {
    send(18, 0, 1.4, COUNTED);
    send(1, 1, 1.4, COUNTED);
    send(1, 0, 0, COUNTED);
    store(0, 0, WALKING_NORTH, 20);

    assertThat(broken()).contains(Promise.P5);
  }

  @Test
  void aSparseTileMayNotHideInTheRest() {
    send(20, 0, 0, COUNTED);
    send(19, NEXT_TILE, 0, COUNTED);
    rest = new Rest(GRID.tileBox(0).union(GRID.tileBox(1)), 39);

    assertThat(broken()).containsExactly(Promise.P7);
  }

  @Test
  void aSparseReportMustHaveWaited() {
    send(19, 0, 0, SPARSE);
    assertThat(broken()).isEmpty();

    sheet.answer(0, SPARSE, 9_999);
    assertThat(broken()).containsExactly(Promise.P7);
  }

  @Test
  void aDuplicateNeedsAnotherRow() {
    send(1, 0, 0, DUPLICATE);

    assertThat(broken()).containsExactly(Promise.P3);
  }

  private void send(int count, int column, double speed, Verdict verdict) {
    double longitude = GRID.longitude(column * GRID.cellWidth(0) + 1);
    for (int i = 0; i < count; i++, phones++) {
      sheet.send(phones, longitude, GRID.latitude(1), speed, 0, 0);
      sheet.answer(phones, verdict, AFTER_THE_EPOCH);
    }
  }

  private void store(int level, int column, int motion, int weight) {
    weights.put(CloakedObjects.key(GRID.regionAt(level, column, 0), motion), weight);
  }

  private Set<Promise> broken() {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    weights.forEach(objects::add);
    StoredEpoch stored =
        new StoredEpoch(
            new EpochSummary(0, List.of(0), new EpochTotals.V1(rest, 1, 1, List.of())),
            List.of(new Block(0, 0, objects.build())));
    Findings findings = new Findings();
    new ReportCheck(PARAMETERS, reports, findings).check(new TreeMap<>(Map.of(0L, stored)));
    return findings.broken().keySet();
  }
}
