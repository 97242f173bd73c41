package throng.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import throng.model.Json;
import throng.model.JsonInput;

/** Opens the files that users name. */
public final class Inputs {
  private static final int MAX_DOCUMENT_BYTES = 64 << 20;
  private static final JsonInput JSON = JsonInput.upTo(MAX_DOCUMENT_BYTES / 2).allowingNaN();

  private Inputs() {}

  /** Opens a file or a named pipe. */
  public static InputStream open(Path file) throws IOException {
    if (!Files.exists(file)) {
      throw new NoSuchFileException(file.toString());
    }
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a folder, not a file");
    }
    // The stream of Files.newInputStream can't say how much a pipe holds.
    return new FileInputStream(file.toFile());
  }

  public static byte[] document(Path file) throws IOException {
    return document(file, open(file));
  }

  /** Reads and closes a stream that comes from a file. */
  public static byte[] document(Path file, InputStream in) throws IOException {
    try (in) {
      byte[] bytes = in.readNBytes(MAX_DOCUMENT_BYTES + 1);
      if (bytes.length > MAX_DOCUMENT_BYTES) {
        throw new IllegalArgumentException(
            file + " is larger than " + (MAX_DOCUMENT_BYTES >> 20) + " MB");
      }
      return bytes;
    }
  }

  /** The GeoJSON in a file. Several values, in an array or one a line, make one collection. */
  public static JsonNode json(Path file) throws IOException {
    return json(file, document(file));
  }

  public static JsonNode json(Path file, byte[] bytes) {
    List<JsonNode> values;
    try {
      values = JSON.readAll(bytes);
    } catch (JsonInput.Malformed e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
    if (values.isEmpty()) {
      throw new IllegalArgumentException(file + " is empty");
    }
    JsonNode json =
        values.size() == 1 ? values.get(0) : Json.MAPPER.createArrayNode().addAll(values);
    return json.isArray()
        ? Json.MAPPER.createObjectNode().put("type", "FeatureCollection").set("features", json)
        : json;
  }
}
