package throng.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.kafka.format.Format;

class TopicSettingsTest {
  @Test
  void aFileFromWindowsIsReadAndNothingTurnsOnAutomaticCommits() throws IOException {
    TopicSettings settings =
        read("format = CSV \r\nenable.auto.commit=true\r\nsecurity.protocl=SSL\r\n");

    assertThat(settings.topic()).isEqualTo("t");
    assertThat(settings.format().kind()).isEqualTo(Format.Kind.CSV);
    assertThat(settings.consumer("throng-west"))
        .containsEntry("enable.auto.commit", "false")
        .containsEntry("group.id", "throng-west")
        .doesNotContainKeys("topic", "format");
    assertThat(String.join("\n", settings.cautions()))
        .contains("'security.protocl'", "'enable.auto.commit' is ignored");
  }

  @Test
  void theNewerProtocolGetsNoPropertyThatItRefuses() throws IOException {
    assertThat(read("group.protocol=consumer").consumer("t"))
        .doesNotContainKeys("session.timeout.ms", "partition.assignment.strategy");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      topic= | must name one topic
      topic=a,b | must name one topic
      format=xml | [json, csv, avro, protobuf]
      format=avro | needs schema=FILE
      schema=none.avsc | conf/none.avsc, which is not a file
      header=a,b | needs format=csv
      prefix=maybe | true or false
      """)
  void aMistakeIsNamed(String line, String cause) {
    assertThatIllegalArgumentException().isThrownBy(() -> read(line)).withMessageContaining(cause);
  }

  private static TopicSettings read(String lines) throws IOException {
    String text = "\uFEFFtopic=t \r\nbootstrap.servers=127.0.0.1:9092\r\n" + lines;
    return new TopicSettings(
        Path.of("conf/k.properties"),
        new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
  }
}
