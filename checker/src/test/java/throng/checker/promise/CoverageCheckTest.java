package throng.checker.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.client.Verdict.COUNTED;
import static throng.client.Verdict.UNAVAILABLE;
import static throng.client.Verdict.UNKNOWN;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.TimeInterval;
import throng.client.Verdict;
import throng.cluster.folder.ClusterSpec;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;

/** An epoch of 100 reports, of which storage holds some in the first cell. */
class CoverageCheckTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
  private static final Grid GRID = PARAMETERS.grid();
  private static final int NEXT_TILE = 16;
  private static final List<TimeInterval> ALWAYS = List.of(TimeInterval.ALWAYS);
  private static final List<TimeInterval> NEVER = List.of();

  private Reports reports;
  private ReportSheet sheet;
  private int phones;

  @BeforeEach
  void openSheet(@TempDir Path folder) throws IOException {
    reports = new Reports(folder, PARAMETERS.epochs());
    sheet = reports.newSheet(new FeedSpec("feed", 0, 100, false), 0);
  }

  @Test
  void noFaultExcusesACoverageThatIsTooHigh() {
    send(80, 0, COUNTED);
    send(20, 0, UNAVAILABLE);

    assertThat(broken(80, 80)).isEmpty();
    assertThat(broken(80, 83, ALWAYS, ALWAYS)).containsExactly(Promise.P3);
  }

  @Test
  void unknownReportsAreMissedIfStorageLacksThem() {
    send(60, 0, COUNTED);
    send(40, 0, UNKNOWN);

    assertThat(broken(100, 100)).isEmpty();
    assertThat(broken(80, 100)).containsExactly(Promise.P3);
  }

  @Test
  void unknownReportsInABlankTileMayHaveBeenSparse() {
    send(81, 0, COUNTED);
    send(19, NEXT_TILE, UNKNOWN);

    assertThat(broken(81, 100)).isEmpty();
  }

  @Test
  void withinTheBudgetAnEpochThatMissedNothingIsWhole() {
    send(100, 0, COUNTED);

    assertThat(broken(100, 99)).containsExactly(Promise.P3);
    assertThat(broken(100, 99, ALWAYS, NEVER)).isEmpty();
  }

  @Test
  void onlyAFeedThatIsCutOffExcusesACoverageThatIsFarTooLow() {
    send(80, 0, COUNTED);
    send(20, 0, UNAVAILABLE);

    assertThat(broken(80, 77, ALWAYS, NEVER)).containsExactly(Promise.P3);
    assertThat(broken(80, 77, ALWAYS, ALWAYS)).isEmpty();
  }

  private void send(int count, int column, Verdict verdict) {
    for (int i = 0; i < count; i++, phones++) {
      sheet.send(phones, GRID.longitude(column * GRID.cellWidth(0) + 1), GRID.latitude(1), 0, 0, 0);
      sheet.answer(phones, verdict, 0);
    }
  }

  private Set<Promise> broken(int weight, int coveragePercent) {
    return broken(weight, coveragePercent, NEVER, NEVER);
  }

  private Set<Promise> broken(
      int weight, int coveragePercent, List<TimeInterval> beyondBudget, List<TimeInterval> cutOff) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(CloakedObjects.key(GRID.regionAt(0, 0, 0), Motions.STILL), weight);
    StoredEpoch stored =
        new StoredEpoch(
            new EpochSummary(
                0, List.of(0), new EpochTotals.V1(null, coveragePercent, 100, List.of())),
            List.of(new Block(0, 0, objects.build())));
    Findings findings = new Findings();
    new CoverageCheck(PARAMETERS, reports, beyondBudget, cutOff, findings).check(List.of(stored));
    return findings.broken().keySet();
  }
}
