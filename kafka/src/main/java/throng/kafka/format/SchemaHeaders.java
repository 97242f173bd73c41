package throng.kafka.format;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Finds the id of a value's schema in a record's headers. Only one thread may use it. */
final class SchemaHeaders {
  /** It holds what a prefix would: a zero and a number, or a one and a GUID. */
  private static final String CONFLUENT = "__value_schema_id";

  /** Apicurio's, Cloudera's, CloudEvents', and those that producers make up. */
  private static final Pattern NAMES_A_SCHEMA =
      Pattern.compile(
          "(?i)(?!.*key).*(schema.?(id|version|fingerprint|hash)|dataschema"
              + "|^(avro.|value.)?schema(.literal)?$"
              + "|apicurio.value.(globalId|contentId|contentHash)).*");

  /** Azure's and Spring's serializers add the id, or the version, to the type. */
  private static final Pattern CONTENT_TYPE = Pattern.compile("(?i)content.?type");

  private static final Pattern TYPE_WITH_ID =
      Pattern.compile("avro/binary\\+.+|.*\\.v\\d+\\+avro.?");

  private static final CharMatcher PRINTABLE = CharMatcher.inRange(' ', '~');
  private static final int MAX_NAMES = 1000;
  private static final int MAX_ID_CHARS = 100;
  static final int UUID_BYTES = 16;

  private enum Kind {
    ID,
    TYPE,
    OTHER
  }

  /**
   * @param id as it stands in the property {@code schema.ID}
   * @param indexes what follows Confluent's id, and names a Protocol Buffers message; null if the
   *     header is another's, whose value may have a prefix too
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Found(String header, String id, byte @Nullable [] indexes) {}

  private final Map<String, Kind> kinds = new HashMap<>();

  @Nullable Found find(Iterable<Header> headers) {
    Found found = null;
    Map<String, String> ids = null;
    for (Header header : headers) {
      byte[] value = header.value();
      Kind kind = value == null || value.length == 0 ? Kind.OTHER : kindOf(header.key());
      if (kind == Kind.ID && header.key().equals(CONFLUENT)) {
        found = confluent(value);
      } else if (kind != Kind.OTHER && (found == null || found.indexes == null)) {
        String text = new String(value, StandardCharsets.ISO_8859_1);
        if (kind == Kind.ID || TYPE_WITH_ID.matcher(text).matches()) {
          ids = ids == null ? new TreeMap<>() : ids;
          ids.put(header.key(), id(text, value));
          // A schema may be named by an id and a version, and neither alone would do.
          found =
              new Found(header.key(), String.join("-", new LinkedHashSet<>(ids.values())), null);
        }
      }
    }
    return found;
  }

  private Kind kindOf(String name) {
    if (kinds.size() > MAX_NAMES) {
      kinds.clear();
    }
    return kinds.computeIfAbsent(
        name,
        unused ->
            NAMES_A_SCHEMA.matcher(name).matches()
                ? Kind.ID
                : CONTENT_TYPE.matcher(name).matches() ? Kind.TYPE : Kind.OTHER);
  }

  private static Found confluent(byte[] value) {
    int end = 1 + (value[0] == 0 ? Integer.BYTES : UUID_BYTES);
    if (value.length < end) {
      return new Found(CONFLUENT, HexFormat.of().formatHex(value), new byte[0]);
    }
    String id = value[0] == 0 ? number(value, 1, Integer.BYTES) : uuid(value, 1);
    return new Found(CONFLUENT, id, Arrays.copyOfRange(value, end, value.length));
  }

  private static String id(String text, byte[] value) {
    if (value.length > MAX_ID_CHARS) {
      // It may be a whole schema, whose versions all start alike.
      return Hashing.farmHashFingerprint64().hashBytes(value).toString();
    }
    if (PRINTABLE.matchesAllOf(text)) {
      return Format.schemaId(text);
    }
    return value.length <= Long.BYTES
        ? number(value, 0, value.length)
        : HexFormat.of().formatHex(value);
  }

  static String number(byte[] bytes, int from, int length) {
    return length == Integer.BYTES
        ? Integer.toUnsignedString(ByteBuffer.wrap(bytes).getInt(from))
        : new BigInteger(1, bytes, from, length).toString();
  }

  static String uuid(byte[] bytes, int from) {
    ByteBuffer in = ByteBuffer.wrap(bytes, from, UUID_BYTES);
    return new UUID(in.getLong(), in.getLong()).toString();
  }
}
