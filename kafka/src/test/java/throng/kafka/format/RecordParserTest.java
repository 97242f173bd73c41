package throng.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Report;
import throng.client.cells.CellPlan;
import throng.client.ids.PhoneHash;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser;
import throng.kafka.format.Format.Kind;
import throng.model.IdKind;

/** Avro's records are written by Avro's own writer, and Protocol Buffers' by Wire's. */
class RecordParserTest {
  private static final long TIME = Instant.parse("2027-01-05T17:00:03.250Z").toEpochMilli();
  private static final double NONE = Double.NaN;
  private static final Report MOVING = new Report("15550100", TIME, 45.5, 10.25, 10, 90);
  private static final Report BARE = new Report("15550100", TIME, 45.5, 10.25, NONE, NONE);
  private static final byte[] PREFIX = {0, 0, 0, 0, 7};
  private static final String NESTED = "lat=fix.lat lon=fix.lon";
  private static final String PLAIN = "'phone':15550100,'time':" + TIME + ",'lat':45.5,'lon':10.25";

  private static final String AVRO =
      """
      {"type": "record", "name": "Event", "fields": [
        {"name": "note", "type": ["null", "string"]},
        {"name": "tags", "type": {"type": "map", "values": {"type": "array", "items": "int"}}},
        {"name": "phone", "type": "long"},
        {"name": "time", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "fix", "type": ["null", {"type": "record", "name": "Fix", "fields": [
          {"name": "lat", "type": "float"},
          {"name": "lon", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}}]}]},
        {"name": "speed_kmh", "type": ["null", "int"]},
        {"name": "heading", "type": "double"},
        {"name": "previous", "type": ["null", "Event"]}]}
      """;

  private static final String AVRO_RECORD =
      "{'note':null,'tags':{'a':[1,2]},'phone':15550100,'time':%d000,'fix':{'Fix':{'lat':45.5,'lon':'\\u0004\\u0001'}},'speed_kmh':{'int':36},'heading':90,'previous':null}"
          .formatted(TIME);

  private static final String PROTO =
      """
      syntax = "proto3";
      package net;
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      import "geo/fix.proto";
      option java_package = "com.example";
      message Event {
        uint64 phone = 1;
        google.protobuf.Timestamp time = 2;
        oneof place { geo.Fix fix = 3; string cell = 4; }
        google.protobuf.FloatValue speed = 5;
        sint32 heading = 6;
        optional double accuracy = 7;
        map<string, string> tags = 8;
        repeated int32 cells = 9;
        Event previous = 10;
      }
      """;

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  @Test
  void jsonHasTheRulesOfCsvAndMayBeNested() throws IOException {
    RecordParser parser =
        parser(Kind.JSON, null, "phone=who.MSISDN lon=at.coordinates.0 lat=at.coordinates.1");
    byte[] value =
        json(
            "{'who':{'msisdn':'15550100'},'x':[{'lat':1}],'Timestamp':'2027-01-05 18:00:03.250','lat':3,'at':{'coordinates':[10.25,'45,5']},'speedKmh':36,'course':90}");

    assertThat(read(parser, value)).isEqualTo(MOVING);
    assertThat(read(parser, Bytes.concat(PREFIX, value))).isEqualTo(MOVING);
    assertThat(notes).isEmpty();
  }

  @Test
  void noValueOutlivesItsRecord() throws IOException {
    RecordParser parser = parser(Kind.JSON, null, "speed=v");

    assertThat(read(parser, json("{" + PLAIN + ",'v':10,'heading':90}"))).isEqualTo(MOVING);
    assertThat(read(parser, json("{" + PLAIN + "}"))).isEqualTo(BARE);
    assertThat(read(parser, json("{" + PLAIN + ",'v':null,'heading':'NULL'}"))).isEqualTo(BARE);
  }

  @Test
  void otherFieldsAreIgnoredAndALookAlikeIsMentionedOnce() throws IOException {
    RecordParser parser = parser(Kind.JSON, null, "");
    for (int i = 0; i < 10_100; i++) {
      assertThat(read(parser, json("{'k" + i + "':1,'radius':5," + PLAIN + "}"))).isEqualTo(BARE);
    }
    assertThat(notes).singleElement().asString().contains("'radius' may be the accuracy");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      p1,45.5 | it is not JSON
      [{%s}] | not a JSON object
      {%s} {} | a second JSON value
      {%s | it is not JSON
      {%s,'lat':1} | 'lat' twice
      {%s,'lat_dir':'S'} | may hold a hemisphere
      {%s,'speed':3,'speed_unit':'mph'} | may hold the unit
      {%s,'speed':true} | neither text nor a number
      {%s,'speed':'45.5 or so'} | speed is not a number
      {'id':1,'time':1,'lat':45.5,'lon':1} | lacks [phone], and has 'time', 'lat', 'lon'
      {'+15550100':{'time':1,'lat':45.5,'lon':1}} | and has none
      {'time':1,'15550100 speed':2,'45.5,10':'x'} | lacks [phone, lat, lon]
      {'phone':1.01E+12,'time':1,'lat':45.5,'lon':1} | may have lost digits
      {'phone':'NULL','time':1,'lat':45.5,'lon':1} | placeholder
      {'phone':1,'time':1799168403,'lat':145.5,'lon':1} | lat is not from -90 to 90
      """)
  void aBadRecordNamesItsCauseAndNoValue(String value, String cause) throws IOException {
    RecordParser parser = parser(Kind.JSON, null, "");

    assertThat(read(parser, json(value.formatted(PLAIN))))
        .asString()
        .contains(cause)
        .doesNotContain("45.5", "1555");
    assertThat(read(parser, null)).isEqualTo("it has no value");
    assertThat(read(parser, json("{" + PLAIN + "}"))).isEqualTo(BARE);
  }

  @Test
  void csvHasTheUsualColumnsOrThoseOfAHeader() throws IOException {
    RecordParser usual = parser(Kind.CSV, null, "");
    String line = "15550100," + TIME + ",45.5,10.25";
    RecordParser own =
        parser(
            new Format(Kind.CSV, null, Map.of(), null, "lon; note; lat; id; time", null),
            "phone=id");

    assertThat(read(usual, json(line + "\r\n"))).isEqualTo(BARE);
    assertThat(read(usual, json(line + ",10,90"))).isEqualTo(MOVING);
    assertThat(read(usual, json(line + ",10"))).asString().contains("5 fields, not 4 or 6 or 7");
    assertThat(read(usual, json(line + "\n" + line))).asString().contains("several lines");
    assertThat(read(own, json("10,25; 'a;b' ;45,5;15550100;" + TIME))).isEqualTo(BARE);
  }

  @Test
  void avroIsReadWithOrWithoutAPrefixThoughBothStartWithZero() throws IOException {
    RecordParser parser = parser(Kind.AVRO, AVRO, NESTED);
    byte[] value = avro(AVRO, AVRO_RECORD);

    assertThat(value[0]).isZero();
    for (byte[] each : List.of(value, Bytes.concat(PREFIX, value), value)) {
      assertThat(read(parser, each)).isEqualTo(MOVING);
    }
    assertThat(read(parser, Arrays.copyOf(value, value.length + 1)))
        .asString()
        .contains("does not fit");
  }

  @Test
  void eachRegistryIdMayHaveItsOwnSchema() throws IOException {
    String next = AVRO.replace("\"double\"", "\"int\"");
    Map<String, Path> schemas = Map.of("7", file("7.avsc", AVRO), "8", file("8.avsc", next));
    RecordParser parser = parser(new Format(Kind.AVRO, null, schemas, null, null, null), NESTED);
    byte[] value = avro(next, AVRO_RECORD);

    assertThat(read(parser, Bytes.concat(PREFIX, avro(AVRO, AVRO_RECORD)))).isEqualTo(MOVING);
    assertThat(read(parser, Bytes.concat(new byte[] {0, 0, 0, 0, 8}, value))).isEqualTo(MOVING);
    assertThat(read(parser, Bytes.concat(new byte[] {0, 0, 0, 0, 9}, value)))
        .asString()
        .contains("'schema.9'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAvroIdThatIsNotListedIsNeverReadByTheBareSchema(boolean othersListed) throws IOException {
    Path schema = file("7.avsc", AVRO);
    Map<String, Path> listed = othersListed ? Map.of("7", schema) : Map.of();
    RecordParser parser = parser(new Format(Kind.AVRO, schema, listed, null, null, null), NESTED);

    assertThat(read(parser, Bytes.concat(new byte[] {0, 0, 0, 0, 9}, avro(AVRO, AVRO_RECORD))))
        .asString()
        .contains("'schema.9'");
  }

  @Test
  void onceAProtobufIdIsListedNoOtherIsRead() throws IOException {
    parser(Kind.PROTOBUF, PROTO, NESTED);
    Path schema = folder.resolve("event.proto");
    RecordParser parser =
        parser(new Format(Kind.PROTOBUF, schema, Map.of("8", schema), null, null, null), NESTED);

    assertThat(read(parser, Bytes.concat(PREFIX, protobuf(Map.of()))))
        .asString()
        .contains("'schema.7'");
  }

  @Test
  void aRecordThatNamesAnotherMessageIsInvalid() throws IOException {
    String others = "enum E { X = 0; } message A { message B { message C { message D {} } } }\n";
    parser(Kind.PROTOBUF, PROTO, NESTED);
    Path schema = file("event.proto", PROTO.replace("message Event", others + "message Event"));
    RecordParser parser =
        parser(new Format(Kind.PROTOBUF, schema, Map.of(), "Event", null, null), NESTED);
    byte[] value = protobuf(Map.of("speed", 10f, "heading", 90));

    assertThat(read(parser, Bytes.concat(PREFIX, new byte[] {2, 2}, value))).isEqualTo(MOVING);
    for (byte[] indexes : new byte[][] {{0}, {2, 0}, {2, 4}, {4, 0, 0}, {8, 0, 0, 0, 0}, {1}}) {
      assertThat(read(parser, Bytes.concat(PREFIX, indexes, value)))
          .asString()
          .contains("names another message than net.Event");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'timestamp':1",
        "'Time':{'zone':1}",
        "'latitude':1,'lng':2,'long':true",
        "'velocity':[1,2],'speed_kmh':3,'course':'A1'",
        "'hemisphere':1",
        "'lat_dir':'N','lon_dir':'E'",
        "'speed_unit':'m/s','heading_unit':null,'accuracy_unit':'ft'"
      })
  void aJsonFieldThatNoColumnUsesChangesNothing(String extra) throws IOException {
    String used = PLAIN + ",'speed':10,'heading':90";
    for (String members : List.of(extra + "," + used, used + "," + extra)) {
      assertThat(read(parser(Kind.JSON, null, ""), json("{" + members + "}"))).isEqualTo(MOVING);
    }
  }

  @Test
  void protobufIsReadWithEachKindOfPrefix() throws IOException {
    RecordParser parser = parser(Kind.PROTOBUF, PROTO, NESTED);
    byte[] value = protobuf(Map.of("speed", 10f, "heading", 90));

    assertThat(read(parser, value)).isEqualTo(MOVING);
    for (byte[] indexes : new byte[][] {{}, {0}, {2, 0}}) {
      assertThat(read(parser, Bytes.concat(PREFIX, indexes, value))).isEqualTo(MOVING);
    }
  }

  @Test
  void inProto3OnlyAPlainNumberIsZeroWhenUnset() throws IOException {
    assertThat(read(parser(Kind.PROTOBUF, PROTO, NESTED), protobuf(Map.of())))
        .isEqualTo(new Report("15550100", TIME, 45.5, 10.25, NONE, 0, NONE));
  }

  @Test
  void anUnsetAccuracyIsNotOneOfZero() throws IOException {
    RecordParser parser = parser(Kind.PROTOBUF, PROTO, NESTED + " accuracy=heading heading=");

    assertThat(read(parser, protobuf(Map.of()))).isEqualTo(BARE);
  }

  @Test
  void inProto3ACoordinateThatIsLeftOutIsMissing() throws IOException {
    RecordParser parser = parser(Kind.PROTOBUF, PROTO, NESTED);

    assertThat(read(parser, protobuf(Map.of("fix", Map.of("lat", 45.5)))))
        .asString()
        .contains("lon is missing", "optional");
    assertThat(read(parser, protobuf(Map.of("fix", Map.of("lon", 10.25)))))
        .asString()
        .contains("lat is missing");
    assertThat(read(parser, protobuf(Map.of("fix", Map.of()))))
        .as("0,0 is how devices say that they have no fix")
        .isEqualTo(new Report("15550100", TIME, 0, 0, NONE, 0, NONE));
    assertThat(read(parser, protobuf(Map.of("fix", Map.of("lat", 51.5, "lon", 0.0)))))
        .as("a 0 that is written")
        .isEqualTo(new Report("15550100", TIME, 51.5, 0, NONE, 0, NONE));
  }

  @Test
  void aSchemaThatCanReadNoReportIsRefusedAtOnce() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parser(Kind.AVRO, AVRO, ""))
        .withMessageContainingAll("lacks [lat, lon]", "'fix.lat'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parser(Kind.AVRO, AVRO, NESTED + " accuracy=acc"))
        .withMessageContaining("no field 'acc'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parser(Kind.AVRO, PROTO, NESTED))
        .withMessageContaining("not an Avro schema");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parser(Kind.PROTOBUF, AVRO, NESTED))
        .withMessageContaining("as a .proto file");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parser(Kind.PROTOBUF, PROTO + "message Other {}", NESTED))
        .withMessageContaining("[net.Event, net.Other]");
  }

  @ParameterizedTest
  @EnumSource
  void damagedBytesNeverThrowOrHarmTheNextRecord(Kind kind) throws IOException {
    RecordParser parser =
        parser(kind, kind == Kind.AVRO ? AVRO : PROTO, kind.needsSchema() ? NESTED : "");
    byte[] good =
        switch (kind) {
          case JSON -> json("{" + PLAIN + ",'speed':10,'heading':90}");
          case CSV -> json("15550100,2027-01-05T17:00:03.250Z,45.5,10.25,10,90");
          case AVRO -> Bytes.concat(PREFIX, avro(AVRO, AVRO_RECORD));
          case PROTOBUF -> protobuf(Map.of("speed", 10f, "heading", 90));
        };
    Random random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      byte[] bad =
          Arrays.copyOf(
              good, random.nextBoolean() ? good.length : 1 + random.nextInt(good.length + 9));
      int at = random.nextInt(bad.length);
      Arrays.fill(
          bad, at, Math.min(bad.length, at + 1 + random.nextInt(5)), (byte) random.nextInt(256));
      read(parser, bad);
      assertThat(read(parser, good)).isEqualTo(MOVING);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "__value_schema_id, 0000000008, 8",
    "__value_schema_id, 01000102030405060708090a0b0c0d0e0f, 00010203-0405-0607-0809-0a0b0c0d0e0f",
    "apicurio.value.globalId, 0000000000000108, 264",
    "value.schema.version.id, 0300000008, 12884901896",
    "Schema-Version, 5632, v2",
    "schema-fingerprint, 6162, ab",
    "apicurio.value.contentHash, 6162, ab",
    "content-type, 6176726f2f62696e6172792b3861, avro_binary_8a"
  })
  void anIdInAHeaderPicksTheSchema(String name, String hex, String id) throws IOException {
    String next = AVRO.replace("\"double\"", "\"int\"");
    Path first = file("7.avsc", AVRO);
    Header header = new RecordHeader(name, HexFormat.of().parseHex(hex));
    Header other = new RecordHeader("__key_schema_id", PREFIX);
    Map<String, Path> both = Map.of(id, file("8.avsc", next));
    RecordParser lacking = parser(new Format(Kind.AVRO, first, Map.of(), null, null, null), NESTED);
    RecordParser parser = parser(new Format(Kind.AVRO, first, both, null, null, null), NESTED);

    assertThat(read(parser, avro(next, AVRO_RECORD), header, other)).isEqualTo(MOVING);
    assertThat(read(lacking, avro(AVRO, AVRO_RECORD), other)).isEqualTo(MOVING);
    assertThat(read(lacking, avro(AVRO, AVRO_RECORD), header))
        .asString()
        .contains("'schema." + id + "'", name);
  }

  @Test
  void everyHeaderThatNamesTheSchemaIsPartOfItsId() throws IOException {
    RecordParser parser = parser(Kind.AVRO, AVRO, NESTED);
    byte[] value = avro(AVRO, AVRO_RECORD);
    Header id = new RecordHeader("schemaId", json("7"));
    Header version = new RecordHeader("schemaVersion", json("2"));

    assertThat(read(parser, value, id)).isEqualTo(MOVING);
    assertThat(read(parser, value, version, id)).asString().contains("'schema.7-2'");
    assertThat(read(parser, value, new RecordHeader("avro.schema", json(AVRO))))
        .asString()
        .contains("'avro.schema'")
        .isNotEqualTo(read(parser, value, new RecordHeader("avro.schema", json(AVRO + " "))));
  }

  @Test
  void aHeaderAlsoNamesTheMessage() throws IOException {
    RecordParser parser = parser(Kind.PROTOBUF, PROTO, NESTED);
    byte[] value = protobuf(Map.of("speed", 10f, "heading", 90));
    String name = "__value_schema_id";

    assertThat(read(parser, value, new RecordHeader(name, Bytes.concat(PREFIX, new byte[] {0}))))
        .isEqualTo(MOVING);
    assertThat(read(parser, value, new RecordHeader(name, Bytes.concat(PREFIX, new byte[] {2, 2}))))
        .asString()
        .contains("names another message");
  }

  @Test
  void otherRegistriesPrefixesAreReadOrNamed() throws IOException {
    String id = "01010101-0101-0101-0101-010101010101";
    byte[] uuid = HexFormat.of().parseHex(id.replace("-", ""));
    byte[] value = avro(AVRO, AVRO_RECORD);
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (DeflaterOutputStream out = new DeflaterOutputStream(packed)) {
      out.write(value);
    }
    byte[] glued = Bytes.concat(new byte[] {3, 0}, uuid, value);
    RecordParser lacking = parser(Kind.AVRO, AVRO, NESTED);
    Map<String, Path> listed = Map.of(id, file("7.avsc", AVRO));
    RecordParser parser = parser(new Format(Kind.AVRO, null, listed, null, null, null), NESTED);

    assertThat(read(parser, glued)).isEqualTo(MOVING);
    assertThat(read(parser, Bytes.concat(new byte[] {3, 5}, uuid, packed.toByteArray())))
        .isEqualTo(MOVING);
    assertThat(read(lacking, glued)).asString().contains("'schema." + id + "'", "AWS Glue");
    assertThat(read(lacking, Bytes.concat(new byte[4], PREFIX, value))).isEqualTo(MOVING);
    assertThat(read(lacking, Bytes.concat(new byte[] {(byte) 0xc3, 1}, new byte[8], value)))
        .asString()
        .contains("single-object");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      lat=a.0.lat lon=a.0.lon | 'phone':15550100,'a':[{'lat':45.5,'lon':10.25}%s] | ,{'lat':1,'lon':1}
      lat=a.0.1 lon=a.0.0 | 'phone':15550100,'a':[[10.25,45.5,7]%s] | ,[1,1]
      lat=a.0.lat lon=a.0.lon | 'phone':15550100,'a':{'0':{'lat':45.5,'lon':10.25}%s} | ,'1':{'lat':1,'lon':1}
      phone=a.0 | 'lat':45.5,'lon':10.25,'a':[15550100%s] | ,15550101
      """)
  void aBatchInJsonIsRefusedByName(String columns, String members, String more) throws IOException {
    RecordParser parser = parser(Kind.JSON, null, columns);
    String record = "{'time':" + TIME + "," + members + "}";

    assertThat(read(parser, json(record.formatted(more))))
        .asString()
        .contains("'a' has several items");
    assertThat(read(parser, json(record.formatted("")))).isEqualTo(BARE);
  }

  @Test
  void soAreReportsInAMemberThatIsNotRead() throws IOException {
    RecordParser parser = parser(Kind.JSON, null, "");

    assertThat(read(parser, json("{" + PLAIN + ",'more':[{" + PLAIN + "}]}")))
        .asString()
        .contains("further reports");
    assertThat(read(parser, json("{" + PLAIN + ",'masts':[{'lat':45,'lon':10}]}"))).isEqualTo(BARE);
  }

  @Test
  void soIsOneInAvroOrProtocolBuffers() throws IOException {
    String schema =
        AVRO.replace(
            "\"tags\", \"type\": {\"type\": \"map\", \"values\"",
            "\"tags\", \"type\": {\"type\": \"array\", \"items\"");
    RecordParser avro = parser(Kind.AVRO, schema, NESTED + " phone=tags.0.0");
    String record = AVRO_RECORD.replace("{'a':[1,2]}", "[[15550100]%s]");

    assertThat(read(avro, avro(schema, record.formatted("")))).isEqualTo(MOVING);
    assertThat(read(avro, avro(schema, record.formatted(",[2]"))))
        .asString()
        .contains("'tags' has several items");
    assertThat(read(parser(Kind.PROTOBUF, PROTO, NESTED + " phone=cells.0"), protobuf(Map.of())))
        .asString()
        .contains("'cells' has several items");
  }

  @Test
  void theAccuracyBesideANestedLatitudeIsRead() throws IOException {
    String record =
        "{'phone':15550100,'time':%d,'fix':{'lat':45.5,'lon':10.25,'accuracy_km':2.5}}"
            .formatted(TIME);

    assertThat(read(parser(Kind.JSON, null, NESTED), json(record)))
        .isEqualTo(new Report("15550100", TIME, 45.5, 10.25, NONE, NONE, 2500));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'range':2500",
        "'radius_km':'2.5'",
        "'cell':{'15550100':[{'uncertainty':900}]}",
        "'gps':{'accuracy':101}",
        "'uncertainty':{'meters':2500}",
        "'uncertaintyEllipse':{'semiMajor':2500}",
        "'gps':{'accuracy':{'value':2500}}",
        "'radius':{'km':2.5}",
        "'range':'2500 m'",
        "'range':'±2.5km'",
        "'range':'2,500'",
        "'cellrange':2500",
        "'sigma':900",
        "'range':[2500]"
      })
  void aCoarseAccuracyThatIsNotReadIsRefusedByName(String member) throws IOException {
    byte[] value = json("{" + member + "," + PLAIN + "}");
    RecordParser parser = parser(Kind.JSON, null, "");

    assertThat(read(parser, value))
        .asString()
        .contains("' may be the accuracy")
        .doesNotContain("1555");
    assertThat(read(parser, json("{" + member + ",'accuracy':5," + PLAIN + "}")))
        .isInstanceOf(Report.class);
    assertThat(read(parser(Kind.JSON, null, "accuracy="), value)).isEqualTo(BARE);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parser(Kind.AVRO, AVRO.replace("note", "range"), NESTED))
        .withMessageContaining("'range' may be the accuracy");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'altitude':{'accuracy':300}",
        "'battery':{'range':9000}",
        "'range':'50 m'",
        "'error':'404 lost'",
        "'error':{'status':503}",
        "'radius':{'value':20}",
        "'cell':{'value':2500}"
      })
  void otherNestedNumbersAreNoAccuracy(String member) throws IOException {
    assertThat(read(parser(Kind.JSON, null, ""), json("{" + member + "," + PLAIN + "}")))
        .isEqualTo(BARE);
  }

  @Test
  void aRecordOfAnyFormatMayNameItsCell() throws IOException {
    Path file = file("plan.csv", "cell_id,lat,lon,range\n22201000000001,45.5,10.25,1000\n");
    String avro =
        "{'type':'record','name':'E','fields':[{'name':'user_id','type':'string'},"
            + "{'name':'timestamp','type':'long'},{'name':'cell_id','type':'long'}]}";
    avro = avro.replace('\'', '"');
    String event = "{'user_id':'15550100','timestamp':" + TIME + ",'cell_id':22201000000001}";
    file(
        "event.proto",
        "syntax = \"proto3\"; message E { string user_id = 1; int64 timestamp = 2; uint64 cell_id = 3; }");
    byte[] protobuf =
        ProtoSchema.load(folder.resolve("event.proto"), "E")
            .types()
            .protoAdapter("E", false)
            .encode(Map.of("user_id", "15550100", "timestamp", TIME, "cell_id", 22201000000001L));
    Report atCell = new Report("15550100", TIME, 45.5, 10.25, NONE, NONE, 820);

    try (CellPlan plan = CellPlan.watch(file, CellPlan.Options.DEFAULT, note -> {})) {
      RecordParser json = parser(Kind.JSON, null, plan);
      assertThat(read(json, json(event.replace("{", "{'range':900,")))).isEqualTo(atCell);
      assertThat(read(json, json(event.replace("222", "223"))))
          .isEqualTo("cell is not in the plan");
      assertThat(read(parser(Kind.CSV, null, plan), json("15550100," + TIME + ",22201000000001")))
          .isEqualTo(atCell);
      assertThat(read(parser(Kind.AVRO, file("e.avsc", avro), plan), avro(avro, event)))
          .isEqualTo(atCell);
      assertThat(read(parser(Kind.PROTOBUF, folder.resolve("event.proto"), plan), protobuf))
          .isEqualTo(atCell);
    }
  }

  @Test
  @ExpectedToFail("feed-68: under a lone schema, another file's message with like fields is read")
  void aMessageOfAnotherFileIsInvalid() throws IOException {
    String fields = " { string phone = 1; int64 time = 2; double lat = 3; double lon = 4; }";
    RecordParser parser = parser(Kind.PROTOBUF, "syntax = \"proto3\"; message Fix" + fields, "");
    byte[] home =
        ProtoSchema.load(file("home.proto", "syntax = \"proto3\"; message Home" + fields), "Home")
            .types()
            .protoAdapter("Home", false)
            .encode(Map.of("phone", "15550100", "time", TIME, "lat", 45.5, "lon", 10.25));

    assertThat(read(parser, Bytes.concat(new byte[] {0, 0, 0, 0, 8, 0}, home)))
        .isNotInstanceOf(Report.class);
  }

  @Test
  void anOperatorsCodeOf0AndApicuriosNameOfTheMessageAreRead() throws IOException {
    Path file =
        file(
            "plan.csv",
            "radio,mcc,mnc,cell,lat,lon,range\nLTE,460,0,7,45.5,10.25,1000\n"
                + "GSM,460,0,7,45.5,10.5,1000\nLTE,460,1,7,45.5,10.75,1000\n");
    Path schema =
        file(
            "event.proto",
            "syntax = \"proto3\"; enum R { NONE = 0; RAT_LTE = 1; } message E { string phone = 1;"
                + " int64 time = 2; uint32 mcc = 3; uint32 mnc = 4; uint32 cell = 5; R rat = 6; }");
    byte[] event =
        ProtoSchema.load(schema, "E")
            .types()
            .protoAdapter("E", false)
            .encode(
                Map.of("phone", "15550100", "time", TIME, "mcc", 460, "cell", 7, "rat", "RAT_LTE"));
    byte[] named = {0, 0, 0, 0, 7, 3, 10, 1, 'E'};
    Report atCell = new Report("15550100", TIME, 45.5, 10.25, NONE, NONE, 820);

    try (CellPlan plan = CellPlan.watch(file, CellPlan.Options.DEFAULT, note -> {})) {
      RecordParser parser = parser(Kind.PROTOBUF, schema, plan);
      assertThat(read(parser, event)).isEqualTo(atCell);
      assertThat(read(parser, Bytes.concat(named, event))).isEqualTo(atCell);
      assertThat(read(parser, Bytes.concat(named, new byte[1], event))).isEqualTo(atCell);
    }
  }

  private RecordParser parser(Kind kind, Path schema, CellPlan plan) throws IOException {
    Format format = new Format(kind, schema, Map.of(), null, null, null);
    return new RecordParser(format, new Choices(Map.of(), null, plan), null, notes::add);
  }

  private RecordParser parser(Kind kind, String schema, String columns) throws IOException {
    file(
        "geo/fix.proto",
        "syntax = \"proto3\"; package geo; message Fix { double lat = 1; double lon = 2; }");
    Path file = schema == null ? null : file("event.proto", schema);
    return parser(
        new Format(kind, file, kind == Kind.AVRO ? Map.of("7", file) : Map.of(), null, null, null),
        columns);
  }

  private RecordParser parser(Format format, String columns) throws IOException {
    Map<ReportField, String> names = new HashMap<>();
    Splitter.on(' ')
        .omitEmptyStrings()
        .withKeyValueSeparator('=')
        .split(columns)
        .forEach((field, name) -> names.put(ReportField.valueOf(Ascii.toUpperCase(field)), name));
    return new RecordParser(format, new Choices(names, null), ZoneId.of("Europe/Rome"), notes::add);
  }

  private Path file(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.writeString(folder.resolve(name), text);
  }

  /** The report, or why there is none. */
  private static Object read(RecordParser parser, byte[] value, Header... headers) {
    RowParser.Parsed row =
        parser.parse(
            0, value, List.of(headers), new PhoneHash(new byte[16], "", IdKind.UNSTATED)::of);
    return row instanceof RowParser.Valid valid
        ? valid.report()
        : ((RowParser.Invalid) row).cause();
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static byte[] avro(String schemaText, String record) throws IOException {
    Schema schema = new Schema.Parser().parse(schemaText);
    Object datum =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, record.replace('\'', '"')));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(datum, EncoderFactory.get().directBinaryEncoder(out, null));
    return out.toByteArray();
  }

  private byte[] protobuf(Map<String, Object> motion) throws IOException {
    Map<String, Object> event = new TreeMap<>(motion);
    event.put("phone", 15550100L);
    event.put("time", Instant.ofEpochMilli(TIME));
    event.putIfAbsent("fix", new TreeMap<>(Map.of("lat", 45.5, "lon", 10.25)));
    event.put("cells", List.of(1, 2));
    event.put("previous", Map.of("phone", 9L, "heading", 9));
    return ProtoSchema.load(folder.resolve("event.proto"), "Event")
        .types()
        .protoAdapter("net.Event", false)
        .encode(event);
  }
}
