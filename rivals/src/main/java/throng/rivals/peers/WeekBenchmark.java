package throng.rivals.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import throng.cluster.admin.ProgressThrottle;

/**
 * Times Q1 spread evenly over many hours, on Throng and DuckDB. A week of PostgreSQL's tables would
 * not fit in memory. There is no warm-up, so the first runs show what filling the caches costs. It
 * fails if two answers differ. Arguments: the phones, Throng's storage servers, and the hours.
 */
public final class WeekBenchmark {
  private static final int RUNS = 12;

  private WeekBenchmark() {}

  public static void main(String[] args) throws IOException, SQLException, InterruptedException {
    int phones = args.length > 0 ? Integer.parseInt(args[0]) : 4_000_000;
    int storage = args.length > 1 ? Integer.parseInt(args[1]) : 40;
    int hours = args.length > 2 ? Integer.parseInt(args[2]) : 7 * 24;
    Consumer<String> say = ProgressThrottle.throttled(System.err::println);
    Workload workload = new Workload(phones, hours);
    CsvRows rows = new CsvRows(workload, Files.createTempDirectory("throng-peers-"));
    try (ThrongCluster throng = new ThrongCluster(workload, storage, say);
        DuckDb duckDb = new DuckDb(rows)) {
      throng.load();
      rows.write();
      List<Contender> contenders = List.of(throng.compacted(), duckDb.load(1));
      System.out.println(Heat.HEADING);
      for (int run = 1; run <= RUNS; run++) {
        new Heat(workload, QuestionKind.Q1, run).print(contenders);
      }
    } finally {
      MoreFiles.deleteRecursively(rows.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
