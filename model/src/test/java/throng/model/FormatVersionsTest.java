package throng.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.primitives.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.FormatException.Kind;

class FormatVersionsTest {
  private static final Format TWO_TO_THREE = new Format("sample", "TEST", 2, 3);

  @Test
  void aReaderIsToldTheVersionThatWasWritten() {
    assertThat(versionOf(writtenAs(2))).isEqualTo(2);
    assertThat(versionOf(TWO_TO_THREE.wrap(new byte[0]))).isEqualTo(3);
  }

  @Test
  void corruptTooOldAndTooNewAreToldApart() {
    byte[] damaged = writtenAs(2);
    damaged[Integer.BYTES] = 4;
    assertThat(failure(damaged)).isEqualTo(Kind.CORRUPT);
    assertThat(failure(writtenAs(1))).isEqualTo(Kind.TOO_OLD);
    assertThat(failure(writtenAs(4))).isEqualTo(Kind.TOO_NEW);
  }

  @Test
  void aFormatWithSeveralVersionsRefusesAReaderThatIgnoresThem() {
    assertThatIllegalStateException()
        .isThrownBy(() -> TWO_TO_THREE.read(writtenAs(3), Input::remaining));
  }

  @Test
  void aManifestKeepsTheBytesThatItCameIn() {
    // As 0.3.0 laid it out, but with the epoch's number spread over two bytes.
    Output out = new Output();
    ManifestId.NONE.write(out);
    Digest.NONE.write(out.unsigned(1));
    new Box(1, 2, 3, 4).write(out.unsigned(25));
    PlaceCount.writeAll(List.of(), out.unsigned(7).unsigned(8).signed(-9));
    byte[] body = Bytes.concat(new byte[] {(byte) 0x82, 0}, out.toByteArray());
    byte[] unusual = new Format("manifest", "THMA", 1).wrap(body);
    Manifest manifest = Manifest.decode(unusual);
    assertThat(manifest.blocks()).containsOnlyKeys(0);
    assertThat(manifest.totals())
        .isEqualTo(new EpochTotals.V1(new Rest(new Box(1, 2, 3, 4), 25), 7, 8, List.of()));
    assertThat(manifest.expiredBefore()).isEqualTo(-9);
    assertThat(manifest.encode()).isEqualTo(unusual);
    assertThat(manifest.id()).isEqualTo(new ManifestId(1, Digest.of(unusual)));
  }

  private static byte[] writtenAs(int version) {
    return new Format("sample", "TEST", version).wrap(new byte[0]);
  }

  private static int versionOf(byte[] bytes) {
    return TWO_TO_THREE.readVersioned(bytes, (body, version) -> version);
  }

  private static Kind failure(byte[] bytes) {
    return catchThrowableOfType(FormatException.class, () -> versionOf(bytes)).kind();
  }
}
