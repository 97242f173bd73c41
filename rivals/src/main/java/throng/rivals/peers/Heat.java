package throng.rivals.peers;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import throng.bench.figures.Figures;

/**
 * One kind of question, put to each contender in turn by one client. All get the same questions in
 * the same order, and every answer must equal that of the first contender to get so far. Each heat
 * has its own seed, and so new areas.
 */
final class Heat {
  static final String HEADING =
      """
      | | Run | Database | Counts a CPU-second | p99, ms | Asked | Compared |
      |---|---|---|---|---|---|---|""";

  private static final Duration LEAST = Duration.ofSeconds(4);
  private static final Duration MOST = Duration.ofSeconds(6);
  private static final int ENOUGH_QUESTIONS = 200;

  /** Throng prints thousandths. */
  private static final double TOLERANCE = 0.001;

  @SuppressWarnings("ArrayRecordComponent") // Never compared as a record.
  private record Answered(PeerQuestion question, double[] numbers) {}

  /** How one contender did; {@code compared} of its answers were also given by another. */
  private record Result(double perCpuSecond, double p99Millis, int asked, int compared) {}

  private final Workload workload;
  private final QuestionKind kind;
  private final long seed;
  private final List<Answered> agreed = new ArrayList<>();

  Heat(Workload workload, QuestionKind kind, long seed) {
    this.workload = workload;
    this.kind = kind;
    this.seed = seed;
  }

  void warmUp(Contender contender) throws IOException, SQLException {
    Iterator<PeerQuestion> questions = workload.questions(kind, seed);
    long began = System.nanoTime();
    while (System.nanoTime() - began < contender.warmUp().toNanos()) {
      contender.ask(questions.next());
    }
  }

  /** Prints a row for each. They take turns, so that a busy spell falls on all alike. */
  void print(List<Contender> contenders) throws IOException, SQLException {
    for (Contender contender : contenders) {
      Result result = run(contender);
      System.out.printf(
          "| %s | %d | %s | %,.1f | %.2f | %,d | %,d |%n",
          kind,
          seed,
          contender.name(),
          result.perCpuSecond(),
          result.p99Millis(),
          result.asked(),
          result.compared());
    }
  }

  private Result run(Contender contender) throws IOException, SQLException {
    Iterator<PeerQuestion> questions = workload.questions(kind, seed);
    List<Answered> answers = new ArrayList<>();
    Histogram micros = Figures.histogram();
    List<ProcessHandle> servers = contender.servers();
    double cpuBefore = CpuTime.seconds(servers);
    long began = System.nanoTime();
    while (System.nanoTime() - began
        < (answers.size() < ENOUGH_QUESTIONS ? MOST : LEAST).toNanos()) {
      PeerQuestion question = questions.next();
      long asked = System.nanoTime();
      answers.add(new Answered(question, contender.ask(question)));
      micros.recordValue((System.nanoTime() - asked) / 1000);
    }
    double cpu = CpuTime.seconds(servers) - cpuBefore;

    int compared = Math.min(answers.size(), agreed.size());
    check(contender, answers);
    return new Result(
        answers.size() / cpu, micros.getValueAtPercentile(99) / 1e3, answers.size(), compared);
  }

  private void check(Contender contender, List<Answered> answers) {
    for (int i = 0; i < answers.size(); i++) {
      Answered answer = answers.get(i);
      if (!contender.countsRest()) {
        double[] rest = workload.rest(answer.question);
        Arrays.setAll(answer.numbers, at -> answer.numbers[at] + rest[at]);
      }
      if (i == agreed.size()) {
        agreed.add(answer);
      } else if (!agree(agreed.get(i).numbers, answer.numbers)) {
        throw new IllegalStateException(
            "%s answers %s with %s, and another with %s"
                .formatted(
                    contender.name(),
                    answer.question,
                    Arrays.toString(answer.numbers),
                    Arrays.toString(agreed.get(i).numbers)));
      }
    }
  }

  private static boolean agree(double[] a, double[] b) {
    return a.length == b.length
        && IntStream.range(0, a.length).allMatch(i -> Math.abs(a[i] - b[i]) <= TOLERANCE);
  }
}
