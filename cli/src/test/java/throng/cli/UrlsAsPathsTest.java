package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UrlsAsPathsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup s3://bucket/x",
        "restore s3://bucket/x",
        "up --dir s3://bucket/x",
        "init s3://bucket/x",
        "feed s3://bucket/x",
        "feed x.csv --verdicts s3://bucket/x",
        "feed x.csv --opt-out s3://bucket/x",
        "place add s3://bucket/x",
        "count --area s3://bucket/x",
        "source set --dir c west area=s3://bucket/x",
        "bench --dir s3://bucket/x",
        "chaos --keep s3://bucket/x"
      })
  void noCommandTakesAUrlForAPath(String words) {
    StringWriter errors = new StringWriter();

    int code = Throng.commandLine().setErr(new PrintWriter(errors)).execute(words.split(" "));

    assertThat(errors.toString()).contains("'s3://...' is a URL");
    assertThat(code).isEqualTo(2);
  }
}
