package throng.cluster.export;

import com.google.common.collect.Maps;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceCount;
import throng.model.Rest;
import throng.protocol.BlockReader.StoredEpoch;

/** Writes what storage holds as CSV. */
public final class CsvDump {
  private final Epochs epochs;
  private final Grid grid;
  private final Motions motions;
  private final CsvWriter csv;

  /** Objects share few edges and vectors, and formatting them would take most of the time. */
  private final Map<Integer, String> longitudes = new HashMap<>();

  private final Map<Integer, String> latitudes = new HashMap<>();
  private final Map<Double, String> speeds = new HashMap<>();

  public CsvDump(Parameters parameters, Writer out) {
    epochs = parameters.epochs();
    grid = parameters.grid();
    motions = parameters.motions();
    csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
  }

  /** The cloaked objects of the epochs from {@code first} to {@code last}, both included. */
  public void objects(StoredEpochs stored, long first, long last) throws IOException {
    csv.writeRecord(
        "epoch", "west", "south", "east", "north", "east_mps", "north_mps", "weight", "kind");
    stored.read(first, last, this::write);
    csv.flush();
  }

  /** The counts of named places, for the slots that end in these epochs. */
  public void places(StoredEpochs stored, long first, long last, List<Place> places)
      throws IOException {
    Map<Integer, Place> byId = Maps.uniqueIndex(places, Place::id);
    csv.writeRecord("slot", "place", "since", "new_visitors");
    stored.summaries(
        first,
        last,
        summary -> {
          long start = epochs.slot(summary.epoch()) * Epochs.SLOT_MILLIS;
          for (PlaceCount count : summary.places()) {
            Place place = byId.get(count.place());
            for (int back = 0; back < count.newSince().size(); back++) {
              csv.writeRecord(
                  time(start),
                  place == null ? "#" + count.place() : FormulaEscaper.asText(place.name()),
                  time(start - back * Epochs.SLOT_MILLIS),
                  count.newSince().get(back).toString());
            }
          }
        });
    csv.flush();
  }

  private void write(StoredEpoch stored) throws IOException {
    String epoch = time(epochs.startMillis(stored.summary().epoch()));
    for (Block block : stored.blocks()) {
      CloakedObjects objects = block.objects();
      for (int i = 0; i < objects.size(); i++) {
        write(epoch, grid.box(objects.region(i)), objects.motion(i), objects.weight(i), "cell");
      }
    }
    Rest rest = stored.summary().rest();
    if (rest != null) {
      write(epoch, rest.box(), Motions.STILL, rest.weight(), "rest");
    }
    csv.flush();
  }

  private void write(String epoch, Box box, int motion, int weight, String kind) {
    csv.writeRecord(
        epoch,
        longitude(box.west()),
        latitude(box.south()),
        longitude(box.east()),
        latitude(box.north()),
        speed(motions.east(motion)),
        speed(motions.north(motion)),
        Integer.toString(weight),
        kind);
  }

  private String longitude(int x) {
    return longitudes.computeIfAbsent(x, same -> degrees(grid.longitude(x)));
  }

  private String latitude(int y) {
    return latitudes.computeIfAbsent(y, same -> degrees(grid.latitude(y)));
  }

  private String speed(double metresPerSecond) {
    return speeds.computeIfAbsent(
        metresPerSecond, mps -> BigDecimal.valueOf(mps).stripTrailingZeros().toPlainString());
  }

  private static String degrees(double degrees) {
    return String.format(Locale.ROOT, "%.9f", degrees);
  }

  private static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }
}
