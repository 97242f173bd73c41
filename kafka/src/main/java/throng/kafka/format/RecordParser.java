package throng.kafka.format;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import throng.client.input.Cells;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser;

/** Makes reports of records' values, by the rules for any row. Only one thread may use it. */
public final class RecordParser {
  /** Confluent's prefix is a zero, and the schema's id in four bytes. Apicurio 2's has eight. */
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private static final int LONG_PREFIX_BYTES = 1 + Long.BYTES;

  /** AWS Glue's is a 3, then a 0 or for zlib a 5, and the UUID of the schema's version. */
  private static final int GLUE_BYTES = 2 + SchemaHeaders.UUID_BYTES;

  private static final byte GLUE = 3;
  private static final byte ZLIB = 5;
  private static final int MAX_INFLATED_BYTES = 1 << 20;

  private final Format format;
  private final RowParser rules;
  private final Values values = new Values();

  /** Records whose cells are looked up together; none if there is no plan. */
  private final List<Values> waiting;

  private final SchemaHeaders schemaHeaders = new SchemaHeaders();
  private final Decoder usual;
  private final Map<String, Decoder> byId = new HashMap<>();

  /**
   * Reads the schemas, or throws an {@link IllegalArgumentException} that says what is wrong.
   *
   * @param zone of times that have no offset
   */
  public RecordParser(Format format, Choices choices, @Nullable ZoneId zone, Consumer<String> notes)
      throws IOException {
    this.format = format;
    rules = new RowParser(zone);
    waiting =
        Stream.generate(Values::new).limit(choices.cells() == null ? 0 : Cells.BATCH).toList();
    usual = decoder(format.schema(), choices, notes);
    for (Map.Entry<String, Path> schema : format.schemas().entrySet()) {
      byId.put(schema.getKey(), decoder(schema.getValue(), choices, notes));
    }
  }

  private Decoder decoder(@Nullable Path schema, Choices choices, Consumer<String> notes)
      throws IOException {
    if (format.kind().needsSchema() && schema == null) {
      return (bytes, from) -> values.fail("it has no registry's prefix, and 'schema' is not set");
    }
    return switch (format.kind()) {
      case JSON -> new JsonDecoder(choices, values, notes);
      case CSV -> new CsvDecoder(format.header(), choices, values, notes);
      case AVRO -> new AvroDecoder(Objects.requireNonNull(schema), choices, values, notes);
      case PROTOBUF ->
          new ProtobufDecoder(
              Objects.requireNonNull(schema), format.message(), choices, values, notes);
    };
  }

  /** Takes the phone's id from {@code phoneId}. An invalid row's line is the offset. */
  public RowParser.Parsed parse(
      long offset,
      byte @Nullable [] value,
      Iterable<Header> headers,
      ToLongFunction<String> phoneId) {
    read(offset, value, headers);
    return rules.parse(values, phoneId);
  }

  /** As the form above for each record, and quicker for those that name a cell. */
  public List<RowParser.Parsed> parse(
      List<ConsumerRecord<byte[], byte[]>> records, ToLongFunction<String> phoneId) {
    List<RowParser.Parsed> parsed = new ArrayList<>(records.size());
    int count = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      read(record.offset(), record.value(), record.headers());
      if (waiting.isEmpty()) {
        parsed.add(rules.parse(values, phoneId));
        continue;
      }
      waiting.get(count++).copy(values);
      if (count == waiting.size() || parsed.size() + count == records.size()) {
        parsed.addAll(rules.parse(waiting.subList(0, count), phoneId));
        count = 0;
      }
    }
    return parsed;
  }

  private void read(long offset, byte @Nullable [] value, Iterable<Header> headers) {
    values.start(offset);
    if (value == null || value.length == 0) {
      values.fail("it has no value");
    } else {
      decode(offset, value, format.kind().needsSchema() ? schemaHeaders.find(headers) : null);
    }
  }

  private void decode(long offset, byte[] value, SchemaHeaders.@Nullable Found header) {
    boolean glue = value.length > GLUE_BYTES && value[0] == GLUE && isCodec(value[1]);
    boolean possible = glue || (value.length >= PREFIX_BYTES && value[0] == 0);
    Boolean stated = format.prefixed();
    if ((header != null && header.indexes() != null)
        || !Objects.requireNonNullElse(stated, possible)) {
      readBare(value, header);
    } else if (!possible) {
      values.fail("it has no registry's prefix");
    } else {
      if (glue) {
        readGlue(value);
      } else {
        readPrefixed(value);
      }
      String problem = values.problem();
      if (problem != null && stated == null && format.kind() == Format.Kind.AVRO) {
        // Bare Avro may start so too. A reading counts only if it uses every byte.
        values.start(offset);
        readBare(value, header);
        if (values.problem() != null) {
          values.fail(
              format.schema() == null && header == null
                  ? problem
                  : problem + ". Read with no prefix, " + values.problem());
        }
      }
    }
  }

  private static boolean isCodec(byte value) {
    return value == 0 || value == ZLIB;
  }

  private void readBare(byte[] value, SchemaHeaders.@Nullable Found header) {
    if (header == null) {
      usual.decode(value, 0);
      if (values.problem() != null
          && value[0] == (byte) 0xc3
          && value.length > 1
          && value[1] == 1) {
        values.fail("it has the marker of Avro's single-object encoding, which is not read");
      }
      return;
    }
    Decoder named = named(header.id());
    if (named == null) {
      failUnlisted(header.id(), "the id in its header " + ReportLayout.quoted(header.header()));
    } else if (header.indexes() == null || format.kind() == Format.Kind.AVRO) {
      named.decode(value, 0);
    } else {
      named.decode(Bytes.concat(new byte[1], header.indexes(), value), 1);
    }
  }

  private void readPrefixed(byte[] value) {
    String id = SchemaHeaders.number(value, 1, Integer.BYTES);
    boolean isLong = id.equals("0") && !byId.containsKey(id) && value.length > LONG_PREFIX_BYTES;
    id = isLong ? SchemaHeaders.number(value, 1, Long.BYTES) : id;
    Decoder named = named(id);
    if (named == null) {
      failUnlisted(id, "its registry id");
    } else {
      named.decode(value, isLong ? LONG_PREFIX_BYTES : PREFIX_BYTES);
    }
  }

  private void readGlue(byte[] value) {
    String id = SchemaHeaders.uuid(value, 2);
    Decoder named = named(id);
    if (format.kind() == Format.Kind.PROTOBUF) {
      values.fail("it has AWS Glue's prefix, which is read only before Avro and JSON");
    } else if (named == null) {
      failUnlisted(id, "the id in its AWS Glue prefix");
    } else if (value[1] != ZLIB) {
      named.decode(value, GLUE_BYTES);
    } else {
      try (InputStream in =
          new InflaterInputStream(new ByteArrayInputStream(value, GLUE_BYTES, value.length))) {
        byte[] inflated = in.readNBytes(MAX_INFLATED_BYTES);
        if (in.read() < 0) {
          named.decode(inflated, 0);
        } else {
          values.fail("it is over 1 MiB once AWS Glue's compression is undone");
        }
      } catch (IOException e) {
        values.fail("its AWS Glue prefix says that it is compressed with zlib, and it is not");
      }
    }
  }

  /**
   * Avro's fields have no tags, so any other version of a schema may misread them. Those of
   * Protocol Buffers keep their numbers, so a lone {@code schema} reads every version of itself.
   */
  private @Nullable Decoder named(String id) {
    return byId.isEmpty() && format.kind() != Format.Kind.AVRO ? usual : byId.get(id);
  }

  private void failUnlisted(String id, String whose) {
    values.fail("the property 'schema." + id + "' is not set, for " + whose);
  }
}
