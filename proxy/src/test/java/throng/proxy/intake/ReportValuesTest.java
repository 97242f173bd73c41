package throng.proxy.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.proxy.ProxyCluster;
import throng.proxy.ProxyCluster.Sent;

/** What becomes of a report's odd values in the library, and in the JSON that is handed to it. */
class ReportValuesTest {
  private static final String PLACE = "'lat': 45, 'lon': 10";

  @ParameterizedTest
  @CsvSource({"12, 511, 0", "12, -1, 0", "1000, 90, 0", "12, 360, 1", "12, -90, 7", "12, 270, 7"})
  void motionIsStoredOnlyIfItIsPossible(double speed, double heading, int motion) {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    for (int i = 0; i < 3 * ProxyCluster.K; i++) {
      cluster.send(
          feed, new Report("p" + i, cluster.world.nowMillis(), 45.0005, 10.0005, speed, heading));
    }
    cluster.finish(feed);

    var objects = cluster.archive.objects(cluster.sent.get(0).epoch);
    assertThat(objects.keys().asList()).map(key -> (int) (key & 63)).containsExactly(motion);
  }

  @Test
  void mangledNamesAndPoorFixesDoNotCount() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    long now = cluster.world.nowMillis();
    cluster.sendCrowd(feed, ProxyCluster.K, now);
    List<Sent> sent =
        List.of("15550100", "15550100.0", "NULL", "1.01E+12").stream()
            .map(name -> cluster.send(feed, new Report(name, now, 45.0005, 10.0005, 0, 0, 100)))
            .toList();
    Sent poor = cluster.send(feed, new Report("poor", now, 45.0005, 10.0005, 0, 0, 25_001));
    cluster.send(feed, new Report("mast", now - 1, 45.0005, 10.0005, 0, 0));
    Sent allowed = cluster.send(feed, new Report("mast", now, 45.0005, 10.0005, 0, 0, 25_000));
    cluster.finish(feed);

    assertThat(sent)
        .map(each -> each.verdict)
        .containsExactly(Verdict.COUNTED, Verdict.DUPLICATE, Verdict.INVALID, Verdict.INVALID);
    assertThat(poor.verdict).isEqualTo(Verdict.INACCURATE);
    assertThat(allowed.verdict).isEqualTo(Verdict.COUNTED);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, NaN", "0, 0, 5", "45.009, 10.019, -1"})
  void aReportThatSaysNoFixLeavesTheGoodOneInPlace(double lat, double lon, double accuracy) {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    long now = cluster.world.nowMillis();
    List<Sent> good = cluster.sendCrowd(feed, ProxyCluster.K, now);
    Sent none = cluster.send(feed, new Report("p0", now + 1, lat, lon, 0, 0, accuracy));
    cluster.finish(feed);

    assertThat(none.verdict).isEqualTo(Verdict.INACCURATE);
    assertThat(good).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @ParameterizedTest
  @CsvSource({
    "45.005, 10.01, 300, INACCURATE, 30",
    "45.011, 10.01, 300, INACCURATE, 0",
    "45.005, 10.023, 300, INACCURATE, 0",
    "45.005, 10.025, 300, OUTSIDE, 0",
    "41.9, 12.5, 300, OUTSIDE, 0",
    "41.9, 12.5, 500000, INACCURATE, 0",
    "45.005, 10.01, 0, INACCURATE, 30",
    "41.9, 12.5, 0, OUTSIDE, 0",
    "0, 0, 5, INACCURATE, 0",
    "45.005, 10.01, -1, INACCURATE, 0"
  })
  void aPoorFixAddsToTheTotalOnlyFromInsideTheServiceArea(
      double lat, double lon, double accuracy, Verdict verdict, int added) {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    long now = cluster.world.nowMillis();
    feed.setMaxError(200);
    feed.setDefaultAccuracy(Double.NaN);
    long epoch = cluster.sendCrowd(feed, 20, now).get(0).epoch;
    for (int phone = 0; phone < 30; phone++) {
      cluster.send(feed, new Report("rough" + phone, now, lat, lon, 0, 0, accuracy));
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, 20L, verdict, 30L));
    assertThat(cluster.archive.manifests())
        .filteredOn(manifest -> manifest.epoch() == epoch)
        .map(cluster.archive::weight)
        .containsExactly(20 + added);
  }

  @ParameterizedTest
  @CsvSource({"NaN, NaN, false", "0, NaN, false", "NaN, 10, true", "0, 10, true", "10, NaN, true"})
  void aCellsPointMakesNoGroupUnlessItsAccuracyIsStated(
      double own, double stated, boolean counted) {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    feed.setDefaultAccuracy(stated);
    long now = cluster.world.nowMillis();
    for (int phone = 0; phone < 300; phone++) {
      cluster.send(feed, new Report("p" + phone, now, 45.0005123, 10.0005456, 0, 0, own));
    }
    cluster.finish(feed);

    long placed = 300 - cluster.totals().getOrDefault(Verdict.INACCURATE, 0L);
    assertThat(placed).isBetween(counted ? 300L : 0L, counted ? 300L : Parameters.DEFAULT_K - 1);
    assertThat(cluster.archive.manifests()).map(cluster.archive::weight).contains(300);
  }

  @Test
  void aSpeedThatMeansUnknownDoesNotMakeACellsPointAFix() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    feed.setDefaultAccuracy(Double.NaN);
    long now = cluster.world.nowMillis();
    for (int phone = 0; phone < 300; phone++) {
      cluster.send(feed, new Report("p" + phone, now, 45.0005123, 10.0005456, 999, 511));
    }
    cluster.finish(feed);

    assertThat(cluster.totals().getOrDefault(Verdict.INACCURATE, 0L))
        .isGreaterThan(300L - Parameters.DEFAULT_K);
  }

  @Test
  void aReportWithoutAPositionHasNoneWhateverTheMaximumError() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    List<Verdict> verdicts = new ArrayList<>();
    Feed feed = cluster.feed("a", (tag, epoch, verdict, sent, answered) -> verdicts.add(verdict));
    feed.setMaxError(Double.POSITIVE_INFINITY);
    feed.sendWithoutPosition(1, feed.phone("p"), cluster.world.nowMillis());
    cluster.finish(feed);

    assertThat(verdicts).containsExactly(Verdict.INACCURATE);
  }

  @Test
  void jsonTakesAWholeNumberWithAPointAsAPhoneIfItIsExact() {
    String rest = ", 'time': 1799169303, " + PLACE + "}";
    List<JsonReportParser.Row> rows =
        read("{'reports': [{'phone': 15550100.0%1$s, {'phone': 12345678901234568.0%1$s]}"
                .formatted(rest))
            .rows();
    assertThat(rows.get(0).report().phone()).isEqualTo("15550100.0");
    assertRefusedPhone(rows.get(1), "too long to be exact");
  }

  @Test
  void jsonTakesUsualNamesUnitsAndUnixTimes() {
    JsonReportParser.Body body =
        read(
            """
            {'reports': [
              {'phone': 7, 'timestamp': 1799169303500, 'latitude': 45, 'lng': 10,
               'speed_kmh': 36, 'course': 90, 'accuracy': 8},
              {'phone': 'a', 'time': 1799169303.1, %1$s, 'speed': 1000, 'heading': null},
              {'phone': 'null', 'time': 1799169303, %1$s},
              [1, 2]]}"""
                .formatted(PLACE));

    assertThat(body.rows())
        .map(row -> row.valid() ? row.report() : null)
        .containsExactly(
            new Report("7", 1799169303500L, 45, 10, 10, 90, 8),
            new Report("a", 1799169303100L, 45, 10, 1000, Double.NaN),
            new Report("null", 1799169303000L, 45, 10, Double.NaN, Double.NaN),
            null);
    assertThat(body.rows().get(1).problem()).contains("impossible");
    assertRefusedPhone(body.rows().get(2), "placeholder");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'reports': [], 'reports': []}                | reports                | line 1
          {'reports': [{'lat': 1, 'lat': 2}]}           | lat                    | line 1
          {'reports': [{'speed': NaN}]}                 | NaN                    | column
          {'reports': [], 'unit': 'kmh'}                | 'unit'                 | unknown
          {'reports': [{}, {'vel': 3}]}                 | 'vel' may be the speed | reports[1]
          {'reports': [{'valid': false}]}               | 'valid'                | unknown
          {'reports': [{'lat': 1, 'latitude': 2}]}      | 'lat' and 'latitude'   | reports[0]
          """)
  void jsonThatWouldNeedAGuessIsRefusedWithTheCause(String json, String what, String more) {
    JsonReportParser.Body body = read(json);
    assertThat(body.status()).isEqualTo(400);
    assertThat(body.problem()).contains(what, more);
  }

  private static JsonReportParser.Body read(String json) {
    return JsonReportParser.read(json.replace('\'', '"').getBytes(UTF_8));
  }

  /** The feed that takes a body's reports reads their phones, by the cluster's kind of id. */
  private static void assertRefusedPhone(JsonReportParser.Row row, String cause) {
    Feed feed = new ProxyCluster(1, 3, 10_000, ClockSource.WALL).feed("a");
    assertThatThrownBy(() -> feed.parsePhone(row.report().phone())).hasMessageContaining(cause);
  }
}
