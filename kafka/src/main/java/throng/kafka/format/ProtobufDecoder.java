package throng.kafka.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import com.squareup.wire.schema.EnumConstant;
import com.squareup.wire.schema.EnumType;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.MessageType;
import com.squareup.wire.schema.ProtoType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout.Choices;
import throng.kafka.format.Values.Slot;

/** Reads the wanted fields of a Protocol Buffers message, and skips the others. */
final class ProtobufDecoder implements Decoder {
  private static final String TIMESTAMP = "google.protobuf.Timestamp";
  private static final Pattern WRAPPER =
      Pattern.compile("google\\.protobuf\\.(Double|Float|U?Int(32|64)|String|Bytes)Value");

  private static final Pattern RADIO_PREFIX = Pattern.compile("^((RADIO|RAT|TECHNOLOGY|TYPE)_)+");

  /** A tag holds its field's number above three bits of type, and no field has the number 0. */
  static final int FIRST_TAG = 1 << 3;

  private static final int SECOND_TAG = 2 << 3;

  private final ProtoSchema schema;
  private final MessageIndexes indexes;
  private final Choices choices;
  private final Values values;
  private final Mapping mapping;
  private final List<String> wanted = new ArrayList<>();
  private final Fields root;

  private interface Step {
    void read(CodedInputStream in) throws IOException;
  }

  /** Reads a message's fields up to a tag: the end of its group, or 0 if its length was given. */
  private interface Fields {
    void read(CodedInputStream in, int endTag) throws IOException;
  }

  /**
   * @param fields null unless the value is a message, which may also come as a group
   */
  private record Reader(int wireType, Step step, @Nullable Fields fields) {
    Reader(int wireType, Step step) {
      this(wireType, step, null);
    }

    void read(CodedInputStream in, int tag) throws IOException {
      int given = WireFormat.getTagWireType(tag);
      if (given == wireType) {
        step.read(in);
      } else if (given == WireFormat.WIRETYPE_START_GROUP && fields != null) {
        fields.read(in, tag - given + WireFormat.WIRETYPE_END_GROUP);
      } else {
        throw new InvalidProtocolBufferException("a field has another type");
      }
    }
  }

  /** A repeated field, of which some items are wanted. Numbers may come packed, or one by one. */
  private static final class Items {
    final Map<Integer, Reader> wanted = new HashMap<>();
    int wireType;
    int next;
    Runnable onSeveral = () -> {};

    void read(CodedInputStream in, int tag) throws IOException {
      int given = WireFormat.getTagWireType(tag);
      if (given == wireType || given == WireFormat.WIRETYPE_START_GROUP) {
        readOne(in, tag);
      } else if (given == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outer = in.pushLimit(in.readRawVarint32());
        while (!in.isAtEnd()) {
          readOne(in, FIRST_TAG | wireType);
        }
        in.popLimit(outer);
      } else {
        throw new InvalidProtocolBufferException("an item has another type");
      }
    }

    private void readOne(CodedInputStream in, int tag) throws IOException {
      Reader reader = wanted.get(next++);
      if (next > 1) {
        onSeveral.run();
      }
      if (reader == null) {
        in.skipField(tag);
      } else {
        reader.read(in, tag);
      }
    }
  }

  ProtobufDecoder(
      Path file, @Nullable String message, Choices choices, Values values, Consumer<String> notes)
      throws IOException {
    this.choices = choices;
    this.values = values;
    schema = ProtoSchema.load(file, message);
    indexes = new MessageIndexes(schema);
    list(schema.message(), "", new HashSet<>());
    mapping = Mapping.fixed(file.toString(), wanted, choices, notes);
    wanted.removeIf(name -> mapping.slot(name, values) == null);
    root = compile(schema.message(), "");
  }

  @Override
  public void decode(byte[] bytes, int from) {
    int start = from == 0 ? 0 : indexes.skip(bytes, from);
    if (start == MessageIndexes.OTHER) {
      values.fail("its prefix names another message than " + schema.message().getType());
      return;
    }
    try {
      root.read(CodedInputStream.newInstance(bytes, start, bytes.length - start), 0);
    } catch (IOException | ArithmeticException | DateTimeException e) {
      values.fail("it is not a Protocol Buffers message of the type " + schema.message().getType());
    }
    values.refuseHalfAPosition();
    values.settleImpliedNet();
    values.finish(mapping);
  }

  private void list(MessageType message, String path, Set<ProtoType> around) {
    if (!around.add(message.getType())) {
      return;
    }
    for (Field field : readable(message)) {
      MessageType inner = nested(field);
      String own = path(message, path, field);
      List<String> paths =
          field.isRepeated()
              ? Decoder.chosenIndexes(own, choices).stream()
                  .map(index -> own + "." + index)
                  .toList()
              : List.of(own);
      if (inner == null) {
        wanted.addAll(paths);
      } else {
        paths.forEach(each -> list(inner, each, around));
      }
    }
    around.remove(message.getType());
  }

  private static List<Field> readable(MessageType message) {
    return message.getFieldsAndOneOfFields().stream()
        .filter(field -> !type(field).isMap() && !type(field).equals(ProtoType.BOOL))
        .toList();
  }

  /** A wrapper's one value goes by the wrapper's own name. */
  private static String path(MessageType message, String path, Field field) {
    return WRAPPER.matcher(message.getType().toString()).matches()
        ? path
        : Mapping.path(path, field.getName());
  }

  private static ProtoType type(Field field) {
    return Objects.requireNonNull(field.getType());
  }

  private @Nullable MessageType nested(Field field) {
    return schema.types().getType(type(field)) instanceof MessageType inner
            && !type(field).toString().equals(TIMESTAMP)
        ? inner
        : null;
  }

  private Fields compile(MessageType message, String parent) {
    Map<Integer, Reader> readers = new HashMap<>();
    List<Slot> zeroed = new ArrayList<>();
    Map<Integer, Items> repeated = new HashMap<>();
    for (Field field : readable(message)) {
      String path = path(message, parent, field);
      if (field.isRepeated()) {
        for (int index : Decoder.chosenIndexes(path, choices)) {
          Reader item = reader(field, path + "." + index);
          if (item != null) {
            Items items = repeated.computeIfAbsent(field.getTag(), tag -> new Items());
            items.wanted.put(index, item);
            items.wireType = item.wireType;
            String several = Decoder.ofSeveralItems(path, choices);
            if (several != null) {
              items.onSeveral = () -> values.fail(several);
            }
          }
        }
        continue;
      }
      Reader reader = reader(field, path);
      Slot slot = mapping.slot(path, values);
      if (reader != null) {
        readers.put(field.getTag(), reader);
        // Proto3 leaves out a number that is 0. A phone of 0 is one that was never set.
        if (field.getEncodeMode() == Field.EncodeMode.OMIT_IDENTITY
            && reader.wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED
            && slot != null
            && (!slot.textual || slot == values.slot(ReportField.NET))) {
          zeroed.add(slot);
        }
      }
    }
    return (in, endTag) -> {
      zeroed.forEach(Slot::zeroIfUnset);
      repeated.values().forEach(items -> items.next = 0);
      for (int tag = in.readTag(); tag != endTag; tag = in.readTag()) {
        Reader reader = readers.get(WireFormat.getTagFieldNumber(tag));
        Items items = repeated.get(WireFormat.getTagFieldNumber(tag));
        if (items != null) {
          items.read(in, tag);
        } else if (reader != null) {
          reader.read(in, tag);
        } else if (tag == 0 || !in.skipField(tag)) {
          throw new InvalidProtocolBufferException("a group does not end as it began");
        }
      }
    };
  }

  /** Null if nothing of the value at a path is wanted. */
  private @Nullable Reader reader(Field field, String path) {
    MessageType inner = nested(field);
    Slot slot = mapping.slot(path, values);
    if (inner != null
        && (slot != null || wanted.stream().anyMatch(name -> name.startsWith(path + ".")))) {
      return delimited(compile(inner, path));
    }
    if (slot != null
        && slot == values.slot(ReportField.RADIO)
        && schema.types().getType(type(field)) instanceof EnumType radios) {
      return new Reader(WireFormat.WIRETYPE_VARINT, in -> slot.set(radio(radios, in.readEnum())));
    }
    return slot == null ? null : value(type(field), slot);
  }

  /** A constant's name often begins with its enum's, as {@code RADIO_LTE} does. */
  private static String radio(EnumType radios, int number) {
    EnumConstant constant = radios.constant(number);
    return constant == null ? "" : RADIO_PREFIX.matcher(constant.getName()).replaceFirst("");
  }

  private static Reader delimited(Fields content) {
    return new Reader(
        WireFormat.WIRETYPE_LENGTH_DELIMITED,
        in -> {
          int outer = in.pushLimit(in.readRawVarint32());
          content.read(in, 0);
          in.popLimit(outer);
        },
        content);
  }

  private static Reader value(ProtoType type, Slot slot) {
    int varint = WireFormat.WIRETYPE_VARINT;
    int four = WireFormat.WIRETYPE_FIXED32;
    int eight = WireFormat.WIRETYPE_FIXED64;
    int sized = WireFormat.WIRETYPE_LENGTH_DELIMITED;
    return switch (type.toString()) {
      case "double" -> new Reader(eight, in -> slot.set(in.readDouble()));
      case "float" -> new Reader(four, in -> slot.set(in.readFloat()));
      case "int32" -> new Reader(varint, in -> slot.set((long) in.readInt32()));
      case "int64", "uint32" -> new Reader(varint, in -> slot.set(in.readInt64()));
      case "uint64" -> new Reader(varint, in -> slot.set(Long.toUnsignedString(in.readUInt64())));
      case "sint32", "sint64" -> new Reader(varint, in -> slot.set(in.readSInt64()));
      case "fixed32" -> new Reader(four, in -> slot.set(Integer.toUnsignedLong(in.readFixed32())));
      case "fixed64" -> new Reader(eight, in -> slot.set(Long.toUnsignedString(in.readFixed64())));
      case "sfixed32" -> new Reader(four, in -> slot.set((long) in.readSFixed32()));
      case "sfixed64" -> new Reader(eight, in -> slot.set(in.readSFixed64()));
      case "string" -> new Reader(sized, in -> slot.set(in.readString()));
      case "bytes" -> new Reader(sized, in -> slot.setBytes(in.readByteArray()));
      case TIMESTAMP -> delimited((in, endTag) -> slot.set(timestampMillis(in, endTag)));
      default ->
          throw new IllegalArgumentException(
              "the enum %s can't hold a report's value; read none with --column FIELD="
                  .formatted(type));
    };
  }

  private static long timestampMillis(CodedInputStream in, int endTag) throws IOException {
    long seconds = 0;
    int nanos = 0;
    for (int tag = in.readTag(); tag != endTag; tag = in.readTag()) {
      switch (tag) {
        case FIRST_TAG -> seconds = in.readInt64();
        case SECOND_TAG -> nanos = in.readInt32();
        default -> throw new InvalidProtocolBufferException("not a Timestamp");
      }
    }
    return Instant.ofEpochSecond(seconds, nanos).toEpochMilli();
  }
}
