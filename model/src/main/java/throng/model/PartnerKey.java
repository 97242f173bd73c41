package throng.model;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * What gateways know of a partner's API key. Each gateway applies the limits by itself.
 *
 * @param hash the {@link #hashOf} the key
 * @param requestsPerSecond the rate limit
 * @param costPerSecond the limit on work, in the gateway's units of cost
 */
public record PartnerKey(
    String name, String hash, double requestsPerSecond, double costPerSecond, boolean revoked) {
  public static String hashOf(String key) {
    return Hashing.sha256().hashString(key, StandardCharsets.UTF_8).toString();
  }

  public PartnerKey asRevoked() {
    return new PartnerKey(name, hash, requestsPerSecond, costPerSecond, true);
  }
}
