package throng.rivals.peers;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Box;
import throng.model.Grid;

/**
 * The hour in PostgreSQL, in partitions of ten minutes. It has two indexes, and each contender's
 * condition can use only one: PostGIS's GiST, or a B-tree that starts with the tile.
 */
record Postgres(PostgresServer server, CsvRows rows) {
  private static final String REGION = envelope(List.of("west", "south", "east", "north"));
  private static final String SWEPT = envelope(Sql.SWEPT);

  void load() throws SQLException {
    try (Connection connection = server.connect()) {
      Sql.run(
          connection,
          "CREATE EXTENSION postgis",
          "CREATE TABLE history (" + CsvRows.HISTORY_COLUMNS + ") PARTITION BY RANGE (epoch)",
          "CREATE TABLE newest (" + CsvRows.NEWEST_COLUMNS + ")",
          "COPY newest FROM '" + rows.newest() + "' (FORMAT csv)",
          "CREATE INDEX ON newest USING gist (" + SWEPT + ")");
      for (int file = 0; file < rows.files(); file++) {
        Sql.run(
            connection,
            "CREATE TABLE history_%s PARTITION OF history FOR VALUES FROM (%s) TO (%s)"
                .formatted(file, file * CsvRows.EPOCHS_A_FILE, (file + 1) * CsvRows.EPOCHS_A_FILE));
      }
      IntStream.range(0, rows.files()).parallel().forEach(this::loadPartition);
      Sql.run(
          connection,
          "VACUUM (FREEZE, ANALYZE) newest",
          "ANALYZE history",
          "CHECKPOINT",
          "CREATE EXTENSION pg_prewarm",
          "SELECT pg_prewarm(oid) FROM pg_class WHERE relname ~ '^(history_|newest)'");
    }
  }

  Contender gist(String planning) throws IOException, SQLException {
    return new SqlContender(
        "PostGIS, plans: " + planning,
        EnumSet.allOf(QuestionKind.class),
        connect(planning),
        server.process(),
        question ->
            question.kind().predicted()
                ? Sql.prediction(question, overlaps(SWEPT, question.box()))
                : Sql.history("history", question, overlaps(REGION, question.box())));
  }

  Contender btree(String planning) throws IOException, SQLException {
    Grid grid = rows.workload().frame.grid();
    return new SqlContender(
        "PostgreSQL B-tree, plans: " + planning,
        EnumSet.of(QuestionKind.Q1, QuestionKind.Q2),
        connect(planning),
        server.process(),
        question -> Sql.history("history", question, Sql.tiles(grid, question.box())));
  }

  private void loadPartition(int file) {
    String table = "history_" + file;
    try (Connection connection = server.connect()) {
      Sql.run(
          connection,
          "COPY " + table + " FROM '" + rows.history(file) + "' (FORMAT csv)",
          "CREATE INDEX ON " + table + " USING gist (" + REGION + ")",
          "CREATE INDEX ON " + table + " (tile, east, north, west, south)",
          "VACUUM (FREEZE, ANALYZE) " + table);
    } catch (SQLException e) {
      throw new IllegalStateException("can't load " + table, e);
    }
  }

  /** Parallel workers only cost more CPU for each count, so there are none. */
  private Connection connect(String planning) throws SQLException {
    Connection connection = server.connect();
    Sql.run(
        connection, "SET max_parallel_workers_per_gather = 0", "SET plan_cache_mode = " + planning);
    return connection;
  }

  private static String overlaps(String shape, Box box) {
    return "%s && ST_MakeEnvelope(%s, %s, %s, %s)"
        .formatted(
            shape,
            Sql.bound(box.west()),
            Sql.bound(box.south()),
            Sql.bound(box.east()),
            Sql.bound(box.north()));
  }

  private static String envelope(List<String> sides) {
    return "ST_MakeEnvelope(" + String.join(", ", sides) + ")";
  }
}
