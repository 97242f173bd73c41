package throng.cli.alerts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import throng.model.Json;
import throng.net.DurableFiles;

/**
 * What {@code throng watch} needs to go on after its own restart.
 *
 * @param watch the digest of what is watched
 * @param lastId of the last event whose alerts were all taken
 * @param heardMillis when that was, in Unix time
 * @param open the alerts that have had no all-clear, by kind and place
 * @param incomplete the names of the places whose counts may lack phones, by id
 */
public record PagerState(
    String watch,
    String lastId,
    long heardMillis,
    Map<String, Notice> open,
    Map<String, String> incomplete) {
  public static final PagerState NEW = new PagerState("", "", 0, Map.of(), Map.of());

  public static Optional<PagerState> read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.of(Json.MAPPER.readValue(Files.readAllBytes(file), PagerState.class))
          .filter(state -> state.watch != null && state.open != null && state.incomplete != null)
          .map(Optional::of)
          .orElseThrow(() -> new IOException("it lacks a watch's fields"));
    } catch (IOException e) {
      throw new IOException(file + " is not the state of a watch; give another --state", e);
    }
  }

  public void write(Path file) throws IOException {
    DurableFiles.write(file, Json.write(this));
  }
}
