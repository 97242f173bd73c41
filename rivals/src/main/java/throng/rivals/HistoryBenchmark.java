package throng.rivals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.History;
import throng.index.history.LiveHistory;
import throng.index.history.Segment;
import throng.model.Block;
import throng.model.Digest;
import throng.model.Partitions;

/**
 * Sizes and times the history index on one rush hour, and prints a Markdown table of CPU
 * microseconds. Each time includes decoding the area. Its arguments are the number of phones, and a
 * file that keeps the simulated hour between runs.
 */
public final class HistoryBenchmark {
  private static final Segment.Origin ORIGIN =
      new Segment.Origin(Digest.NONE, Block.FORMAT.current());
  private static final int AREAS = 200;
  private static final int TWENTY_MINUTES = 120;

  private final Recording recording;
  private final ReferenceFrame frame;
  private final Random random = new Random(1);

  private HistoryBenchmark(int phones) {
    recording = new Recording(phones);
    frame = recording.frame;
  }

  public static void main(String[] arguments) throws IOException {
    HistoryBenchmark benchmark = new HistoryBenchmark(Integer.parseInt(arguments[0]));
    benchmark.run(benchmark.recording.hour(Path.of(arguments[1])));
  }

  private void run(List<Block> blocks) {
    int epochs = frame.epochsPerSpan();
    List<LiveHistory> live =
        IntStream.range(0, Partitions.COUNT)
            .mapToObj(partition -> new LiveHistory(frame, partition, recording.firstEpoch / epochs))
            .toList();
    double adding = Stopwatch.once(() -> blocks.forEach(b -> live.get(b.partition()).add(b)));
    List<byte[]> files = live.stream().map(history -> history.compact(ORIGIN)).toList();
    double objects = blocks.stream().mapToLong(block -> block.objects().size()).sum();
    System.out.printf(
        "%,.0f objects an epoch. Bytes an object: blocks %.2f, live %.2f, segments %.3f%n",
        objects / epochs,
        blocks.stream().mapToLong(block -> block.encode(frame.k()).length).sum() / objects,
        live.stream().mapToLong(LiveHistory::bytes).sum() / objects,
        files.stream().mapToLong(file -> file.length).sum() / objects);
    System.out.printf(
        "Adding an epoch: %,.0f. Compacting the hour: %,.0f%n%n",
        adding / epochs, Stopwatch.once(() -> live.forEach(history -> history.compact(ORIGIN))));

    List<Segment> warm = open(files, Long.MAX_VALUE);
    List<Segment> cold = open(files, 0);
    System.out.printf("| Live / cached / not cached | 20 minutes | The hour |%n|---|---|---|%n");
    for (Outlines outline : Outlines.values()) {
      List<byte[]> areas = outline.draw(recording, outline == Outlines.CITY ? 2 : AREAS);
      StringBuilder row = new StringBuilder("| " + outline);
      for (int length : new int[] {TWENTY_MINUTES, epochs}) {
        row.append(
            " | %,.0f / %,.0f / %,.0f"
                .formatted(
                    time(areas, live, length),
                    time(areas, warm, length),
                    time(areas, cold, length)));
      }
      System.out.println(row + " |");
    }
  }

  private List<Segment> open(List<byte[]> files, long cacheBytes) {
    Segment.Cache cache = new Segment.Cache(cacheBytes);
    return files.stream().map(file -> Segment.open(frame, Segment.Source.of(file), cache)).toList();
  }

  private double time(List<byte[]> areas, List<? extends History> histories, int length) {
    return Stopwatch.micros(areas, bytes -> count(Area.decode(frame, bytes), histories, length));
  }

  private Counts count(Area area, List<? extends History> histories, int length) {
    int skip = random.nextInt(frame.epochsPerSpan() - length + 1);
    Counts counts = new Counts(recording.firstEpoch + skip, length);
    area.partitions().forEach(partition -> histories.get(partition).count(area, counts));
    return counts;
  }
}
