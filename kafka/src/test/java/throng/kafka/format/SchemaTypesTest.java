package throng.kafka.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.avro.Conversions;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Report;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser;
import throng.kafka.format.Format.Kind;

/** The less usual ways in which a schema holds a position. */
class SchemaTypesTest {
  private static final Report REPORT =
      new Report("p1", 1_799_168_403_250L, 45.5, 10.25, Double.NaN, Double.NaN);
  private static final Choices INDEXED =
      new Choices(Map.of(ReportField.LON, "at.0", ReportField.LAT, "at.1"), null);
  private static final double[] POSITION = {10.25, 45.5, 120};
  private static final String MESSAGE =
      "message R { string phone = 1; int64 time = 2; repeated double at = 3; map<string, Tag> tags = 4; } message Tag {}";

  @TempDir Path folder;
  private final ByteArrayOutputStream value = new ByteArrayOutputStream();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAvroArrayIsReadByIndex(boolean sizedBlocks) throws IOException {
    BinaryEncoder out = avro(sizedBlocks);
    out.writeArrayStart();
    out.setItemCount(POSITION.length);
    for (double each : POSITION) {
      out.startItem();
      out.writeDouble(each);
    }
    out.writeArrayEnd();
    out.flush();

    assertReads(
        Kind.AVRO, record("{'name':'at','type':{'type':'array','items':'double'}}"), INDEXED);
  }

  @Test
  void decimalsMayCarryTheirOwnScale() throws IOException {
    BinaryEncoder out = avro(false);
    out.writeInt(1);
    out.writeBytes(new BigDecimal("45.5").unscaledValue().toByteArray());
    out.writeBytes(
        new Conversions.BigDecimalConversion().toBytes(new BigDecimal("10.25"), null, null));
    String fields =
        """
        {'name':'lat','type':{'type':'record','name':'io.debezium.data.VariableScaleDecimal',
          'fields':[{'name':'scale','type':'int'},{'name':'value','type':'bytes'}]}},
        {'name':'lon','type':{'type':'bytes','logicalType':'big-decimal'}}
        """;

    assertReads(Kind.AVRO, record(fields), Choices.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRepeatedFieldIsReadByIndex(boolean packed) throws IOException {
    protobuf(packed);
    assertReads(Kind.PROTOBUF, "syntax = 'proto3'; " + MESSAGE, INDEXED);
  }

  @Test
  void anEditionIsRead() throws IOException {
    protobuf(true);
    assertReads(Kind.PROTOBUF, "edition = '2023'; " + MESSAGE, INDEXED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "syntax = 'proto2'; message R { required string phone = 1; optional int64 time = 2 [default = 7]; optional group At = 3 { required double lat = 4; optional double lon = 5; } extensions 9 to max; enum E { A = 1; } optional E e = 6; } extend R { optional int32 x = 9; }",
        "message R { required string phone = 1; optional int64 time = 2; oneof where { group At = 3 { optional double lat = 4; optional double lon = 5; } string cell = 7; } }",
        "/* } */ edition = '2024'; package a.b; import option 'gone.proto'; option (x) = { y: '}' }; export message R { string phone = 1; int64 time = 2; reserved old; At at = 3 [features.message_encoding = DELIMITED]; } local message At { double lat = 4; double lon = 5; } service S { rpc Get(R) returns (R) {} rpc Put(R) returns (R); }"
      })
  void aGroupIsRead(String schema) throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(value);
    out.writeString(1, REPORT.phone());
    out.writeTag(3, WireFormat.WIRETYPE_START_GROUP);
    out.writeDouble(4, REPORT.lat());
    out.writeDouble(5, REPORT.lon());
    out.writeTag(3, WireFormat.WIRETYPE_END_GROUP);
    out.writeInt64(2, REPORT.timeMillis());
    out.flush();
    Choices nested =
        new Choices(Map.of(ReportField.LON, "at.lon", ReportField.LAT, "at.lat"), null);

    assertReads(Kind.PROTOBUF, schema, nested);
    RecordParser parser = parser(Kind.PROTOBUF, schema, nested);
    for (int length = 1; length < value.size(); length++) {
      assertThat(parser.parse(0, Arrays.copyOf(value.toByteArray(), length), List.of(), name -> 1))
          .isInstanceOf(RowParser.Invalid.class);
    }
  }

  /** The record has a speed and no heading. */
  @ParameterizedTest
  @CsvSource({
    "'', '', NaN",
    "'', [features.field_presence = IMPLICIT], 0",
    "option features.field_presence = IMPLICIT;, '', 0",
    "option features = { field_presence: IMPLICIT };, '', 0",
    "option features.field_presence = IMPLICIT;, [features.field_presence = EXPLICIT], NaN"
  })
  void anEditionLeavesOutZerosOnlyWhereItSaysSo(String ofFile, String ofField, double heading)
      throws IOException {
    protobuf(true);
    String schema =
        "edition = '2023'; %s message R { string phone = 1; int64 time = 2; repeated double at = 3; float speed = 4; float heading = 5 %s; }"
            .formatted(ofFile, ofField);
    CodedOutputStream out = CodedOutputStream.newInstance(value);
    out.writeFloat(4, 2);
    out.flush();

    assertThat(
            parser(Kind.PROTOBUF, schema, INDEXED)
                .parse(0, value.toByteArray(), List.of(), name -> 1))
        .isEqualTo(
            new RowParser.Valid(new Report("p1", REPORT.timeMillis(), 45.5, 10.25, 2, heading), 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "option features.field_presence = IMPLICIT;"})
  void anImportedEditionMayDeclareOptions(String presence) throws IOException {
    Files.writeString(
        folder.resolve("o.proto"),
        """
        edition = "2023"; package o; import "google/protobuf/descriptor.proto"; %s
        enum Kind { NONE = 0; ODD = -1; NAME = 1; }
        extend google.protobuf.FieldOptions { Kind kind = 50001; }
        """
            .formatted(presence));
    protobuf(true);
    String marked = MESSAGE.replace("phone = 1", "phone = 1 [(o.kind) = NAME]");

    assertReads(Kind.PROTOBUF, "syntax = 'proto3'; import 'o.proto'; " + marked, INDEXED);
  }

  @Test
  void anUnusedArrayThatIsMostOfARecordChangesNothing() throws IOException {
    BinaryEncoder out = avro(false);
    out.writeLong(POSITION.length);
    for (double each : POSITION) {
      out.writeDouble(each);
    }
    out.writeLong(0);
    out.writeLong(400);
    out.writeFixed(new byte[400 * 6]);
    out.writeLong(0);
    String schema =
        """
        {"type": "record", "name": "R", "fields": [
          {"name": "phone", "type": "string"}, {"name": "time", "type": "long"},
          {"name": "at", "type": {"type": "array", "items": "double"}},
          {"name": "wifi", "type": {"type": "array", "items": {"type": "fixed", "name": "Mac", "size": 6}}}]}
        """;

    assertReads(Kind.AVRO, schema, INDEXED);
  }

  @Test
  void anOptionMayHaveASignedExponent() throws IOException {
    protobuf(true);
    String option =
        "import 'google/protobuf/descriptor.proto'; extend google.protobuf.FileOptions { double most = 50001; } option (most) = 1.8e+2; ";

    assertReads(Kind.PROTOBUF, "syntax = 'proto3'; " + option + MESSAGE, INDEXED);
  }

  private BinaryEncoder avro(boolean sizedBlocks) throws IOException {
    BinaryEncoder out =
        sizedBlocks
            ? EncoderFactory.get().blockingBinaryEncoder(value, null)
            : EncoderFactory.get().directBinaryEncoder(value, null);
    out.writeString(REPORT.phone());
    out.writeLong(REPORT.timeMillis());
    return out;
  }

  private void protobuf(boolean packed) throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(value);
    out.writeString(1, REPORT.phone());
    out.writeInt64(2, REPORT.timeMillis());
    if (packed) {
      out.writeTag(3, 2);
      out.writeUInt32NoTag(POSITION.length * Double.BYTES);
    }
    for (double each : POSITION) {
      if (packed) {
        out.writeDoubleNoTag(each);
      } else {
        out.writeDouble(3, each);
      }
    }
    out.flush();
  }

  private static String record(String position) {
    return "{'type':'record','name':'R','fields':[{'name':'phone','type':'string'},{'name':'time','type':'long'},%s]}"
        .formatted(position);
  }

  private RecordParser parser(Kind kind, String schema, Choices choices) throws IOException {
    Path file = Files.writeString(folder.resolve("r.proto"), schema.replace('\'', '"'));
    return new RecordParser(
        new Format(kind, file, Map.of(), null, null, null), choices, null, note -> {});
  }

  private void assertReads(Kind kind, String schema, Choices choices) throws IOException {
    assertThat(parser(kind, schema, choices).parse(0, value.toByteArray(), List.of(), name -> 1))
        .isEqualTo(new RowParser.Valid(REPORT, 1));
  }
}
