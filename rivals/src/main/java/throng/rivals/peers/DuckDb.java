package throng.rivals.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import throng.model.Box;
import throng.model.Grid;

/** DuckDB, inside this process, so its CPU time includes its client's. */
final class DuckDb implements AutoCloseable {
  private final CsvRows rows;
  private final List<Connection> connections = new ArrayList<>();

  DuckDb(CsvRows rows) {
    this.rows = rows;
  }

  /**
   * Each hour is a file of its own, and a question names the one that it needs. The number of
   * threads belongs to a database, so each choice gets a copy.
   */
  Contender load(int threads) throws IOException, SQLException {
    Connection connection = DriverManager.getConnection("jdbc:duckdb:");
    connections.add(connection);
    Sql.run(
        connection,
        "ATTACH '%s' AS hour0 (STORAGE_VERSION 'latest')".formatted(file(threads, 0)),
        "USE hour0",
        "CREATE TABLE history (" + CsvRows.HISTORY_COLUMNS + ")",
        "CREATE TABLE newest (" + CsvRows.NEWEST_COLUMNS + ")",
        "COPY newest FROM '" + rows.newest() + "' (HEADER false)");
    for (int file = 0; file < rows.files(); file++) {
      Sql.run(connection, "COPY history FROM '" + rows.history(file) + "' (HEADER false)");
    }
    Sql.run(connection, "CHECKPOINT hour0", "SET threads = " + threads);
    for (int hour = 1; hour < rows.workload().hours; hour++) {
      Path copy = Files.copy(file(threads, 0), file(threads, hour));
      Sql.run(connection, "ATTACH '%s' AS hour%s (READ_ONLY)".formatted(copy, hour));
    }
    return new SqlContender(
        "DuckDB, threads: " + threads,
        EnumSet.allOf(QuestionKind.class),
        connection,
        ProcessHandle.current(),
        question ->
            question.kind().predicted()
                ? Sql.prediction(question, "true")
                : Sql.history(
                    "hour" + question.hour() + ".history", question, ranges(question.box())));
  }

  private Path file(int threads, int hour) {
    return rows.dir().resolve(threads + "-" + hour + ".duckdb");
  }

  /** Ranges that the least and greatest value of a row group can rule out. */
  private String ranges(Box box) {
    Grid grid = rows.workload().frame.grid();
    int first = grid.nearestTile(box.west(), box.south());
    int last = grid.nearestTile(box.east(), box.north());
    return "tile BETWEEN %s AND %s AND west >= %s"
        .formatted(Sql.bound(first), Sql.bound(last), Sql.bound(grid.tileBox(first).west()));
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }
}
