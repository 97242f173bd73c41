package throng.kafka.format;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import throng.client.input.ReportLayout.Choices;
import throng.kafka.format.Values.Slot;

/**
 * Reads Avro's binary encoding. Avro's own readers allocate whatever length a bad record claims,
 * and build every field, so this walks the schema itself.
 */
final class AvroDecoder implements Decoder {
  private static final String VARIABLE_SCALE = "io.debezium.data.VariableScaleDecimal";

  /** Writing out a decimal takes as many digits as its scale. */
  private static final int MAX_SCALE = 1000;

  private final Choices choices;
  private final Values values;
  private final Mapping mapping;
  private final Step root;
  private BinaryDecoder in = DecoderFactory.get().binaryDecoder(new byte[0], null);

  /** How many more bytes and items the record may claim. It has at most its length of each. */
  private long budget;

  private interface Step {
    void read() throws IOException;
  }

  AvroDecoder(Path file, Choices choices, Values values, Consumer<String> notes)
      throws IOException {
    this.choices = choices;
    this.values = values;
    Schema schema;
    try (InputStream text = Files.newInputStream(file)) {
      schema = new Schema.Parser().parse(text);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(file + " is not an Avro schema: " + e.getMessage(), e);
    }
    Set<String> names = new LinkedHashSet<>();
    list(schema, "", new HashSet<>(), names);
    mapping = Mapping.fixed(file.toString(), List.copyOf(names), choices, notes);
    names.removeIf(name -> mapping.slot(name, values) == null);
    root = compile(schema, "", names);
  }

  @Override
  public void decode(byte[] bytes, int from) {
    in = DecoderFactory.get().binaryDecoder(bytes, from, bytes.length - from, in);
    budget = 2L * bytes.length;
    boolean fits;
    try {
      root.read();
      fits = in.isEnd();
    } catch (IOException
        | IndexOutOfBoundsException
        | NumberFormatException
        | DateTimeException e) {
      fits = false;
    }
    if (!fits) {
      values.fail("it does not fit the Avro schema, which must be the one that wrote it");
    }
    values.finish(mapping);
  }

  private void list(Schema schema, String path, Set<String> around, Set<String> names) {
    switch (schema.getType()) {
      case RECORD -> {
        if (schema.getFullName().equals(VARIABLE_SCALE)) {
          names.add(path);
        } else if (around.add(schema.getFullName())) {
          for (Schema.Field field : schema.getFields()) {
            list(field.schema(), Mapping.path(path, field.name()), around, names);
          }
          around.remove(schema.getFullName());
        }
      }
      case UNION -> schema.getTypes().forEach(type -> list(type, path, around, names));
      case ARRAY ->
          Decoder.chosenIndexes(path, choices)
              .forEach(index -> list(schema.getElementType(), path + "." + index, around, names));
      case NULL, MAP, BOOLEAN -> {}
      default -> names.add(path);
    }
  }

  private Step compile(Schema schema, String path, Set<String> wanted) {
    if (schema.isUnion()) {
      Step[] branches =
          schema.getTypes().stream().map(type -> compile(type, path, wanted)).toArray(Step[]::new);
      return () -> branches[in.readIndex()].read();
    }
    if (schema.getType() == Schema.Type.RECORD
        && wanted.stream().anyMatch(name -> name.startsWith(Mapping.path(path, "")))) {
      Step[] fields =
          schema.getFields().stream()
              .map(field -> compile(field.schema(), Mapping.path(path, field.name()), wanted))
              .toArray(Step[]::new);
      return () -> {
        for (Step field : fields) {
          field.read();
        }
      };
    }
    if (schema.getType() == Schema.Type.ARRAY) {
      Map<Integer, Step> items =
          Maps.toMap(
              Decoder.chosenIndexes(path, choices),
              index -> compile(schema.getElementType(), path + "." + index, wanted));
      String several = Decoder.ofSeveralItems(path, choices);
      return () -> {
        if (readItems(schema, items, 0) > 1 && several != null) {
          values.fail(several);
        }
      };
    }
    Slot slot = mapping.slot(path, values);
    return slot == null ? () -> skip(schema, 0) : value(schema, slot);
  }

  private Step value(Schema schema, Slot slot) {
    LogicalType logical = schema.getLogicalType();
    if (logical instanceof LogicalTypes.Decimal decimal) {
      return () -> slot.set(decimal(bytes(schema), decimal.getScale()));
    }
    if (logical instanceof LogicalTypes.BigDecimal) {
      return () -> {
        // Its bytes hold further bytes, and then the scale.
        in.readLong();
        slot.set(decimal(bytes(schema), in.readInt()));
      };
    }
    if (schema.getFullName().equals(VARIABLE_SCALE)) {
      return () -> {
        int scale = in.readInt();
        slot.set(decimal(bytes(schema), scale));
      };
    }
    if (logical != null && logical.getName().startsWith("local-timestamp-")) {
      ChronoUnit unit =
          ChronoUnit.valueOf(Ascii.toUpperCase(logical.getName().replace("local-timestamp-", "")));
      return () -> slot.set(LocalDate.EPOCH.atStartOfDay().plus(in.readLong(), unit).toString());
    }
    return switch (schema.getType()) {
      case STRING -> () -> slot.set(new String(bytes(schema), StandardCharsets.UTF_8));
      case BYTES, FIXED -> () -> slot.setBytes(bytes(schema));
      case INT, LONG -> () -> slot.set(in.readLong());
      case FLOAT -> () -> slot.set(in.readFloat());
      case DOUBLE -> () -> slot.set(in.readDouble());
      case ENUM -> () -> slot.set(schema.getEnumSymbols().get(in.readEnum()));
      default -> () -> skip(schema, 0);
    };
  }

  private static String decimal(byte[] unscaled, int scale) throws IOException {
    if (scale < -MAX_SCALE || scale > MAX_SCALE) {
      throw new IOException("no such scale");
    }
    return new BigDecimal(new BigInteger(unscaled), scale).toPlainString();
  }

  private byte[] bytes(Schema schema) throws IOException {
    byte[] bytes = new byte[length(schema)];
    in.readFixed(bytes);
    return bytes;
  }

  private int length(Schema schema) throws IOException {
    return claim(schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : in.readLong());
  }

  private int claim(long count) throws IOException {
    if (count < 0 || count > budget) {
      throw new EOFException();
    }
    budget -= count;
    return (int) count;
  }

  private void skip(Schema schema, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("nested too deep");
    }
    switch (schema.getType()) {
      case RECORD -> {
        for (Schema.Field field : schema.getFields()) {
          skip(field.schema(), depth + 1);
        }
      }
      case UNION -> skip(schema.getTypes().get(in.readIndex()), depth);
      case ARRAY, MAP -> readItems(schema, Map.of(), depth);
      case STRING, BYTES, FIXED -> in.skipFixed(length(schema));
      case INT, LONG, ENUM -> in.readLong();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case BOOLEAN -> in.readBoolean();
      case NULL -> {}
    }
  }

  /** Skips all but the wanted ones, which are by their indexes. Returns how many there are. */
  private int readItems(Schema schema, Map<Integer, Step> wanted, int depth) throws IOException {
    boolean map = schema.getType() == Schema.Type.MAP;
    int index = 0;
    for (long items = in.readLong(); items != 0; items = in.readLong()) {
      if (items < 0) {
        // Such a block also gives its size in bytes.
        in.readLong();
      }
      for (int left = claim(Math.abs(items)); left > 0; left--) {
        if (map) {
          in.skipFixed(claim(in.readLong()));
        }
        Step item = wanted.get(index++);
        if (item == null) {
          skip(map ? schema.getValueType() : schema.getElementType(), depth + 1);
        } else {
          item.read();
        }
      }
    }
    return index;
  }
}
