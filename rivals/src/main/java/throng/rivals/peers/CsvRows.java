package throng.rivals.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.index.geometry.MotionZone;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;

/**
 * The hour's objects as CSV files for the SQL databases: one for each ten minutes, sorted by place,
 * and one of the newest epoch. The rest object is left out, since it would overlap every question.
 */
record CsvRows(Workload workload, Path dir) {
  static final int EPOCHS_A_FILE = 60;

  static final String HISTORY_COLUMNS =
      "west int, south int, east int, north int, weight int, epoch int2, motion int2, tile int2";

  /** A step is how far the object goes in an epoch. */
  static final String NEWEST_COLUMNS =
      "west int, south int, east int, north int, weight int, step_east float8, step_north float8";

  // An object sorts as one long: its key, its epoch in the file, and its weight.
  private static final int KEY_SHIFT = 32;
  private static final int EPOCH_SHIFT = 26;

  int files() {
    return workload.epochs / EPOCHS_A_FILE;
  }

  Path history(int file) {
    return dir.resolve("history-" + file + ".csv");
  }

  Path newest() {
    return dir.resolve("newest.csv");
  }

  void write() {
    int last = workload.epochs - 1;
    write(newest(), last, last + 1, true);
    IntStream.range(0, files())
        .parallel()
        .forEach(
            file -> write(history(file), file * EPOCHS_A_FILE, (file + 1) * EPOCHS_A_FILE, false));
  }

  private void write(Path file, int from, int to, boolean withSteps) {
    ReferenceFrame frame = workload.frame;
    Grid grid = frame.grid();
    try (Writer out = Files.newBufferedWriter(file)) {
      for (long object : sorted(from, to)) {
        int key = (int) (object >>> KEY_SHIFT);
        int region = key >>> Motions.BITS;
        int motion = key % (1 << Motions.BITS);
        int epoch = from + ((int) object >>> EPOCH_SHIFT);
        long weight = object % (1 << EPOCH_SHIFT);
        Box box = grid.servedBox(region);
        MotionZone zone = frame.zone(grid.tile(region));
        out.write(
            box.west()
                + ","
                + box.south()
                + ","
                + box.east()
                + ","
                + box.north()
                + ","
                + weight
                + ",");
        out.write(
            withSteps
                ? zone.stepEast(motion) + "," + zone.stepNorth(motion) + "\n"
                : epoch + "," + motion + "," + grid.tile(region) + "\n");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long[] sorted(int from, int to) {
    LongStream.Builder all = LongStream.builder();
    for (long epoch = from; epoch < to; epoch++) {
      for (Block block : workload.hour.at(epoch).blocks()) {
        CloakedObjects objects = block.objects();
        for (int i = 0; i < objects.size(); i++) {
          long key = objects.keys().get(i);
          all.add(key << KEY_SHIFT | (epoch - from) << EPOCH_SHIFT | objects.weight(i));
        }
      }
    }
    long[] objects = all.build().toArray();
    Arrays.sort(objects);
    return objects;
  }
}
