package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Stats;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.cloak.Holdback;
import throng.cloak.SmoothNoise;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.HoldbackSpec;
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

  /**
   * The noise of two epochs in a row is much the same, so their mean tells little more than one.
   */
  @Test
  @ExpectedToFail(
      value = "leak-50: turning flows on draws the noise anew, and two readings average it away",
      withExceptions = AssertionError.class)
  void turningFlowsOnGivesNoSecondReading() throws NoSuchAlgorithmException {
    Parameters usual = Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL);
    PrivateKey key = KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate();
    HoldbackSecret secret = new HoldbackSecret(key, usual);
    Rules off = usual.initialRules();

    assertThat(deviationOfMean(secret, off, off.withFlows()))
        .isGreaterThanOrEqualTo(deviationOfMean(secret, off, off));
  }

  private static double deviationOfMean(HoldbackSecret secret, Rules before, Rules after) {
    SmoothNoise one = secret.holdback(before).noise(Holdback.Stream.CELLS, HoldbackSpec.STILL, 359);
    SmoothNoise next = secret.holdback(after).noise(Holdback.Stream.CELLS, HoldbackSpec.STILL, 360);
    return Stats.of(IntStream.range(0, 20_000).mapToDouble(i -> (one.draw(i) + next.draw(i)) / 2.0))
        .sampleStandardDeviation();
  }

  private static double knot(HoldbackSecret secret, Rules rules) {
    return secret.holdback(rules).knots(Holdback.Stream.CELLS).gaussian(1, 0, 0, 0);
  }
}
