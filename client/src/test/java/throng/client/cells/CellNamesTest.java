package throng.client.cells;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.input.Cells.Site;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.RowParser;

/** Which cell an event names, and how far that cell serves. */
class CellNamesTest {
  private static final String PARTS =
      "radio,mcc,mnc,lac,tac,cell,lon,lat,range"
          + "/GSM,222,1,10,,7,11,45,900/UMTS,222,1,10,,7,12,45,900/LTE,222,1,,20,8,13,45,900"
          + "/LTE,222,1,,21,9,14,45,900/LTE,222,1,,22,9,15,45,900/LTE,222,10,,21,9,16,45,900"
          + "/NR,222,1,,,5,17,45,900/LTE,222,1,,20,222010000007001,18,45,900";

  @TempDir private Path folder;

  private record Row(ReportLayout layout, List<String> values) implements RowParser.Fields {
    @Override
    public long line() {
      return 1;
    }

    @Override
    public @Nullable String problem() {
      return null;
    }

    @Override
    public String text(ReportField field) {
      return layout.has(field) ? values.get(layout.index(field)) : "";
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mcc,mnc,tac,cell | 208,10,,8 | not in the plan with the event's
          mcc,cell | 208,8 | not in the plan
          tac,cell | 21,8 | not in the plan
          radio,cell | GSM,8 | not in the plan
          plmn,cell | 20810,8 | not in the plan
          mcc,mnc,tac,cell | 222,01,NULL,8 | at 13.0
          radio,mcc,net,area,cell | GSM,222,1,10,7 | at 11.0
          rat,cell | 3G,222-1-10-7 | at 12.0
          rat,cell | 6,8 | at 13.0
          rat,cell | 3GPP-E-UTRAN-FDD,8 | at 13.0
          rat,cell | 3GPP-GERAN,222-1-10-7 | at 11.0
          rat,cell | 5G NSA,8 | at 13.0
          rat,cell | ,222-1-5 | at 17.0
          rat,cell | ,208-1-5 | not in the plan
          rat,cell | ,222-1-8 | not in the plan
          rat,cell | ,222-1-8- | not in the plan
          rat,cell | ,222-1-5- | not in the plan
          mcc,net,area,cell | 222,1,10,7 | give its [radio, mcc, net, area]
          tac,cell | 22,9 | at 15.0
          tac,cell | 21,9 | several places
          mnc,cell | 10,9 | at 16.0
          mnc,cell | 1,9 | several places
          tac,cell | 99,5 | at 17.0
          mcc,mnc,cell | 262,02,222-1-20-8 | at 13.0
          mcc,mnc,cell | 262,02,222010000007001 | at 18.0
          mcc,mnc,plmn,cell | 262,02,22201,8 | at 13.0
          mcc,mnc,plmn,cell | 222,01,20801, | at 179.9
          plmn,cell,lat,lon | 20801,,, | at 179.9
          plmn,cell,lat,lon | 20801,,48,2 | at 2.0
          mcc,mnc,plmn,cell | 262,02,22201, | cell is missing
          """)
  void everyPartThatBothGiveIsUsed(String names, String values, String found) throws IOException {
    assertThat(read(plan(PARTS, Map.of()), names, values)).contains(found);
  }

  @ParameterizedTest
  @ValueSource(strings = {"district", "coverage_type", "opening_date", "beam_id", "Reach Class"})
  void aColumnThatHoldsNoMeasureRefusesNoPlan(String name) throws IOException {
    assertThat(read(plan("cell,lon,lat,range," + name + "/1,11,45,900,x", Map.of()), "cell", "1"))
        .isEqualTo("at 11.0");
    assertThat(PlanColumn.RANGE.isSuggestedBy(ReportField.words(name))).isFalse();
  }

  @Test
  @ExpectedToFail("feed-69: an event whose plmn is its subscriber's is invalid")
  void anEventsPlmnMayBeItsSubscribers() throws IOException {
    assertThat(read(plan(PARTS, Map.of()), "mcc,mnc,plmn,cell", "222,1,26201,8"))
        .isEqualTo("at 13.0");
  }

  @Test
  void theUserSaysWhichOfTwoColumnsIsTheKey() throws IOException {
    String text = "cell_id,id,lon,lat,range/1,2,11,45,900/2,3,12,45,900";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> plan(text, Map.of()))
        .withMessageContainingAll("'cell_id' and 'id'", "--column plan.cell=NAME");
    assertThat(read(plan(text, Map.of("cell", "ID")), "cell", "2")).isEqualTo("at 11.0");
    assertThat(read(plan(text, Map.of("cell", "cell_id")), "cell", "2")).isEqualTo("at 12.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          max_range | 900 | plan.range=NAME
          range_mi | 2 | plan.range=NAME
          geom_polygon | x | plan.range=NAME
          azimuth_true | 90 | plan.azimuth=NAME
          h_beam | 65 | plan.beam_width=NAME
          range | 35 | may be kilometres
          """)
  void noGuessTakesThePlaceOfAColumn(String name, String value, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> plan("cell,lon,lat," + name + "/1,11,45," + value, Map.of()))
        .withMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          azimuth,beam_width,range | 0,0,1000 | 820
          azimuth,antenna_type,range | 0,Omni,1000 | 820
          samples,range | 2,23 | 1636
          range_m | 23 | 104
          """)
  void aCellThatServesAllAroundIsNeverAsFineAsAFix(String names, String values, int accuracy)
      throws Exception {
    CellPlan plan = plan("cell,lon,lat," + names + "/1,11,45," + values, Map.of());

    assertThat(plan.locate("1", 1000)).isEqualTo(new Site(45, 11, accuracy));
  }

  private CellPlan plan(String lines, Map<String, String> columns) throws IOException {
    Path file = Files.writeString(folder.resolve("plan.csv"), lines.replace('/', '\n'));
    return new CellPlan(file, new CellPlan.Options(ZoneOffset.UTC, 2000, columns), note -> {});
  }

  private static String read(CellPlan plan, String names, String values) {
    ReportLayout layout =
        new ReportLayout(
            List.of(("phone,time," + names).split(",")),
            new ReportLayout.Choices(Map.of(), null, plan));
    Row row = new Row(layout, List.of(("p,2027-01-05T17:00:00Z," + values).split(",", -1)));
    RowParser.Parsed parsed = new RowParser(null).parse(row, phone -> 1);
    return parsed instanceof RowParser.Valid valid
        ? "at %.1f".formatted(valid.report().lon())
        : ((RowParser.Invalid) parsed).cause();
  }
}
