package throng.kafka.format;

import com.google.common.base.Ascii;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a topic's values are written.
 *
 * @param schema for the records that have no registry id
 * @param schemas by {@link #schemaId}
 * @param message the Protocol Buffers message; null if the schema leaves no doubt
 * @param header the names of a CSV line's fields; null for the usual ones
 * @param prefixed whether values start with a registry's prefix; null if each must show it
 */
public record Format(
    Kind kind,
    @Nullable Path schema,
    Map<String, Path> schemas,
    @Nullable String message,
    @Nullable String header,
    @Nullable Boolean prefixed) {
  /** An id in the form that a property's name can have. */
  public static String schemaId(String text) {
    return Ascii.toLowerCase(text).replaceAll("[^\\w.-]", "_").replaceFirst("^0+(?=\\d+$)", "");
  }

  /** The encodings. */
  public enum Kind {
    JSON,
    CSV,
    AVRO,
    PROTOBUF;

    public boolean needsSchema() {
      return this == AVRO || this == PROTOBUF;
    }

    @Override
    public String toString() {
      return Ascii.toLowerCase(name());
    }
  }
}
