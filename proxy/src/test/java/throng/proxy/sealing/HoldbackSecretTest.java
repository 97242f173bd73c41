package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import org.junit.jupiter.api.Test;
import throng.cloak.Holdback;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.Rules;

class HoldbackSecretTest {
  @Test
  void aRaisedHoldbackHasKnotsOfItsOwn() throws NoSuchAlgorithmException {
    Parameters usual = Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL);
    PrivateKey key = KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate();
    HoldbackSecret secret = new HoldbackSecret(key, usual);
    Parameters doubled = usual.withHoldback(2);

    assertThat(knot(secret, usual.initialRules()))
        .isNotEqualTo(knot(secret, usual.initialRules().withFlows()))
        .isEqualTo(knot(new HoldbackSecret(key, doubled), doubled.initialRules()));
  }

  private static double knot(HoldbackSecret secret, Rules rules) {
    return secret.holdback(rules).knots(Holdback.Stream.CELLS).gaussian(1, 0, 0, 0);
  }
}
