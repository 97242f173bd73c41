package throng.cli.places;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import throng.cli.Inputs;
import throng.index.area.PlaceFeatures;

/**
 * What a file of places holds: GeoJSON, CSV, or a GTFS feed as a zip file, a folder or its stops.
 *
 * @param notes and {@code faults} are for the user, and may be added to
 */
record PlaceInput(
    List<PlaceFeatures.Named> places, boolean isTable, List<String> notes, List<String> faults) {
  private static final String STOPS = "stops.txt";

  static PlaceInput read(Path file, @Nullable String nameProperty) throws IOException {
    byte[] bytes = bytes(file);
    List<String> notes = new ArrayList<>();
    List<String> faults = new ArrayList<>();
    PlaceFeatures features =
        new PlaceFeatures(
            nameProperty,
            path -> notes.add("skipped " + path + ", which has no geometry"),
            faults::add);
    // Whatever the encoding, JSON's first printable byte is a bracket.
    int first = Bytes.asList(bytes).stream().filter(b -> b > ' ').findFirst().orElse((byte) '{');
    boolean table = first != '{' && first != '[';
    if (table) {
      PlaceTable rows = table(file, bytes, faults);
      rows.features().forEach(features::add);
      faults.replaceAll(
          fault -> fault.replaceFirst("^(line \\d+)\\.(properties\\.|geometry\\.)?", "$1: "));
      if (rows.partsOfStations() > 0) {
        notes.add(
            "skipped %d platforms and entrances, since their stations stand for them"
                .formatted(rows.partsOfStations()));
      }
    } else {
      features.add("", Inputs.json(file, bytes));
    }
    if (features.all().isEmpty() && faults.isEmpty() && (table || !notes.isEmpty())) {
      faults.add(table ? "it has no place" : "no Feature has a geometry");
    }
    return new PlaceInput(features.all(), table, notes, faults);
  }

  private static PlaceTable table(Path file, byte[] bytes, List<String> faults) {
    try {
      return new PlaceTable(bytes, faults::add);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static byte[] bytes(Path file) throws IOException {
    if (!Ascii.toLowerCase(file.toString()).endsWith(".zip")) {
      return Inputs.document(Files.isDirectory(file) ? file.resolve(STOPS) : file);
    }
    try (ZipFile feed = new ZipFile(file.toFile())) {
      ZipEntry stops =
          feed.stream()
              .filter(entry -> ("/" + entry.getName()).endsWith("/" + STOPS))
              .findFirst()
              .orElseThrow(() -> new IllegalArgumentException(file + " holds no " + STOPS));
      return Inputs.document(file, feed.getInputStream(stops));
    } catch (ZipException e) {
      throw new IllegalArgumentException(file + " is not a whole zip file: " + e.getMessage(), e);
    }
  }
}
