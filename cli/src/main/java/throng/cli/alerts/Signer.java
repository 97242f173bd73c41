package throng.cli.alerts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.Base64;

/** Signs a message as <a href="https://www.standardwebhooks.com">Standard Webhooks</a> does. */
public final class Signer {
  public static final String VARIABLE = "THRONG_WEBHOOK_SECRET";
  private static final int LEAST_BYTES = 24;

  private final HashFunction hmac;

  /** Takes base64, with or without {@code whsec_} before it. */
  public Signer(String secret) {
    String base64 = secret.strip().replaceFirst("^whsec_", "");
    byte[] key =
        base64.matches("([A-Za-z0-9+/]{4})*([A-Za-z0-9+/]{2}(==)?|[A-Za-z0-9+/]{3}=?)?")
            ? Base64.getDecoder().decode(base64)
            : new byte[0];
    if (key.length < LEAST_BYTES) {
      throw new IllegalArgumentException(
          "%s must be at least %d bytes in base64, as from `openssl rand -base64 32`"
              .formatted(VARIABLE, LEAST_BYTES));
    }
    hmac = Hashing.hmacSha256(key);
  }

  String sign(String messageId, long unixSeconds, byte[] body) {
    byte[] mac =
        hmac.newHasher()
            .putString(messageId + "." + unixSeconds + ".", UTF_8)
            .putBytes(body)
            .hash()
            .asBytes();
    return "v1," + Base64.getEncoder().encodeToString(mac);
  }
}
