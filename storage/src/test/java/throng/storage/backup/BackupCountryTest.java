package throng.storage.backup;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.PublisherKeys;
import throng.model.Signed;
import throng.storage.StorageCluster;

class BackupCountryTest {
  @TempDir Path backup;
  private final KeyPair pair;
  private final PublisherKeys keys;

  BackupCountryTest() throws NoSuchAlgorithmException {
    pair = KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair();
    keys = new PublisherKeys(pair.getPublic(), List.of());
  }

  @ParameterizedTest(name = "begun with \"{0}\"")
  @ValueSource(strings = {"", "RU"})
  void aBackupCanGainACountryButNotLoseOrChangeIt(String first) throws IOException {
    backUp(first);
    assertThatNoException().isThrownBy(() -> read("RU"));
    backUp("RU");

    assertThatNoException().isThrownBy(() -> read("RU"));
    for (String other : List.of("", "IT")) {
      assertThatIOException().isThrownBy(() -> read(other)).withMessageContaining("country is");
      assertThatIOException().isThrownBy(() -> backUp(other)).withMessageContaining("country is");
    }
  }

  private void backUp(String country) throws IOException {
    try (BackupFolder folder = BackupFolder.forWriting(backup, keys, in(country))) {
      folder.commit(Signed.sign(new byte[1], pair.getPrivate()), null, List.of());
    }
  }

  private void read(String country) throws IOException {
    BackupFolder.forReading(backup, keys, in(country)).close();
  }

  private static Parameters in(String country) {
    ObjectNode json = Json.read(Json.write(StorageCluster.PARAMETERS), ObjectNode.class);
    return Json.read(Json.write(json.put("country", country)), Parameters.class);
  }
}
