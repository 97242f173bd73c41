package throng.rivals.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import throng.cluster.admin.ProgressThrottle;

/**
 * Loads one hour into Throng, PostgreSQL with PostGIS, and DuckDB, then times the same questions on
 * each. It fails if two answers differ. Arguments: the phones, and Throng's storage servers.
 */
public final class PeerBenchmark {
  private static final List<Integer> THREADS = List.of(1, 8);
  private static final int RUNS = 3;

  private PeerBenchmark() {}

  public static void main(String[] args) throws IOException, SQLException, InterruptedException {
    int phones = args.length > 0 ? Integer.parseInt(args[0]) : 4_000_000;
    int storage = args.length > 1 ? Integer.parseInt(args[1]) : 40;
    Consumer<String> say = System.err::println;
    Path dir = Files.createTempDirectory("throng-peers-");
    try (PostgresServer server = new PostgresServer(dir)) {
      say.accept("Simulating and cloaking one hour of %,d phones".formatted(phones));
      Workload workload = new Workload(phones, 1);
      CsvRows rows = new CsvRows(workload, dir);
      try (ThrongCluster throng =
              new ThrongCluster(workload, storage, ProgressThrottle.throttled(say));
          DuckDb duckDb = new DuckDb(rows)) {
        say.accept("Loading %,d objects into each".formatted(workload.hour.objects()));
        List<Contender> contenders = new ArrayList<>();
        throng.load();
        contenders.addAll(List.of(throng.newest(false), throng.newest(true), throng.compacted()));
        rows.write();
        Postgres postgres = new Postgres(server, rows);
        postgres.load();
        contenders.addAll(
            List.of(
                postgres.gist("auto"),
                postgres.gist("force_generic_plan"),
                postgres.btree("auto")));
        for (int threads : THREADS) {
          contenders.add(duckDb.load(threads));
        }
        race(workload, contenders);
      }
    } finally {
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** All are warmed up before any is timed. */
  private static void race(Workload workload, List<Contender> all)
      throws IOException, SQLException {
    System.out.println(Heat.HEADING);
    for (QuestionKind kind : QuestionKind.values()) {
      List<Contender> contenders = all.stream().filter(each -> each.answers(kind)).toList();
      for (Contender contender : contenders) {
        new Heat(workload, kind, 0).warmUp(contender);
      }
      for (int run = 1; run <= RUNS; run++) {
        new Heat(workload, kind, run).print(contenders);
      }
    }
  }
}
