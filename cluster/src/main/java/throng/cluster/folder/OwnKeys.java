package throng.cluster.folder;

import java.security.SecureRandom;
import java.util.Base64;
import throng.model.KeyScope;
import throng.model.PartnerKey;

/** The API keys that a cluster makes for itself: the first one, and each operator's. */
public final class OwnKeys {
  public static final String FIRST = "first";
  public static final String OPERATOR_PREFIX = "operator/";

  /** Their limits leave room for a benchmark. */
  private static final double LIMIT = 1e6;

  private static final int SECRET_BYTES = 24;

  private OwnKeys() {}

  /** For any key, a partner's too. */
  public static String newSecret() {
    byte[] bytes = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(bytes);
    return "throng_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Each operator asks with a key of its own, which is revoked with its certificate. */
  public static String ofOperator(String operator) {
    return OPERATOR_PREFIX + operator;
  }

  public static PartnerKey own(String name, String secret) {
    return own(name, secret, false);
  }

  static PartnerKey own(String name, String secret, boolean flows) {
    KeyScope scope = flows ? KeyScope.UNLIMITED.withFlows() : KeyScope.UNLIMITED;
    return new PartnerKey(name, PartnerKey.hashOf(secret), LIMIT, LIMIT, false, scope);
  }
}
