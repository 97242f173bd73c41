package throng.rivals;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;

/**
 * Times the dual-space index and the TPR-tree on one rush-hour epoch, and prints a Markdown table
 * of CPU microseconds. Each time includes decoding the area. Its argument is the number of phones.
 */
public final class MovingObjectBenchmark {
  private static final int QUARTER_HOUR = 90;
  private static final int AREAS = 200;

  private final Recording recording;
  private final ReferenceFrame frame;
  private final long now;

  private MovingObjectBenchmark(int phones) {
    recording = new Recording(phones);
    frame = recording.frame;
    now = recording.firstEpoch;
  }

  public static void main(String[] arguments) {
    new MovingObjectBenchmark(Integer.parseInt(arguments[0])).run();
  }

  private void run() {
    List<Block> blocks = recording.epoch(now);
    System.out.printf(
        "%,d objects%n%n| Dual space / TPR-tree | One instant | 90 instants | People |%n|---|---|---|---|%n",
        blocks.stream().mapToInt(block -> block.objects().size()).sum());
    DualSpaceIndex dual = new DualSpaceIndex(frame, now, blocks);
    TprTree tree = new TprTree(frame, now, blocks, QUARTER_HOUR);
    for (Outlines outline : Outlines.values()) {
      List<byte[]> areas = outline.draw(recording, outline == Outlines.CITY ? 2 : AREAS);
      System.out.printf(
          "| %s | %s | %s | %s |%n",
          outline,
          race(areas, counter(dual::count, 1), counter(tree::count, 1)),
          race(areas, counter(dual::count, QUARTER_HOUR), counter(tree::count, QUARTER_HOUR)),
          race(
              areas,
              area -> dual.people(area, now + 1, QUARTER_HOUR),
              area -> tree.people(area, now + 1, QUARTER_HOUR)));
    }
    System.out.printf(
        "%nBuild: %,.0f / %,.0f%n",
        Stopwatch.micros(List.of(blocks), all -> new DualSpaceIndex(frame, now, all)),
        Stopwatch.micros(List.of(blocks), all -> new TprTree(frame, now, all, QUARTER_HOUR)));
  }

  /** Counts the last epochs of the next quarter of an hour. */
  private Function<Area, Object> counter(BiConsumer<Area, Counts> index, int epochs) {
    return area -> {
      Counts counts = new Counts(now + 1 + QUARTER_HOUR - epochs, epochs);
      index.accept(area, counts);
      return LongStream.range(counts.first(), counts.first() + epochs)
          .mapToObj(counts::total)
          .toList();
    };
  }

  private String race(
      List<byte[]> areas, Function<Area, Object> dual, Function<Area, Object> tree) {
    Function<byte[], Area> decode = bytes -> Area.decode(frame, bytes);
    if (!areas.stream().map(decode).allMatch(area -> dual.apply(area).equals(tree.apply(area)))) {
      throw new IllegalStateException("the two indexes disagree");
    }
    return "%,.0f / %,.0f"
        .formatted(
            Stopwatch.micros(areas, decode.andThen(dual)),
            Stopwatch.micros(areas, decode.andThen(tree)));
  }
}
