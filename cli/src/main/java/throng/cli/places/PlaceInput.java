package throng.cli.places;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import throng.cli.command.Inputs;
import throng.index.area.PlaceFeatures;
import throng.model.Build;
import throng.proxy.catalog.CatalogValidator;

/**
 * What a file of places holds: GeoJSON, CSV, or a GTFS feed as a zip file, a folder or its stops.
 *
 * @param parts the platforms and entrances that a place stands for, by its path
 * @param notes and {@code faults} are for the user, and may be added to
 */
record PlaceInput(
    List<PlaceFeatures.Named> places,
    ListMultimap<String, Coordinate> parts,
    boolean isTable,
    List<String> notes,
    List<String> faults) {
  private static final String STOPS = "stops.txt";
  private static final int MAX_FEEDS = 32;

  static PlaceInput read(Path file, @Nullable String nameProperty) throws IOException {
    List<String> notes = new ArrayList<>();
    List<String> faults = new ArrayList<>();
    PlaceFeatures features =
        new PlaceFeatures(
            nameProperty,
            path -> notes.add("skipped " + path + ", which has no geometry"),
            faults::add);
    ListMultimap<String, Coordinate> parts = ArrayListMultimap.create();
    boolean table = false;
    for (Map.Entry<String, byte[]> document : documents(file, notes).entrySet()) {
      byte[] bytes = document.getValue();
      // Whatever the encoding, JSON's first printable byte is a bracket.
      int first = Bytes.asList(bytes).stream().filter(b -> b > ' ').findFirst().orElse((byte) '{');
      table = first != '{' && first != '[';
      if (table) {
        PlaceTable rows = table(file, bytes, document.getKey(), nameProperty, faults);
        Stations stations = new Stations(rows.stops(), notes::add);
        // Reading each row takes far longer.
        int count = features.all().size() + stations.places.size();
        CatalogValidator.checkCount(Build.newestVersion(), count, count);
        stations.places.forEach(
            stop -> rows.feature(stop).ifPresent(each -> features.add(stop.line(), each)));
        parts.putAll(stations.parts);
        faults.replaceAll(
            fault ->
                fault.replaceFirst("^([^:]*line \\d+)\\.(properties\\.|geometry\\.)?", "$1: "));
      } else {
        features.add("", Inputs.json(file, bytes));
      }
    }
    if (features.all().isEmpty() && faults.isEmpty() && (table || !notes.isEmpty())) {
      faults.add(table ? "it has no place" : "no Feature has a geometry");
    }
    return new PlaceInput(features.all(), parts, table, notes, faults);
  }

  private static PlaceTable table(
      Path file, byte[] bytes, String prefix, @Nullable String nameProperty, List<String> faults) {
    try {
      return new PlaceTable(bytes, prefix, nameProperty, faults::add);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + prefix + e.getMessage(), e);
    }
  }

  /** The file, or each feed's stops in a zip file, by what tells its lines from the others'. */
  private static Map<String, byte[]> documents(Path file, List<String> notes) throws IOException {
    if (!isZip(file.toString())) {
      return Map.of("", Inputs.document(Files.isDirectory(file) ? file.resolve(STOPS) : file));
    }
    try (SeekableByteChannel channel = Files.newByteChannel(file)) {
      // The JDK's reader refuses a whole archive for one name or method that Windows uses.
      try (ZipFile zip = ZipFile.builder().setSeekableByteChannel(channel).get()) {
        return feeds(file, zip, notes);
      } catch (IOException e) {
        throw new IllegalArgumentException(
            file + " is not a whole zip file: " + Throwables.getRootCause(e).getMessage(), e);
      }
    }
  }

  private static Map<String, byte[]> feeds(Path file, ZipFile zip, List<String> notes)
      throws IOException {
    List<ZipArchiveEntry> entries = Collections.list(zip.getEntries());
    List<ZipArchiveEntry> feeds =
        entries.stream()
            .filter(each -> each.getName().matches("(?i)(.*[/\\\\])?stops\\.txt"))
            .toList();
    Preconditions.checkArgument(!feeds.isEmpty(), "%s holds no %s", file, STOPS);
    Preconditions.checkArgument(
        feeds.size() <= MAX_FEEDS,
        "%s holds over %s feeds; unpack it, and add each",
        file,
        MAX_FEEDS);
    entries.stream()
        .filter(each -> isZip(each.getName()))
        .forEach(
            each ->
                notes.add(
                    "skipped " + each.getName() + "; if it is a feed, unpack it and add it too"));
    if (feeds.size() > 1) {
      System.err.printf(
          "%s: read %d feeds: %s%n",
          file, feeds.size(), String.join(", ", Lists.transform(feeds, ZipArchiveEntry::getName)));
    }
    Map<String, byte[]> documents = new LinkedHashMap<>();
    for (ZipArchiveEntry feed : feeds) {
      CheckedInputStream in = new CheckedInputStream(zip.getInputStream(feed), new CRC32());
      documents.put(feeds.size() == 1 ? "" : feed.getName() + ", ", Inputs.document(file, in));
      if (in.getChecksum().getValue() != feed.getCrc()) {
        throw new ZipException(feed.getName() + " fails its checksum");
      }
    }
    return documents;
  }

  private static boolean isZip(String name) {
    return Ascii.toLowerCase(name).endsWith(".zip");
  }
}
