package throng.rivals.peers;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;

/**
 * A database behind JDBC. Its {@code sql} gives rows of an epoch and a number, and each form of it
 * is prepared once.
 */
record SqlContender(
    String name,
    Set<QuestionKind> kinds,
    Connection connection,
    ProcessHandle server,
    Function<PeerQuestion, String> sql,
    Map<String, PreparedStatement> prepared)
    implements Contender {
  SqlContender(
      String name,
      Set<QuestionKind> kinds,
      Connection connection,
      ProcessHandle server,
      Function<PeerQuestion, String> sql) {
    this(name, kinds, connection, server, sql, new HashMap<>());
  }

  @Override
  public boolean answers(QuestionKind kind) {
    return kinds.contains(kind);
  }

  @Override
  public List<ProcessHandle> servers() {
    return List.of(server);
  }

  @Override
  public boolean countsRest() {
    return false;
  }

  @Override
  public double[] ask(PeerQuestion question) throws SQLException {
    double[] answer = new double[question.kind().predicted() ? 1 : question.kind().epochs];
    try (ResultSet rows = bind(sql.apply(question)).executeQuery()) {
      while (rows.next()) {
        answer[rows.getInt(1) - question.first()] = rows.getDouble(2);
      }
    }
    return answer;
  }

  /** Closing the connection closes its statements. */
  private PreparedStatement bind(String text) throws SQLException {
    Matcher numbers = Sql.BOUND.matcher(text);
    String form = numbers.replaceAll("?");
    PreparedStatement statement = prepared.get(form);
    if (statement == null) {
      statement = connection.prepareStatement(form);
      prepared.put(form, statement);
    }
    numbers.reset();
    for (int parameter = 1; numbers.find(); parameter++) {
      statement.setInt(parameter, Integer.parseInt(numbers.group(1)));
    }
    return statement;
  }
}
