package throng.bench.phones;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import throng.city.Arrivals;
import throng.city.Fix;
import throng.city.NetworkEvents;
import throng.city.NetworkPlan;

/** Writes a network's events as an operator without GPS has them, and the plan of their cells. */
public final class CellEventFiles {
  public static final String EVENTS = "events.csv";
  public static final String PLAN = "plan.csv";

  private static final int STEP_MILLIS = 1000;

  private CellEventFiles() {}

  /**
   * Writes the events of a span of time, in the order in which they arrive, and gives their number.
   */
  public static long write(SimulationSpec story, PhoneSlice slice, long millis, Path folder)
      throws IOException {
    long from = story.startMillis();
    NetworkPlan network = Objects.requireNonNullElse(story.network(), NetworkPlan.USUAL);
    NetworkEvents events = new NetworkEvents(story.simulation(), network, from);
    Files.createDirectories(folder);
    Files.write(folder.resolve(PLAN), events.cellPlan());
    Arrivals arrivals = new Arrivals(events, slice.first(), slice.stride(), from);
    Fix fix = new Fix();
    StringBuilder rows = new StringBuilder("user_id,timestamp,cell_id\n");
    long[] written = {0};
    try (Writer out = Files.newBufferedWriter(folder.resolve(EVENTS))) {
      long end = from + millis + events.maxTransitMillis() + STEP_MILLIS;
      for (long until = from; until <= end; until += STEP_MILLIS) {
        arrivals.advanceTo(
            until,
            (index, tick) -> {
              String cell = events.cell(slice.phone(index), tick, fix);
              if (fix.timeMillis() >= from && fix.timeMillis() < from + millis) {
                rows.append(slice.name(index)).append(',');
                rows.append(Instant.ofEpochMilli(fix.timeMillis())).append(',');
                rows.append(cell).append('\n');
                written[0]++;
              }
            });
        out.append(rows);
        rows.setLength(0);
      }
    }
    return written[0];
  }
}
