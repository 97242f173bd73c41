package throng.proxy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Format;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.PublisherKeys;
import throng.model.Rules;
import throng.model.Signed;
import throng.protocol.Notice;
import throng.protocol.PublishProtocol.Tip;

/** What a signing key is still good for after a rotation. */
class RetiredKeyTest {
  private static final long LAST_EPOCH = 100;
  private static final long LAST_CATALOG = 7;

  private KeyPair old;
  private PublisherKeys keys;

  @BeforeEach
  void rotate() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(Signed.ALGORITHM);
    old = generator.generateKeyPair();
    keys =
        new PublisherKeys(
            generator.generateKeyPair().getPublic(),
            List.of(new PublisherKeys.Retired(old.getPublic(), LAST_EPOCH, LAST_CATALOG)));
  }

  @Test
  void proxiesGoOnFromItsEpochsButFromNoLaterOne() {
    assertThat(shown(LAST_EPOCH).newest()).isEqualTo(LAST_EPOCH);
    assertThat(shown(LAST_EPOCH).noticed()).isEqualTo(LAST_EPOCH);
    assertThat(shown(LAST_EPOCH + 1).newest()).isEqualTo(Epochs.NONE);
    assertThat(shown(LAST_EPOCH + 1).noticed()).isEqualTo(Epochs.NONE);
  }

  @Test
  void storageTakesItsCatalogsButNoLaterOneAndProxiesTakeNone() {
    assertThat(keys.accepts(catalog(LAST_CATALOG))).isTrue();
    assertThat(keys.accepts(catalog(LAST_CATALOG + 1))).isFalse();
    assertThat(shown(LAST_EPOCH).catalog()).isEmpty();
    assertThat(shown(LAST_EPOCH).lostCatalog()).isTrue();
  }

  @Test
  void whatCannotBeReadIsPassedOver() {
    for (byte[] content :
        List.of(
            new byte[0],
            new Format("", "THMA", 99).wrap(new byte[1]),
            new Format("", "THCA", 99).wrap(new byte[1]))) {
      Tip tip = new Tip(signed(content), signed(content), signed(content));
      assertThat(StorageHighWatermark.in(tip, keys).manifest()).isEmpty();
    }
  }

  private StorageHighWatermark shown(long epoch) {
    EpochTotals.V2 gap = EpochTotals.V2.ofGap(new Rules(3, new Bounds(9, 44, 10, 45), 20, 1, 0));
    Manifest manifest = Manifest.of(epoch, ManifestId.NONE, Map.of(), gap, 0);
    return StorageHighWatermark.in(
        new Tip(
            signed(manifest.encode()), catalog(LAST_CATALOG), signed(new Notice(epoch).encode())),
        keys);
  }

  private Signed catalog(long version) {
    return signed(new Catalog(version, List.of(), List.of(), List.of(), List.of("feed")).encode());
  }

  private Signed signed(byte[] content) {
    return Signed.sign(content, old.getPrivate());
  }
}
