package throng.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** A crowd that stands in one spot, as rows of a report CSV. */
final class Crowd {
  static final String HEADER = "phone,time,lat,lon,speed,heading";
  static final int SIZE = 40;

  /** Enough phones to be released whatever the default holdback keeps. */
  static final int LARGE = 400;

  /** The most that a tile keeps back by default: under a group, and twice the mean holdback. */
  static final int MOST_HELD = 19 + 160;

  static final String CIRCLE = "--circle=10.2004,45.1004,3000";

  /**
   * Options of {@code up} under which {@link #SIZE} phones are released, each in its own epoch.
   * They are for tests that hold a count to the very phone.
   */
  static final String NO_HOLDBACK = "--holdback=0";

  static final String NO_CARRY = "--carry=0s";

  static final String SQUARE =
      """
      {"type": "Feature", "properties": {"name": "Café Square"}, "geometry": {"type": "Polygon",
       "coordinates": [[[10.19, 45.09], [10.21, 45.09], [10.21, 45.11], [10.19, 45.11], [10.19, 45.09]]]}}
      """;

  private static final Instant START = Instant.parse("2027-01-05T17:00:00Z");

  private Crowd() {}

  /** The start of the recording's {@code n}th epoch. */
  static Instant epoch(int n) {
    return START.plusSeconds(10L * n);
  }

  /** The rows of the epochs {@code [from, to)}, in order of time. */
  static List<String> rows(int from, int to) {
    return rows(SIZE, from, to);
  }

  static List<String> rows(int phones, int from, int to) {
    return IntStream.range(from * phones, to * phones)
        .mapToObj(
            i -> row("p" + i % phones, epoch(i / phones).plusMillis(i % phones * 8_000L / phones)))
        .toList();
  }

  static String row(String phone, Instant time) {
    return phone + "," + time + ",45.1004,10.2004,-1,-1";
  }

  static Path write(Path dir, List<String> rows) throws IOException {
    return Files.writeString(
        Files.createTempFile(dir, "reports", ".csv"), HEADER + "\n" + String.join("\n", rows));
  }
}
