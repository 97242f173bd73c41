package throng.model;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads JSON that a user wrote. A duplicate key, or text after the end, is an error, since either
 * would drop part of it. Errors give the cause and its position.
 */
public final class JsonInput {
  /** What Jackson's messages say of its own classes and settings. */
  private static final Pattern FOR_PROGRAMMERS =
      Pattern.compile(": (enable|maybe) .*|, from `[^`]*`|Source: [^;]*; | \\(not recognized.*");

  /** Text that can't be read. The message starts with "not JSON" or "too large". */
  public static final class Malformed extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private Malformed(String message, IOException cause) {
      super(message, cause);
    }

    /** Whether it has too many values, too long a one, or too deep a nesting. */
    public boolean tooLarge() {
      return getCause() instanceof StreamConstraintsException;
    }
  }

  private final ObjectReader reader;

  private JsonInput(ObjectReader reader) {
    this.reader = reader;
  }

  /** {@code maxTokens} bounds the tree, since a few bytes of text can make a far larger node. */
  public static JsonInput upTo(int maxTokens) {
    JsonFactory factory =
        JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .enable(JsonReadFeature.ALLOW_RS_CONTROL_CHAR)
            .streamReadConstraints(StreamReadConstraints.builder().maxTokenCount(maxTokens).build())
            .build();
    return new JsonInput(
        Json.MAPPER.reader().with(factory).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS));
  }

  /**
   * Lets NaN and Infinity through, for a caller that checks each number it uses and names its
   * field. Data frames write them into GeoJSON properties that nobody reads.
   */
  public JsonInput allowingNaN() {
    return new JsonInput(reader.with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS));
  }

  /** The one value in the bytes, or a missing node if they are blank. */
  public JsonNode read(byte[] bytes) {
    List<JsonNode> values = values(bytes, 1);
    return values.isEmpty() ? MissingNode.getInstance() : values.get(0);
  }

  /** Every value in the bytes: one a line, or a JSON text sequence (RFC 7464). */
  public List<JsonNode> readAll(byte[] bytes) {
    return values(bytes, Integer.MAX_VALUE);
  }

  private List<JsonNode> values(byte[] bytes, int most) {
    List<JsonNode> values = new ArrayList<>();
    try (JsonParser parser = reader.createParser(bytes)) {
      while (parser.nextToken() != null) {
        if (values.size() == most) {
          throw new JsonParseException(
              parser, "a second value follows the first", parser.currentTokenLocation());
        }
        values.add(reader.readTree(parser));
      }
    } catch (IOException e) {
      throw new Malformed(describe(e, bytes), e);
    }
    return values;
  }

  private static String describe(IOException failure, byte[] bytes) {
    if (bytes.length > 1 && bytes[0] == 0x1f && bytes[1] == (byte) 0x8b) {
      return "not JSON: it is compressed with gzip";
    }
    if (!(failure instanceof JsonProcessingException json)) {
      return "not JSON: " + failure.getMessage();
    }
    JsonLocation at = json.getLocation();
    return (failure instanceof StreamConstraintsException ? "too large" : "not JSON")
        + (at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr())
        + ": "
        + FOR_PROGRAMMERS.matcher(json.getOriginalMessage()).replaceAll("");
  }
}
