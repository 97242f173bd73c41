package throng.rivals.peers;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import throng.model.Box;
import throng.model.Grid;

/** The questions in the SQL that PostgreSQL and DuckDB share. */
final class Sql {
  /** A prediction runs from half an epoch after the newest epoch's reference time. */
  private static final double FROM = 0.5;

  private static final double TO = FROM + QuestionKind.Q3.epochs;

  /** The sides of the box around all that an object passes in a prediction: W, S, E, N. */
  static final List<String> SWEPT =
      List.of(
          swept("west", "least", "step_east"),
          swept("south", "least", "step_north"),
          swept("east", "greatest", "step_east"),
          swept("north", "greatest", "step_north"));

  /** Finds what {@link #bound} wrote. */
  static final Pattern BOUND = Pattern.compile("\\{(-?\\d+)}");

  private Sql() {}

  /** Marks a number that differs from question to question, to be bound as a parameter. */
  static String bound(long number) {
    return "{" + number + "}";
  }

  static void run(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Each epoch's count. {@code nearby} is a condition that lets the database skip most rows. */
  static String history(String table, PeerQuestion question, String nearby) {
    Box box = question.box();
    return """
        SELECT epoch, sum(weight::float8
            * (least(east, %3$s) - greatest(west, %1$s)) * (least(north, %4$s) - greatest(south, %2$s))
            / (east - west) / (north - south))
        FROM %8$s
        WHERE %5$s AND epoch >= %6$s AND epoch < %7$s
            AND east > %1$s AND north > %2$s AND west < %3$s AND south < %4$s
        GROUP BY epoch
        """
        .formatted(
            bound(box.west()),
            bound(box.south()),
            bound(box.east()),
            bound(box.north()),
            nearby,
            bound(question.first()),
            bound(question.end()),
            table);
  }

  /** The weight of the objects that overlap the box along both axes at one time. */
  static String prediction(PeerQuestion question, String nearby) {
    Box box = question.box();
    Axis x = new Axis("step_east", bound(box.west()) + " - east", bound(box.east()) + " - west");
    Axis y =
        new Axis("step_north", bound(box.south()) + " - north", bound(box.north()) + " - south");
    return """
        SELECT %s, coalesce(sum(weight), 0) FROM newest
        WHERE %s AND %s < %s AND %s < %s AND %s > %s AND %s > %s
            AND greatest(%s, %s) < least(%s, %s)
        """
        .formatted(
            bound(question.first()),
            nearby,
            SWEPT.get(0),
            bound(box.east()),
            SWEPT.get(1),
            bound(box.north()),
            SWEPT.get(2),
            bound(box.west()),
            SWEPT.get(3),
            bound(box.south()),
            x.enters(),
            y.enters(),
            x.leaves(),
            y.leaves());
  }

  /** A condition for the tiles under a box. No region crosses a tile's edge. */
  static String tiles(Grid grid, Box box) {
    return IntStream.rangeClosed(grid.tileRowAt(box.south()), grid.tileRowAt(box.north()))
        .flatMap(
            row ->
                IntStream.rangeClosed(
                    grid.tileInRow(row, box.west()), grid.tileInRow(row, box.east())))
        .mapToObj(Sql::bound)
        .collect(joining(", ", "tile IN (", ")"));
  }

  private static String swept(String side, String pick, String step) {
    return "(%s + %s(%s * %s, %s * %s))".formatted(side, pick, step, FROM, step, TO);
  }

  /**
   * An object overlaps the box on an axis while it has gone between {@code low} and {@code high}.
   */
  private record Axis(String step, String low, String high) {
    String enters() {
      return time(low, high, FROM);
    }

    String leaves() {
      return time(high, low, TO);
    }

    private String time(String forwards, String backwards, double still) {
      return "CASE WHEN %1$s > 0 THEN (%2$s) / %1$s WHEN %1$s < 0 THEN (%3$s) / %1$s ELSE %4$s END"
          .formatted(step, forwards, backwards, still);
    }
  }
}
