package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;
import throng.index.places.PlaceErrors;
import throng.index.places.PlaceSample;
import throng.index.places.PresenceSum;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;

/**
 * One place's measured counts, and what a cluster would store if phones followed them. Times are
 * the place's wall clock, read as UTC.
 *
 * @param rows the count at each time, in milliseconds
 */
record RealSeries(String place, NavigableMap<Long, Double> rows) {
  private static final Epochs EPOCHS = Population.EPOCHS;

  /** The count runs straight between two rows that are at most so far apart. */
  private static final long LONGEST_HOLE_MILLIS = 20 * 60_000;

  /** The holdback's variance over each of its time scales, which grow by fours. */
  private static final int[] SIXTEENTHS = {4, 2, 2, 2, 2, 2, 2};

  /** A place of 300 by 200 m. */
  private static final PlaceErrors ERRORS = new PlaceErrors(new Figure(1000, 60_000), 0);

  /** Reads {@code time,place,count}, under a header. */
  static List<RealSeries> read(Path file) throws IOException {
    Map<String, RealSeries> all = new LinkedHashMap<>();
    for (String[] row : table(file)) {
      all.computeIfAbsent(row[1], place -> new RealSeries(place, new TreeMap<>()))
          .rows
          .put(millis(row[0]), Double.valueOf(row[2]));
    }
    return List.copyOf(all.values());
  }

  static List<String[]> table(Path file) throws IOException {
    return Files.readAllLines(file).stream().skip(1).map(line -> line.split(",", -1)).toList();
  }

  static long millis(String time) {
    return LocalDateTime.parse(time).toInstant(ZoneOffset.UTC).toEpochMilli();
  }

  /** The count at the end of an epoch, or NaN. */
  double truth(long epoch) {
    long end = EPOCHS.endMillis(epoch);
    Map.Entry<Long, Double> before = rows.floorEntry(end);
    Map.Entry<Long, Double> after = rows.ceilingEntry(end);
    if (before == null || after == null || after.getKey() - before.getKey() > LONGEST_HOLE_MILLIS) {
      return Double.NaN;
    }
    double share = (double) (end - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
    return before.getValue() + share * (after.getValue() - before.getValue());
  }

  /** The estimate of an epoch that has a count. */
  Approximation estimate(long epoch) {
    return stored(epoch).estimate();
  }

  /** The estimate's value, or NaN. */
  double people(long epoch) {
    return Double.isNaN(truth(epoch)) ? Double.NaN : estimate(epoch).value();
  }

  PresenceSum stored(long epoch) {
    int k = Parameters.DEFAULT_K;
    int left = (int) Math.round(truth(epoch)) - PlaceHoldback.PRESENT.spec(1).at(noise(epoch));
    PlaceBlock.Entry entry =
        new PlaceBlock.Entry(1, 1, left < k ? 0 : left, 0, ImmutableIntArray.of());
    return PresenceSum.of(new PlaceSample(epoch, 0, entry, k, 1, 1), ERRORS);
  }

  long firstMillis() {
    return requireNonNull(rows.firstKey());
  }

  /** Standard normal, and as slow to change as a holdback is. */
  private static double noise(long epoch) {
    double sum = 0;
    for (int scale = 0; scale < SIXTEENTHS.length; scale++) {
      long apart = 1L << (2 * scale);
      double angle = Math.PI / 2 * (epoch % apart) / apart;
      sum +=
          Math.sqrt(SIXTEENTHS[scale] / 16.0)
              * (Math.cos(angle) * knot(scale, epoch / apart)
                  + Math.sin(angle) * knot(scale, epoch / apart + 1));
    }
    return sum;
  }

  private static double knot(int scale, long knot) {
    return new SplittableRandom(new SplittableRandom(knot * 8 + scale).nextLong()).nextGaussian();
  }
}
