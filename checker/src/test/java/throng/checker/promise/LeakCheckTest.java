package throng.checker.promise;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Reading;
import throng.checker.evidence.Reports;
import throng.model.Epochs;

class LeakCheckTest {
  private static final long PHONE = 0x8123456789abcdefL;

  private final Findings findings = new Findings();
  private LeakCheck check;

  @BeforeEach
  void sendOneReport(@TempDir Path folder) throws IOException {
    Reports reports = new Reports(folder, new Epochs(10_000));
    reports
        .newSheet(new FeedSpec("feed", 0, 1, false), 0)
        .send(0, new Reading(0, 9.7654321, 45.1234567, 0, 0, false), 0);
    check = new LeakCheck(List.of(new long[] {PHONE, 0}), reports, findings);
  }

  @Test
  void aPhoneThatNoFeedCarriedMakesNoZeroALeak() {
    check.search("a log", "from epoch -4611686018427387904".getBytes(UTF_8));
    check.search("a file", new byte[16]);

    assertThat(findings.broken()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dropped chaos-phone-0",
        "phone=8123456789abcdef.",
        "phone -9141386507638288913 is late",
        "phone 9305357566071262703 is late",
        "Report[lat=45.1234567, lon=9.7654321]",
        "at 97654321,451234567"
      })
  void findsAPhoneInText(String line) {
    check.search("a log", line.getBytes(UTF_8));

    assertThat(findings.broken()).containsOnlyKeys(Promise.P5);
  }

  @Test
  void findsAPhoneInBinaryOfEitherOrder() {
    for (ByteOrder order : List.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN)) {
      check.search("a file", ByteBuffer.allocate(16).order(order).putLong(3, PHONE).array());
      check.search(
          "a file", ByteBuffer.allocate(8).order(order).putInt(451234567).putInt(97654321).array());
    }

    assertThat(findings.broken()).containsEntry(Promise.P5, 4L);
  }

  @Test
  void passesAPlacesCornerOnWhichAPhoneStoodButNoOtherPosition() {
    String elsewhere = "POLYGON ((9.7654322 45.1234567, 9 45, 9 46, 9.7654322 45.1234567))";
    String outline = elsewhere.replace("9.7654322", "9.7654321");

    check.allowCornersOf(elsewhere);
    check.search("a log", "9.7654321 45.1234567".getBytes(UTF_8));
    assertThat(findings.broken()).containsEntry(Promise.P5, 1L);

    check.allowCornersOf(outline);
    check.search("the settings", outline.getBytes(UTF_8));
    assertThat(findings.broken()).containsEntry(Promise.P5, 1L);
  }

  @Test
  void passesOtherNumbers() {
    check.search("a log", "epoch 179915039 at 45.1234568, 9.7654321: deadbeef".getBytes(UTF_8));

    assertThat(findings.broken()).isEmpty();
  }
}
