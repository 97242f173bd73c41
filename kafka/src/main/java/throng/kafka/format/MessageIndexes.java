package throng.kafka.format;

import com.google.protobuf.CodedOutputStream;
import com.squareup.wire.schema.MessageType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * What Confluent's serializer puts after the prefix, to say which message of the file a record
 * holds: a count and as many indexes, as zigzag numbers. A lone 0 stands for the first message.
 * Apicurio's puts the message's name there, as a delimited message of one field, and may add the
 * indexes. Others put nothing there.
 */
final class MessageIndexes {
  static final int OTHER = -1;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Form(byte[] bytes, boolean wanted) {
    boolean begins(byte[] record, int from) {
      int end = from + bytes.length;
      return end <= record.length && Arrays.equals(record, from, end, bytes, 0, bytes.length);
    }
  }

  private final List<Form> names = new ArrayList<>();
  private final List<Form> forms = new ArrayList<>();

  MessageIndexes(ProtoSchema schema) throws IOException {
    for (Map.Entry<List<Integer>, MessageType> each : schema.indexed().entrySet()) {
      boolean wanted = each.getValue().getType().equals(schema.message().getType());
      names.add(wanted ? 0 : names.size(), new Form(name(each.getValue()), wanted));
      int place = wanted ? 0 : forms.size();
      forms.add(place, new Form(encode(each.getKey()), wanted));
      if (each.getKey().equals(List.of(0))) {
        forms.add(place, new Form(new byte[1], wanted));
      }
    }
  }

  /** Where the message begins, or {@link #OTHER} if it is not the wanted one. */
  int skip(byte[] bytes, int from) {
    for (Form name : names) {
      if (name.begins(bytes, from)) {
        return name.wanted ? skipIndexes(bytes, from + name.bytes.length) : OTHER;
      }
    }
    return skipIndexes(bytes, from);
  }

  private int skipIndexes(byte[] bytes, int from) {
    for (Form form : forms) {
      if (form.begins(bytes, from)) {
        return form.wanted ? from + form.bytes.length : OTHER;
      }
    }
    boolean tag =
        from == bytes.length || Byte.toUnsignedInt(bytes[from]) >= ProtobufDecoder.FIRST_TAG;
    return tag ? from : OTHER;
  }

  private static byte[] name(MessageType message) throws IOException {
    String name = message.getType().getSimpleName();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.writeUInt32NoTag(CodedOutputStream.computeStringSize(1, name));
    out.writeString(1, name);
    out.flush();
    return bytes.toByteArray();
  }

  private static byte[] encode(List<Integer> indexes) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.writeSInt32NoTag(indexes.size());
    for (int index : indexes) {
      out.writeSInt32NoTag(index);
    }
    out.flush();
    return bytes.toByteArray();
  }
}
