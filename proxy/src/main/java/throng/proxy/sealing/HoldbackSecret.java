package throng.proxy.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.PrivateKey;
import java.security.interfaces.EdECPrivateKey;
import throng.cloak.Holdback;
import throng.model.Parameters;
import throng.model.Rules;

/**
 * The holdback's secret. It is derived from the signing key, which every proxy has and nothing else
 * does, so it outlives any loss of the ledger and needs no file of its own.
 */
public final class HoldbackSecret {
  /** What manifests give as the secret's version. */
  static final int VERSION = 0;

  private final byte[] secret;

  private final double usual;

  public HoldbackSecret(PrivateKey signingKey, Parameters parameters) {
    usual = parameters.holdback();
    byte[] key = ((EdECPrivateKey) signingKey).getBytes().orElseThrow();
    secret = Hashing.hmacSha256(key).hashString("throng holdback " + VERSION, UTF_8).asBytes();
  }

  /** The same noise at two sizes could be solved for, so a raised holdback has its own. */
  public Holdback holdback(Rules rules) {
    byte[] own =
        rules.holdback() == usual
            ? secret
            : Hashing.hmacSha256(secret)
                .hashLong(Double.doubleToLongBits(rules.holdback()))
                .asBytes();
    return new Holdback(own, rules.holdback());
  }
}
