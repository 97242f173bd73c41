package throng.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMultiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.client.cells.CellPlan;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser.Parsed;
import throng.client.input.RowParser.Valid;
import throng.kafka.format.Format.Kind;
import throng.testkit.RandomTexts;

/** Holds the quick ways to read records to the strict ones. */
class QuickRecordsTest {
  private final RandomTexts texts = new RandomTexts();

  @Test
  void flatJsonSaysWhatTheParserFindsInIt() throws IOException {
    RecordParser quick = parser(Kind.JSON, Choices.NONE);
    RecordParser strict = parser(Kind.JSON, Choices.NONE);
    List<Parsed> all = new ArrayList<>();
    for (int i = 0; i < 50_000; i++) {
      String members =
          ",'note':true|,'note':'x','note':1|,'accuracy':8|,'accuracy':null|,'radius':5|,'radius':5000|,'latitude':7"
              + "|,'speed':9,'heading':90|,'speed':9,'speed_unit':'m/s'|,'speed':9,'speed_unit':'km/h'|,'lon':1";
      String record = texts.damaged(texts.jsonReport(members.split("\\|", -1)), "\"\\,:{} 0-.e\1");
      all.add(parse(quick, record));
      // A byte-order mark takes the parser.
      assertThat(said(all.get(i))).as(record).isEqualTo(said(parse(strict, "\uFEFF" + record)));
    }
    assertThat(all).filteredOn(Valid.class::isInstance).hasSizeGreaterThan(15_000);
  }

  @Test
  void aPlainLineSaysWhatTheParserFindsInIt() throws IOException {
    RecordParser parser = parser(Kind.CSV, Choices.NONE);
    for (int i = 0; i < 10_000; i++) {
      String line = "p,\"1799168403\",45.5,10.25" + texts.anyOf("", "\n", "\r", ",1,2");
      String record = texts.damaged(line, "\",\r\n é");
      // A blank line takes the parser.
      assertThat(parse(parser, record)).as(record).isEqualTo(parse(parser, "\n" + record));
    }
  }

  @Test
  void cellsThatAreLookedUpTogetherAreEachRecordsOwn(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(folder.resolve("plan"), "cell,lat,lon,range\n1,45,10,500\n2,46,11,900\n");
    try (CellPlan plan = CellPlan.watch(file, CellPlan.Options.DEFAULT, note -> {})) {
      RecordParser parser = parser(Kind.JSON, new Choices(Map.of(), null, plan));
      List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
      List<Parsed> alone = new ArrayList<>();
      List<CellPlan.Event> events = new ArrayList<>();
      for (int i = 0; i < 700; i++) {
        events.add(new CellPlan.Event("p" + i, 1799168403000L + i, "" + texts.under(3)));
        String event =
            "{\"phone\":\"p%d\",\"time\":1799168403,\"cell\":%s}"
                .formatted(i, events.get(i).cell());
        String record = texts.mostly(event, "", "{}", texts.jsonReport(",'cell':2,'accuracy':5"));
        records.add(new ConsumerRecord<>("t", 0, 0, null, record.getBytes(UTF_8)));
        alone.add(parse(parser, record));
      }
      assertThat(parser.parse(records, String::hashCode)).isEqualTo(alone);
      assertThat(alone).filteredOn(Valid.class::isInstance).hasSizeGreaterThan(300);
      assertThat(plan.reports(events))
          .isEqualTo(
              events.stream().map(e -> plan.report(e.phone(), e.timeMillis(), e.cell())).toList());
    }
  }

  /** A message lists a record's names in the order in which its decoder first met them. */
  private static Object said(Parsed row) {
    return row instanceof Valid
        ? row
        : ImmutableMultiset.copyOf(Splitter.on(CharMatcher.anyOf(",. ")).split(row.toString()));
  }

  private static RecordParser parser(Kind kind, Choices choices) throws IOException {
    return new RecordParser(
        new Format(kind, null, Map.of(), null, null, null), choices, null, note -> {});
  }

  private static Parsed parse(RecordParser parser, String record) {
    return parser.parse(0, record.getBytes(UTF_8), List.of(), String::hashCode);
  }
}
