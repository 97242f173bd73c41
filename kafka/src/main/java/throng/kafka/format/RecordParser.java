package throng.kafka.format;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser;

/** Makes reports of records' values, by the rules for any row. Only one thread may use it. */
public final class RecordParser {
  /** A schema registry's prefix is a zero, and the schema's id in four bytes. */
  private static final int PREFIX_BYTES = 5;

  private final Format format;
  private final RowParser rules;
  private final Values values = new Values();
  private final Decoder usual;
  private final Map<Integer, Decoder> byId = new HashMap<>();

  /**
   * Reads the schemas, or throws an {@link IllegalArgumentException} that says what is wrong.
   *
   * @param zone of times that have no offset
   */
  public RecordParser(Format format, Choices choices, @Nullable ZoneId zone, Consumer<String> notes)
      throws IOException {
    this.format = format;
    rules = new RowParser(zone);
    usual = decoder(format.schema(), choices, notes);
    for (Map.Entry<Integer, Path> schema : format.schemas().entrySet()) {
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
      long offset, byte @Nullable [] value, ToLongFunction<String> phoneId) {
    values.start(offset);
    if (value == null || value.length == 0) {
      values.fail("it has no value");
    } else {
      decode(offset, value);
    }
    return rules.parse(values, phoneId);
  }

  private void decode(long offset, byte[] value) {
    boolean possible = value.length >= PREFIX_BYTES && value[0] == 0;
    Boolean stated = format.prefixed();
    if (!Objects.requireNonNullElse(stated, possible)) {
      usual.decode(value, 0);
    } else if (!possible) {
      values.fail("it has no registry's prefix");
    } else {
      readPrefixed(value);
      String problem = values.problem();
      if (problem != null && stated == null && format.kind() == Format.Kind.AVRO) {
        // Bare Avro may start with a zero too. A reading counts only if it uses every byte.
        values.start(offset);
        usual.decode(value, 0);
        if (values.problem() != null) {
          values.fail(
              format.schema() == null
                  ? problem
                  : problem + ". Read with no prefix, " + values.problem());
        }
      }
    }
  }

  /**
   * Avro's fields have no tags, so any other version of a schema may misread them. Those of
   * Protocol Buffers keep their numbers, so a lone {@code schema} reads every version of itself.
   */
  private void readPrefixed(byte[] value) {
    Decoder named =
        byId.isEmpty() && format.kind() != Format.Kind.AVRO ? usual : byId.get(id(value));
    if (named == null) {
      values.fail("the property 'schema." + id(value) + "' is not set, for its registry id");
    } else {
      named.decode(value, PREFIX_BYTES);
    }
  }

  private static int id(byte[] value) {
    return Ints.fromBytes(value[1], value[2], value[3], value[4]);
  }
}
