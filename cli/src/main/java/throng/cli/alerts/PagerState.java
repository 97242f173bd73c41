package throng.cli.alerts;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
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
 * @param label the digest of the first watch that had this state, by which receivers know its
 *     alerts
 * @param excluded the names of the places that have ground on which nobody is counted, by id
 * @param crowds the places that have an open alert, by id
 * @param cleared the latest all-clears, by kind and place
 */
public record PagerState(
    String watch,
    String lastId,
    long heardMillis,
    Map<String, Notice> open,
    Map<String, String> incomplete,
    @JsonSetter(nulls = Nulls.AS_EMPTY) String label,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> excluded,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Crowd> crowds,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Cleared> cleared) {
  public static final PagerState NEW =
      new PagerState("", "", 0, Map.of(), Map.of(), "", Map.of(), Map.of(), Map.of());

  /**
   * A place whose alert is open.
   *
   * @param hidden whether it has left the state {@code above} with no count that shows it gone
   */
  public record Crowd(String name, boolean hidden) {}

  /** An all-clear, and when it was sent. */
  public record Cleared(Notice notice, long millis) {}

  /** What the alerts of a watch that goes on from this state are known by. */
  public String labelFor(String next) {
    return Stream.of(label, watch).filter(each -> !each.isEmpty()).findFirst().orElse(next);
  }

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
