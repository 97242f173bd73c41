package throng.broker;

import com.google.common.base.Joiner;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import throng.client.input.ReportField;
import throng.kafka.format.Format;

/** Writes one report in each format, with a nested position and a field that is not read. */
final class Encoder {
  /** The options with which {@code feed} finds the fields. */
  static final Map<ReportField, String> COLUMNS =
      Map.of(ReportField.PHONE, "msisdn", ReportField.LAT, "fix.lat", ReportField.LON, "fix.lon");

  private static final String AVRO_SCHEMA =
      """
      {"type": "record", "name": "Location", "fields": [
        {"name": "msisdn", "type": "string"},
        {"name": "time", "type": {"type": "long", "logicalType": "timestamp-millis"}},
        {"name": "fix", "type": {"type": "record", "name": "Fix", "fields": [
          {"name": "lat", "type": "double"}, {"name": "lon", "type": "double"}]}},
        {"name": "speed", "type": "double"},
        {"name": "heading", "type": "int"},
        {"name": "cell", "type": "int"}]}
      """;

  private static final String PROTO_SCHEMA =
      """
      syntax = "proto3";
      message Fix { double lat = 1; double lon = 2; }
      message Location {
        string msisdn = 1; int64 time = 2; Fix fix = 3; double speed = 4; int32 heading = 5; int32 cell = 6;
      }
      """;

  private static final byte[] PREFIX = {0, 0, 0, 0, 1};

  /** Valid Italian mobile numbers, which cost more to put into one form than other names. */
  private static final long FIRST_NUMBER = 39_320_000_0000L;

  private final Format.Kind format;
  private final byte[] buffer = new byte[256];
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final BinaryEncoder avro = EncoderFactory.get().binaryEncoder(bytes, null);
  private long namedMillis;
  private String time = "";

  private record Fix(
      String phone, long millis, double lat, double lon, double speed, int heading, int cell) {}

  Encoder(Format.Kind format) {
    this.format = format;
  }

  /** Writes a format's schema into a folder, and gives the reader's properties for it. */
  static String properties(Format.Kind format, Path folder) throws IOException {
    return "format="
        + format
        + "\n"
        + switch (format) {
          case JSON -> "";
          case CSV -> "header=msisdn,time,fix.lat,fix.lon,speed,heading,cell\n";
          case AVRO ->
              "schema.1=" + Files.writeString(folder.resolve("location.avsc"), AVRO_SCHEMA) + "\n";
          case PROTOBUF ->
              "schema=" + Files.writeString(folder.resolve("location.proto"), PROTO_SCHEMA) + "\n";
        };
  }

  /** A phone stays where its number puts it, within 2 km of the middle of the default city. */
  static String name(int phone) {
    return "+" + (FIRST_NUMBER + phone);
  }

  byte[] encode(int phone, long millis) throws IOException {
    if (millis != namedMillis) {
      namedMillis = millis;
      time = Instant.ofEpochMilli(millis).toString();
    }
    SplittableRandom random = new SplittableRandom(phone);
    Fix fix =
        new Fix(
            name(phone),
            millis,
            random.nextInt(44_990_000, 45_010_000) / 1e6,
            random.nextInt(9_985_000, 10_015_000) / 1e6,
            random.nextInt(5) / 10.0,
            random.nextInt(360),
            random.nextInt(100_000));
    return switch (format) {
      case JSON -> json(fix).getBytes(StandardCharsets.UTF_8);
      case CSV ->
          Joiner.on(',')
              .join(fix.phone, time, fix.lat, fix.lon, fix.speed, fix.heading, fix.cell)
              .getBytes(StandardCharsets.UTF_8);
      case AVRO -> avro(fix);
      case PROTOBUF -> protobuf(fix);
    };
  }

  private String json(Fix fix) {
    return "{\"msisdn\":\""
        + fix.phone
        + "\",\"time\":\""
        + time
        + "\","
        + ("\"fix\":{\"lat\":" + fix.lat + ",\"lon\":" + fix.lon + "},")
        + ("\"speed\":"
            + fix.speed
            + ",\"heading\":"
            + fix.heading
            + ",\"cell\":"
            + fix.cell
            + "}");
  }

  private byte[] avro(Fix fix) throws IOException {
    bytes.reset();
    avro.writeFixed(PREFIX);
    avro.writeString(fix.phone);
    avro.writeLong(fix.millis);
    avro.writeDouble(fix.lat);
    avro.writeDouble(fix.lon);
    avro.writeDouble(fix.speed);
    avro.writeInt(fix.heading);
    avro.writeInt(fix.cell);
    avro.flush();
    return bytes.toByteArray();
  }

  private byte[] protobuf(Fix fix) throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(buffer);
    out.writeRawBytes(PREFIX);
    // The message's place in its file: one index, which is 1.
    out.writeSInt32NoTag(1);
    out.writeSInt32NoTag(1);
    out.writeString(1, fix.phone);
    out.writeInt64(2, fix.millis);
    out.writeTag(3, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(2 * CodedOutputStream.computeDoubleSize(1, 0));
    out.writeDouble(1, fix.lat);
    out.writeDouble(2, fix.lon);
    out.writeDouble(4, fix.speed);
    out.writeInt32(5, fix.heading);
    out.writeInt32(6, fix.cell);
    return Arrays.copyOf(buffer, out.getTotalBytesWritten());
  }
}
