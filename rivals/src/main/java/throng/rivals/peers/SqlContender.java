package throng.rivals.peers;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A database behind JDBC. Its {@code sql} gives rows of an epoch and a number. */
record SqlContender(
    String name,
    Set<QuestionKind> kinds,
    Connection connection,
    ProcessHandle server,
    Function<PeerQuestion, String> sql)
    implements Contender {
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
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql.apply(question))) {
      while (rows.next()) {
        answer[rows.getInt(1) - question.first()] = rows.getDouble(2);
      }
    }
    return answer;
  }
}
