package throng.rivals;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;
import throng.rivals.FanOut.Answer;
import throng.rivals.FanOut.Question;

/**
 * Times predictions from one index of a rush-hour epoch and from {@link FanOut}, one question at a
 * time, and prints a Markdown table of microseconds. Its argument is the number of phones.
 */
public final class FanOutBenchmark {
  private static final int QUARTER_HOUR = 90;
  private static final int AREAS = 200;
  private static final Duration FIRST_WARM_UP = Duration.ofSeconds(10);
  private static final Duration WARM_UP = Duration.ofSeconds(1);
  private static final Duration RUN = Duration.ofSeconds(3);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private FanOutBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Recording recording = new Recording(Integer.parseInt(arguments[0]));
    long now = recording.firstEpoch;
    List<Block> blocks = recording.epoch(now);
    DualSpaceIndex index = new DualSpaceIndex(recording.frame, now, blocks);
    Function<Question, Answer> local = question -> question.answer(recording.frame, index);
    Path home = Files.createTempDirectory("throng-fan-out");
    try (FanOut fanOut = new FanOut(home, recording.parameters, now, blocks)) {
      time(questions(recording, Outlines.SQUARE, QUARTER_HOUR), fanOut::ask, FIRST_WARM_UP);
      System.out.printf(
          "%,d objects%n%n| Area | Epochs | Gateway: CPU | p50 | p99 | Fan-out: CPU | p50 | p99 |%n"
              + "|---|---|---|---|---|---|---|---|%n",
          blocks.stream().mapToInt(block -> block.objects().size()).sum());
      for (Outlines outline : List.of(Outlines.SQUARE, Outlines.CIRCLE, Outlines.DISTRICT)) {
        for (int epochs : List.of(1, QUARTER_HOUR)) {
          String race = race(questions(recording, outline, epochs), local, fanOut::ask);
          System.out.printf("| %s | %d | %s |%n", outline, epochs, race);
        }
      }
    } finally {
      MoreFiles.deleteRecursively(home, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    System.out.printf(
        "%nBuilding the gateway's index: %,.0f%n",
        Stopwatch.micros(List.of(blocks), all -> new DualSpaceIndex(recording.frame, now, all)));
  }

  /** About the last epochs of the next quarter of an hour. */
  private static List<Question> questions(Recording recording, Outlines outline, int epochs) {
    long first = recording.firstEpoch + 1 + QUARTER_HOUR - epochs;
    return outline.draw(recording, AREAS).stream()
        .map(area -> new Question(area, first, epochs))
        .toList();
  }

  private static String race(
      List<Question> questions,
      Function<Question, Answer> local,
      Function<Question, Answer> fanned) {
    for (Question question : questions) {
      if (!Arrays.equals(local.apply(question).encode(), fanned.apply(question).encode())) {
        throw new IllegalStateException("the two designs disagree");
      }
    }
    time(questions, local, WARM_UP);
    time(questions, fanned, WARM_UP);
    return time(questions, local, RUN) + " | " + time(questions, fanned, RUN);
  }

  /** The mean CPU time, and the median and 99th percentile of the wait, over whole passes. */
  private static String time(
      List<Question> questions, Function<Question, Answer> design, Duration least) {
    List<Double> waits = new ArrayList<>();
    long cpu = cpuNanos();
    for (long began = System.nanoTime(); System.nanoTime() - began < least.toNanos(); ) {
      for (Question question : questions) {
        long asked = System.nanoTime();
        Stopwatch.keep(design.apply(question));
        waits.add((System.nanoTime() - asked) / 1e3);
      }
    }
    return "%,.0f | %,.0f | %,.0f"
        .formatted(
            (cpuNanos() - cpu) / 1e3 / waits.size(),
            Quantiles.median().compute(waits),
            Quantiles.percentiles().index(99).compute(waits));
  }

  /** Of all threads but the compiler's and the collector's, with their time in the kernel. */
  private static long cpuNanos() {
    return Arrays.stream(THREADS.getAllThreadIds()).map(THREADS::getThreadCpuTime).sum();
  }
}
