package throng.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://bucket/secret",
        "S3A://secret",
        " gs://secret",
        "s3:/secret",
        "file:///secret",
        "jar:file:/secret",
        "sftp://ann:secret@example.com/x",
        "ann@example.com:/secret"
      })
  void aUrlIsRefusedAndOnlyItsSchemeIsShown(String typed) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LocalPaths.parse(typed))
        .withMessageContaining("is a URL")
        .withMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-", "2027-01-05T17:00/x", "/mnt/s3://x", "./s3:/x", "a:b"})
  void aPathMayHaveAColon(String typed) {
    assertThat(LocalPaths.parse(typed)).isEqualTo(Path.of(typed));
  }
}
