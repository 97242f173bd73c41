package throng.net.rpc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Json;
import throng.model.Output;
import throng.model.Parameters;
import throng.net.DurableFiles;
import throng.net.Settings;
import throng.net.tls.Identity;

/**
 * Holds a process to the {@link Parameters} that its cluster was created with, whatever its
 * settings say.
 *
 * <p>A node states its parameters as each link opens, and a caller whose own differ hangs up. The
 * first time that another node agrees, a node records them beside its data, and from then on does
 * not start with others. Until then it may be the one that is wrong, so it stops if two disagree.
 */
public final class ParameterCheck {
  static final String FILE = "parameters";
  private static final String COUNTRY = "country";

  /** One node's word must not be enough to stop another. */
  private static final int DISSENTERS_TO_STOP = 2;

  private static final Format FORMAT = new Format("record of parameters", "THPA", 1);
  private static final Logger LOG = LoggerFactory.getLogger(ParameterCheck.class);

  private final byte[] own;
  private final Consumer<String> stop;
  private final Set<String> dissenters = new TreeSet<>();

  /** Where the parameters have yet to be recorded. */
  private volatile @Nullable Path unrecorded;

  private ParameterCheck(Parameters parameters, @Nullable Path unrecorded, Consumer<String> stop) {
    this.own = Json.write(parameters);
    this.unrecorded = unrecorded;
    this.stop = stop;
  }

  public static ParameterCheck ofClient(Parameters parameters) {
    return new ParameterCheck(parameters, null, why -> {});
  }

  /** Throws an {@link IllegalArgumentException} if {@code data} was written under others. */
  public static ParameterCheck ofNode(Parameters parameters, Path data, Consumer<String> stop)
      throws IOException {
    Path file = data.resolve(FILE);
    byte[] recorded;
    try {
      recorded = FORMAT.read(Files.readAllBytes(file), Input::bytes);
    } catch (NoSuchFileException e) {
      return new ParameterCheck(parameters, file, stop);
    } catch (FormatException e) {
      if (!e.isCorrupt()) {
        throw new IOException(file + ": " + e.getMessage(), e);
      }
      LOG.warn("{} is damaged, so other nodes must confirm the parameters", file);
      return new ParameterCheck(parameters, file, stop);
    }
    Optional<String> difference = forbiddenChange(parameters, recorded, "in " + file);
    if (difference.isPresent()) {
      throw new IllegalArgumentException(
          "a cluster's parameters are fixed when it is created, but " + difference.get());
    }
    return new ParameterCheck(parameters, gainsCountry(parameters, recorded) ? file : null, stop);
  }

  /**
   * As {@link #difference(Parameters, byte[], String)}, from those that data was written under.
   * Data that had no country may gain one.
   */
  public static Optional<String> forbiddenChange(
      Parameters settings, byte[] recorded, String where) {
    return difference(
        settings, gainsCountry(settings, recorded) ? withoutCountry(recorded) : recorded, where);
  }

  private static boolean gainsCountry(Parameters settings, byte[] recorded) {
    return !settings.country().isEmpty()
        && Json.read(recorded, JsonNode.class).path(COUNTRY).asText().isEmpty();
  }

  private static byte[] withoutCountry(byte[] parameters) {
    return Json.write(Json.read(parameters, ObjectNode.class).without(COUNTRY));
  }

  /**
   * Names each parameter of the settings that differs from those in some JSON. One that only either
   * side knows is of another release, and is not compared.
   *
   * @param where says where the others are from, such as "at storage-1"
   */
  public static Optional<String> difference(Parameters settings, byte[] others, String where) {
    return difference(Json.write(settings), others, where);
  }

  private static Optional<String> difference(byte[] settings, byte[] others, String where) {
    JsonNode theirs = Json.read(others, JsonNode.class);
    List<String> differences = new ArrayList<>();
    Json.read(settings, JsonNode.class)
        .forEachEntry(
            (name, value) -> {
              if (theirs.has(name) && !theirs.get(name).equals(value)) {
                differences.add(
                    "%s is %s in %s and %s %s"
                        .formatted(name, value, Settings.FILE, theirs.get(name), where));
              }
            });
    return differences.stream().reduce((one, other) -> one + "; " + other);
  }

  /** Whether a node has ever run on this data with parameters that were checked. */
  public static boolean isRecorded(Path data) {
    return Files.exists(data.resolve(FILE));
  }

  /** Records parameters on the operator's word, beside data that has no record. */
  public static void confirm(Parameters parameters, Path data) throws IOException {
    if (Files.isDirectory(data)) {
      ofClient(parameters).keepRecorded(data);
    }
  }

  byte[] json() {
    return own;
  }

  public boolean isSettled() {
    return unrecorded == null;
  }

  /** Takes a node's greeting, on the loop, and says why the link can't be used. */
  Optional<String> refusal(Identity node, byte[] greeting) {
    Optional<String> difference = difference(own, greeting, "at " + node.name());
    Path file = unrecorded;
    if (file != null && difference.isEmpty()) {
      record(file);
    } else if (file != null
        && dissenters.add(node.name())
        && dissenters.size() == DISSENTERS_TO_STOP) {
      stop.accept(
          "its parameters are not those of %s: %s"
              .formatted(String.join(" and ", dissenters), difference.orElseThrow()));
    }
    return difference.map(text -> "the parameters differ: " + text);
  }

  /** Writes the record of settled parameters again, if it is gone. */
  public void keepRecorded(Path data) throws IOException {
    if (isSettled() && Files.notExists(data.resolve(FILE))) {
      write(data.resolve(FILE));
    }
  }

  private void write(Path file) throws IOException {
    DurableFiles.write(file, FORMAT.wrap(new Output().bytes(own).toByteArray()));
  }

  private void record(Path file) {
    try {
      write(file);
    } catch (IOException e) {
      LOG.warn("can't write {} yet: {}", file, e.toString());
    }
    unrecorded = null;
  }
}
